//! What every new leader does in case the cluster's history has gone back.
//!
//! Disks that were all rolled back together look sound, and an emptied cluster of one looks new. So no leader trusts that
//! its log has every id that was given out: each skips ahead before it answers anyone.
//! See `journal/bugs/history-goes-back.md`.

use record::state::{Command, Key, Lookup, Order};
use record::{Caller, Error, Role};
use tokio::time::sleep;

use super::Office;
use crate::clock::id_clock;
use crate::disk::revocations;
use crate::threads::spawn_blocking;

impl Office {
    /// Amid an upgrade this is left to a later leader, if a voter of the earlier release could not follow it.
    pub(super) async fn skip_ids(&self) -> Option<()> {
        if self.voters_know_format_22().await? {
            drop(self.propose(Command::SkipIds(id_clock())).await?);
        }
        Some(())
    }

    /// In a cluster of one, notes a revocation outside the ledger's file too.
    pub(super) async fn note_revocation(&self, token: u64) -> Option<Result<(), Error>> {
        if self.context.cluster.is_some() {
            return Some(Ok(()));
        }
        let dir = self.context.dir.clone();
        let noted = spawn_blocking(move || revocations::note(&dir, token)).await.ok()?;
        Some(noted.map_err(|error| Error::RevocationUnsaved(error.to_string())))
    }

    /// Repeats the revocations that were so noted, and that the ledger has lost.
    pub(super) async fn revoke_again(&self) -> Option<()> {
        if self.context.cluster.is_some() {
            return Some(());
        }
        let dir = self.context.dir.clone();
        let mut tokens = match spawn_blocking(move || revocations::noted(&dir)).await.ok()? {
            Ok(tokens) => tokens,
            Err(error) => {
                tracing::error!(%error, "taking no work, because the folder `{}` cannot be read", revocations::FOLDER);
                sleep(self.context.config.beat()).await;
                return None;
            }
        };
        tokens.retain(|&token| self.voter.record.state().can_revoke(token));
        for token in tokens {
            tracing::warn!(
                token,
                "this ledger is an old copy, from before a token was revoked; revoking it again"
            );
            let caller = Caller { owner: String::new(), role: Role::Operator };
            let (key, order) = (Key::Drawn(rand::random()), Order::RevokeToken(token));
            self.write(None, Command::Client { caller, key, order, lookup: Lookup::default() })
                .await?
                .ok()?;
        }
        Some(())
    }
}
