//! Who may call.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::keys::Subject;
use super::numbering::Numbering;
use super::require_operator;
use crate::record::*;
use crate::{Error, Kind};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tokens {
    all: Vec<Token>,
    by_hash: BTreeMap<Digest, u64>,
    #[serde(default)]
    ids: Numbering,
}

impl Tokens {
    pub fn issue(&mut self, hash: Digest, to: Caller, now: Stamp) -> Subject {
        let id = *self.by_hash.entry(hash).or_insert_with(|| {
            let id = self.ids.id(self.all.len());
            self.all.push(Token { id, hash, caller: to, issued: now, revoked: false, suspended: false });
            id
        });
        Subject::Token(id)
    }

    pub fn skip_ids(&mut self, to: u64) {
        self.ids.skip(self.all.len(), to);
    }

    /// Whether the name has had tokens, and all of them are revoked.
    pub fn is_retired(&self, name: &str) -> bool {
        let mut tokens = self.all.iter().filter(|token| token.caller.owner == name).peekable();
        tokens.peek().is_some() && tokens.all(|token| token.revoked)
    }

    pub fn revoke(&mut self, by: &Caller, id: u64) -> Result<Subject, Error> {
        let token = self.change(by, id)?;
        (token.revoked, token.suspended) = (true, false);
        Ok(Subject::Token(id))
    }

    pub fn confirm(&mut self, by: &Caller, id: u64) -> Result<Subject, Error> {
        let token = self.change(by, id)?;
        if token.suspended {
            (token.revoked, token.suspended) = (false, false);
        }
        Ok(Subject::Token(id))
    }

    /// Suspends all that are in force. Returns how many are now suspended.
    pub fn suspend_all(&mut self) -> usize {
        for token in self.all.iter_mut().filter(|token| !token.revoked) {
            (token.revoked, token.suspended) = (true, true);
        }
        self.all.iter().filter(|token| token.suspended).count()
    }

    fn change(&mut self, by: &Caller, id: u64) -> Result<&mut Token, Error> {
        require_operator(by)?;
        let token = self.ids.position(id).and_then(|position| self.all.get_mut(position));
        token.ok_or(Error::NotFound(Kind::Token))
    }

    pub fn get(&self, id: u64) -> Result<&Token, Error> {
        self.ids.find(&self.all, id).ok_or(Error::NotFound(Kind::Token))
    }

    pub fn list(&self, by: &Caller) -> Result<Vec<Token>, Error> {
        require_operator(by).map(|()| self.all.clone())
    }

    pub fn authenticate(&self, hash: &Digest) -> Option<Caller> {
        let token = self.get(*self.by_hash.get(hash)?).ok()?;
        (!token.revoked).then(|| token.caller.clone())
    }
}
