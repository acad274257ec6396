//! Which history a node follows after a forced recovery. Pure: [`Recovery::step`] is given the node's state, an event and the time.
//!
//! `cholla recover` sees one disk, and begins a new [`Lineage`] from it. Nodes adopt the latest lineage that they hear of.
//! But a survivor with results that the recovery lacks *refuses* it, and says so in every [`Greeting`]. If the recovery
//! has had no leader yet, that *objection* *blocks* it, so that the operator can recover from the longer log and lose nothing.
//!
//! An objection or a refusal takes effect at once. The operator is told of it only when its [writes](Recovery::writes) are
//! on the disk, since the advice is to stop the nodes.
//!
//! An objection never lapses with time, since its node may only be restarting or cut off. What other nodes overhear of it
//! is a lease. See `journal/decisions/recovery-as-a-function.md`.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::directory::{Directory, Lineage};
use crate::disk::store::{Contents, Objection, Objectors, Write};
use crate::raft::{Entry, LogId};

const UNREAD: &str = "it cannot read this recovery, and may have results that the recovery lacks; upgrade it and start it \
    or, if it is gone for good, stop the recovered node and run `cholla recover` on it again";

const UNSAVED: &str = "one of the two has results that the other lacks, and this node's disk has yet to take note of that; \
    keep both running, and mend that disk if this lasts";

/// Goes before every call and every answer.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub from: SocketAddr,
    pub directory: Directory,
    /// The recovery that the sender refuses, or else its own, if that is blocked.
    pub refused: Option<Lineage>,
    /// In an answer: the sender has a leader, and has not followed the caller into its recovery.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    works_on: bool,
    /// In an answer to a new recovery: the sender has not been able to open its file, which may have a longer log.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_compare: bool,
    /// In an answer to the node of a blocked recovery: where the sender's log ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log_end: Option<LogId>,
}

/// What the rules need to know of the node that applies them, beside its directory.
pub struct Node<'a> {
    pub address: SocketAddr,
    /// The ledger's file as it was last opened. It counts while it is closed too, as when its disk is full.
    pub file: Option<&'a Contents>,
    pub is_file_open: bool,
    pub started_with_a_log: bool,
    pub has_a_leader: bool,
    /// How long a recovery that is no longer blocked still waits. So long can others rely on having heard that it is.
    pub lease: Duration,
}

pub enum Event<'a> {
    /// The file was opened, and has this directory. The first time, its objectors are taken up too.
    Opened {
        stored: &'a Directory,
        is_first: bool,
    },
    /// The [writes](Recovery::writes) that came with this are synced.
    Saved(&'a Dissent),
    /// This node has committed an entry as the leader.
    Committed(&'a Directory),
    Call(&'a Greeting),
    /// From the node that was dialled at this address.
    Answer(SocketAddr, &'a Greeting),
    /// That node runs an earlier release, and could not read a call. It could not have objected either.
    Unread(SocketAddr),
}

/// What a node must still know of a disputed recovery after a restart.
#[derive(Default, Clone, PartialEq)]
pub struct Dissent {
    pub refused: Option<Lineage>,
    pub objectors: Objectors,
}

#[derive(Default, Clone)]
pub struct Recovery {
    /// The recovery that this node refuses.
    pub refused: Option<Directory>,
    /// The nodes that block this node's own recovery.
    pub objectors: Objectors,
    /// As much of those two as is on the disk.
    pub saved: Dissent,
    /// A recovery that another node was heard to block, and until when that holds.
    contested: Option<(Lineage, Instant)>,
    /// A recovery whose own node was heard to be blocked, and until when that holds.
    blocked: Option<(Lineage, Instant)>,
}

impl Recovery {
    /// Takes in an event. It may replace the node's directory, `ours`.
    pub fn step(&mut self, ours: &mut Directory, node: &Node, event: Event, now: Instant) {
        match event {
            Event::Opened { stored, is_first } => {
                // While its file was unreadable the node took any recovery's word. That may have to be taken back.
                if stored.gives_way_to(ours) && node.would_lose_results(stored, ours) {
                    ours.clone_from(stored);
                }
                self.adopt(ours, stored);
                if let Some(file) = node.file.filter(|_| is_first && stored.lineage == ours.lineage) {
                    self.objectors.extend(&file.objectors);
                }
                let dissent =
                    |file: &Contents| Dissent { refused: file.refused, objectors: file.objectors.clone() };
                self.saved = node.file.map(dissent).unwrap_or_default();
            }
            Event::Saved(dissent) => self.saved.clone_from(dissent),
            Event::Committed(directory) => self.adopt(ours, directory),
            Event::Call(theirs) => self.meet(ours, node, theirs, now),
            Event::Answer(dialled, theirs) => {
                self.meet(ours, node, theirs, now);
                self.update_objection(ours, dialled, theirs);
            }
            Event::Unread(other) if ours.is_a_new_recovery() => {
                self.objectors.entry(other).or_insert(Objection::Unread);
            }
            Event::Unread(_) => {}
        }
    }

    /// What the steps so far have left to be written to the `file`, and what will then be saved.
    pub fn writes(&self, ours: &Directory, file: &Contents) -> (Vec<Write>, Dissent) {
        let (mut writes, refused) = (Vec::new(), self.refused_lineage().max(file.refused));
        if file.objectors != self.objectors {
            writes.push(Write::Objectors(self.objectors.clone()));
        }
        writes.extend(refused.filter(|_| refused != file.refused).map(Write::Refused));
        // A refusal may rest on what the node has witnessed, so that goes with it.
        let kept = &file.directory;
        let is_first = kept.lineage.is_none() && ours.lineage.is_some();
        let is_later =
            kept.as_of < ours.as_of || (kept.witnessed < ours.witnessed && file.last_log_id().is_some());
        if is_first || (kept.lineage == ours.lineage && is_later) {
            writes.push(Write::Directory(ours.clone()));
        }
        (writes, Dissent { refused, objectors: self.objectors.clone() })
    }

    /// What should be on the disk.
    pub fn dissent(&self) -> Dissent {
        Dissent { refused: self.refused_lineage(), objectors: self.objectors.clone() }
    }

    fn adopt(&mut self, ours: &mut Directory, theirs: &Directory) {
        if ours.gives_way_to(theirs) {
            (self.refused, self.objectors) = Default::default();
        }
        ours.learn(theirs);
    }

    fn meet(&mut self, ours: &mut Directory, node: &Node, greeting: &Greeting, now: Instant) {
        let Greeting { from, directory: ref theirs, refused, works_on, .. } = *greeting;
        let is_own = refused == theirs.lineage;
        let contested = refused.filter(|_| !theirs.is_unused() && !has_worked_since(theirs.lineage, refused));
        self.blocked = refused.filter(|_| is_own).zip(Some(now + node.lease)).or(self.blocked);
        self.contested = contested.zip(Some(now + node.lease)).or(self.contested);
        let holds = |lease: Option<(Lineage, Instant)>, of: &Directory| {
            of.lineage.zip(lease).is_some_and(|(asked, (recovery, end))| asked == recovery && now < end)
        };

        // The cluster that contests our recovery may need our vote. We can leave if that recovery cannot have relied on us.
        let is_free_to_leave = contested.is_some_and(|recovery| Some(recovery) == ours.lineage)
            && node.log_end().is_none()
            && (!node.started_with_a_log || holds(self.blocked, ours));
        // A node of a rival recovery does follow a blocked one. Otherwise it could begin work without the longer log.
        let has_been_used = ours.lineage.is_some() && !ours.is_unused();
        let is_held_up = holds(self.contested, theirs) || (has_been_used && holds(self.blocked, theirs));
        if works_on || (is_free_to_leave && node.is_file_open) {
            node.turn_back(ours, theirs);
        } else if ours.gives_way_to(theirs) && node.would_lose_results(ours, theirs) {
            self.refused = Some(theirs.clone());
        } else if !(theirs.is_unused() && is_held_up || node.leaves_it_to_the_voters(ours, theirs)) {
            self.adopt(ours, theirs);
        }

        // Until a recovery has had a leader, only the node that it was made on has a log, and only that one can be elected.
        let objects = refused.is_some() && refused == ours.lineage && !is_own;
        if !ours.is_unused() {
            self.objectors.clear();
        } else if objects && node.log_end().is_some() && !has_worked_since(theirs.lineage, ours.lineage) {
            let objection = self.objectors.entry(from).or_insert(Objection::Unread);
            if *objection == Objection::Unread {
                *objection = Objection::LongerLog(None);
            }
        }
    }

    /// Only an answer can withdraw an objection, since only then has the node surely compared its log with our recovery.
    fn update_objection(&mut self, ours: &Directory, dialled: SocketAddr, theirs: &Greeting) {
        if theirs.cannot_compare {
            return;
        }
        // A node that has no more may not have joined yet, since it stays out of a blocked recovery.
        let has_no_more = theirs.directory.lineage == ours.lineage
            || (theirs.refused.is_none() && theirs.directory.gives_way_to(ours));
        if (has_no_more && theirs.from == dialled) || self.objectors.get(&dialled) == Some(&Objection::Unread)
        {
            self.objectors.remove(&dialled);
        }
        if let Some(Objection::LongerLog(end)) = self.objectors.get_mut(&theirs.from) {
            *end = theirs.log_end.or(*end);
        }
    }

    /// What the node says in a call, or in its answer to a `caller`.
    pub fn greeting(&self, ours: &Directory, node: &Node, caller: Option<&Greeting>) -> Greeting {
        let has_led =
            |recovery: &Lineage| node.log_end().is_none_or(|last| last.index != recovery.first_index());
        let blocked = longest_log(&self.objectors).and(node.file).and_then(|file| file.directory.lineage);
        let is_blocked =
            |caller: &&Greeting| caller.refused.is_some() && caller.refused == caller.directory.lineage;
        Greeting {
            from: node.address,
            directory: ours.clone(),
            refused: self.refused_lineage().or(blocked.filter(|recovery| !has_led(recovery))),
            works_on: node.has_a_leader && caller.is_some_and(|caller| ours.gives_way_to(&caller.directory)),
            cannot_compare: false,
            log_end: caller.filter(is_blocked).and_then(|_| node.comparable_log_end()),
        }
    }

    pub fn refused_lineage(&self) -> Option<Lineage> {
        self.refused.as_ref()?.lineage
    }

    /// If the operator has recovered two survivors, and ours was made first but has kept more: the directory with which it
    /// replaces the other. Neither may have had a leader.
    pub fn outbid(&self, ours: &Directory) -> Option<Directory> {
        let theirs = self.refused.as_ref()?;
        let (own, rival) = ours.lineage.zip(theirs.lineage)?;
        (ours.is_unused() && theirs.is_unused() && own.kept_more_than(rival) && self.objectors.is_empty())
            .then(|| Directory { lineage: Some(own.replacing(rival)), ..ours.clone() })
    }

    /// Why no leader answers the node at `me`, which would `otherwise` give that reason.
    pub fn outage(&self, me: SocketAddr, ours: Option<Lineage>, otherwise: Error) -> Error {
        let longest = longest_log(&self.objectors);
        let unsaved = self.objectors.keys().copied().find(|node| !self.saved.objectors.contains_key(node));
        // After a restart, the advice must not name a shorter log either. The ends of logs that still grow need not be the latest.
        let has_no_end = |node: &SocketAddr| {
            !matches!(self.saved.objectors.get(node), Some(Objection::LongerLog(Some(_))))
        };
        let unranked =
            longest.filter(|node| longest != longest_log(&self.saved.objectors) && has_no_end(node));
        if let Some(node) = unsaved.or(unranked) {
            return Error::Refused { node, why: UNSAVED.into() };
        }
        // A node that cannot say how much it has may have the most, so it comes first.
        let unread = self.objectors.iter().find(|(_, objection)| **objection == Objection::Unread);
        match (unread, longest) {
            (Some((&node, _)), longest) => {
                let other = longest.map(|node| {
                    format!("; either way, keep the node at {node} running, which does have more")
                });
                Error::Refused { node, why: format!("{UNREAD}{}", other.unwrap_or_default()) }
            }
            (None, Some(node)) => Error::LongerLog(node),
            (None, None) => self.refusal(me, ours, &otherwise).unwrap_or(otherwise),
        }
    }

    /// What to tell the operator if the node at `me` refuses a recovery, amid that `outage`.
    pub fn refusal(&self, me: SocketAddr, ours: Option<Lineage>, outage: impl ToString) -> Option<Error> {
        let theirs = self.refused.as_ref()?;
        Some(match can_be_blocked(theirs, ours) {
            _ if theirs.lineage > self.saved.refused => {
                Error::Refused { node: *theirs.voters.iter().find(|&&it| it != me)?, why: UNSAVED.into() }
            }
            true => Error::LogKept { node: me, outage: outage.to_string() },
            false => Error::LongerLog(me),
        })
    }
}

impl Node<'_> {
    fn log_end(&self) -> Option<LogId> {
        self.file?.last_log_id()
    }

    /// The same without the entry that `cholla recover` adds, whose later term would outrank a survivor's longer log.
    fn comparable_log_end(&self) -> Option<LogId> {
        let (last, lineage) = self.log_end().zip(self.file?.directory.lineage)?;
        lineage.kept().filter(|_| last.index == lineage.first_index()).or(Some(last))
    }

    /// Until the recovery has had a leader, a refusal costs nothing, so an entry that may have been acknowledged is reason
    /// enough. After that, only one that is known to be committed is.
    fn would_lose_results(&self, ours: &Directory, recovery: &Directory) -> bool {
        let Some(file) = self.file.filter(|file| file.directory.lineage == ours.lineage) else {
            return false;
        };
        let known = if can_be_blocked(recovery, ours.lineage) { u64::MAX } else { ours.witnessed };
        let acknowledges =
            |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.command.acknowledges());
        let logged = file.log.range(..=known).rev().map(|(_, entry)| entry).find(acknowledges);
        // A snapshot that has just been received is synced before `purged` is.
        let is_logged = |id: &LogId| file.log.get(&id.index).is_some_and(|entry| entry.log_id == *id);
        let received =
            file.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id).filter(|id| !is_logged(id));
        let last = logged.map(|entry| entry.log_id).max(file.purged).max(received);
        ours.lineage.zip(recovery.lineage).zip(last).is_some_and(|((own, new), last)| {
            !(file.is_unused() && new.descends_from(own)) && own.is_cut_short_by(new, last)
        })
    }

    /// A node without a vote does not leave a living leader for a recovery that the leader may yet block, or for a rival.
    fn leaves_it_to_the_voters(&self, ours: &Directory, theirs: &Directory) -> bool {
        let is_in_doubt =
            |(own, new): (Lineage, Lineage)| own < new && (theirs.is_unused() || !new.descends_from(own));
        self.has_a_leader
            && !ours.voters.contains(&self.address)
            && ours.lineage.zip(theirs.lineage).is_some_and(is_in_doubt)
    }

    /// Leaves a recovery that has had no leader for an `earlier` history, unless this node's log has more than that.
    fn turn_back(&self, ours: &mut Directory, earlier: &Directory) {
        let has_more = |((own, theirs), last): ((Lineage, _), _)| own.is_cut_short_by(theirs, last);
        let loses = ours.lineage.zip(earlier.lineage).zip(self.log_end()).is_some_and(has_more);
        if self.is_file_open && ours.is_unused() && earlier.gives_way_to(ours) && !loses {
            ours.clone_from(earlier);
        }
    }
}

/// The objector to recover from. The next recovery starts without these objections, so it must keep what all of them have.
fn longest_log(objectors: &Objectors) -> Option<SocketAddr> {
    let end = |(&node, objection): (&SocketAddr, &Objection)| match *objection {
        Objection::LongerLog(last) => Some((last, node)),
        Objection::Unread => None,
    };
    objectors.iter().filter_map(end).max().map(|(_, node)| node)
}

/// Whether work has gone on under an earlier recovery than this one, which was also later than the `survivor`'s history.
fn has_worked_since(survivor: Option<Lineage>, recovery: Option<Lineage>) -> bool {
    survivor.zip(recovery).is_some_and(|(old, new)| new.recoveries() > old.recoveries() + 1)
}

/// Whether no work has gone on under this recovery, or any other since the `survivor`'s history.
fn can_be_blocked(recovery: &Directory, survivor: Option<Lineage>) -> bool {
    recovery.is_unused() && !has_worked_since(survivor, recovery.lineage)
}
