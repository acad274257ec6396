//! The nodes that died, or were stopped although the cluster needs them. Each stays listed until it is back, or an operator forgets it.
//!
//! The list is only shown to people. Admission has its own [absences](super::absences), which any newcomer can fill.

use transport::Peer;

use super::keys::Subject;
use super::{State, require_operator};
use crate::record::*;
use crate::{Error, Kind};

/// Beyond this many, the earliest losses are forgotten.
const MOST_LISTED: usize = 1024;
/// With fewer nodes than this, one more loss stops the cluster.
const NODES_TO_SPARE_ONE: usize = 3;

impl State {
    pub(super) fn list_as_lost(&mut self, id: MemberId) {
        let Some(member) = self.member(id).filter(|_| self.has_format_22) else { return };
        // Its folder may be at work again already, at another address.
        if self.members().any(|other| other.disk == member.disk && other.peer.id != id) {
            return;
        }
        let lost = LostNode {
            peer: member.peer,
            disk: member.disk,
            url: member.profile.url.clone(),
            zone: member.zone().to_string(),
            since: self.time_of_day_at(self.now),
        };
        if self.lost.len() == MOST_LISTED {
            self.lost.remove(0);
        }
        self.lost.push(lost);
    }

    /// For a member that has handed over and is about to go. Unless an operator told it to, it got a SIGTERM, as from a
    /// machine that shuts down. It is listed if the cluster can then spare no other.
    pub(super) fn list_if_missed(&mut self, id: MemberId) {
        if !self.members[&id].is_dismissed && self.members.len() <= NODES_TO_SPARE_ONE {
            self.list_as_lost(id);
        }
    }

    /// For the end of an upgrade: lists the nodes that were lost before it, and whose places nobody has taken.
    /// Only their addresses and folders are known, so the folder's id stands in for the node's.
    pub(super) fn list_earlier_losses(&mut self) {
        let lost = self.absences.iter().filter(|it| self.missing.contains(&it.address)).map(|it| LostNode {
            peer: Peer { id: it.disk, address: it.address },
            disk: it.disk,
            url: String::new(),
            zone: String::new(),
            since: self.time_of_day_at(it.since.unwrap_or(self.now)),
        });
        self.lost = lost.collect();
    }

    /// A node is back if its folder is, or if a node with a new folder has its address. The folder comes first, because
    /// an address may pass to another node, as a pod's does.
    pub(super) fn unlist_as_lost(&mut self, member: &Member) {
        let by_folder = self.lost.iter().rposition(|it| it.disk == member.disk);
        let has_moved_here = self.by_disk.contains_key(&member.disk);
        let by_address =
            || self.lost.iter().rposition(|it| it.peer.address == member.peer.address && !has_moved_here);
        if let Some(place) = by_folder.or_else(by_address) {
            self.lost.remove(place);
        }
    }

    pub(super) fn forget_node(&mut self, caller: &Caller, id: MemberId) -> Result<Subject, Error> {
        require_operator(caller)?;
        let place =
            self.lost.iter().position(|it| it.peer.id == id).ok_or(Error::NotFound(Kind::LostNode))?;
        self.lost.remove(place);
        Ok(Subject::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use super::super::spread_tests::member;
    use super::super::{Command, Key, Lookup, Order, Outcome, Reply};
    use super::*;

    /// Members 0 to 3, of which 1 and 2 are lost.
    fn after_two_losses() -> State {
        let mut state = State::of((0..4).map(|id| member(id, None)));
        state.obey_leader(Command::AdoptFormat22);
        state.obey_leader(Command::Evict(vec![1, 2]));
        state
    }

    fn listed(state: &State) -> Vec<MemberId> {
        state.lost.iter().map(|it| it.peer.id).collect()
    }

    #[test]
    fn a_node_is_back_with_its_folder_or_at_its_address() {
        let after_joining = |id, disk| {
            let mut state = after_two_losses();
            state.obey_leader(Command::Join(Member { disk, ..member(id, None) }));
            listed(&state)
        };
        assert_eq!(after_joining(1001, 1), [2]);
        assert_eq!(after_joining(1001, 9), [2], "a new folder");
        assert_eq!(after_joining(7, 1), [2], "a new address");
        assert_eq!(after_joining(1001, 2), [1], "another lost node's address");
        assert_eq!(after_joining(1001, 3), [1, 2], "a living node has moved to a lost one's address");
        assert_eq!(after_joining(7, 7), [1, 2], "another machine");
    }

    #[test]
    fn a_node_that_restarts_moves_or_leaves_is_not_lost() {
        let mut state = after_two_losses();
        state.obey_leader(Command::Join(member(1000, None)));
        state.obey_leader(Command::Join(Member { disk: 3, ..member(7, None) }));
        state.obey_leader(Command::Evict(vec![3]));
        state.obey_leader(Command::Join(member(8, None)));
        state.obey_leader(Command::OfferToLeave(7));
        state.obey_leader(Command::Retire(7));
        assert_eq!((state.member(7), listed(&state)), (None, vec![1, 2]));
    }

    #[test]
    fn only_an_operator_forgets_and_only_a_lost_node() {
        let mut state = after_two_losses();
        let mut forget = |role, key: &str, id| -> Outcome {
            let (caller, key) = (Caller { owner: "ann".into(), role }, Key::Given(key.into()));
            let order = Order::ForgetNode(id);
            state.apply(
                state.index + 1,
                0,
                None,
                Command::Client { caller, key, order, lookup: Lookup::default() },
            )
        };
        assert_eq!(forget(Role::Analyst, "a", 2), Err(Error::Forbidden));
        assert_eq!(forget(Role::Operator, "b", 0), Err(Error::NotFound(Kind::LostNode)));
        (0..2).for_each(|_| assert_eq!(forget(Role::Operator, "c", 1), Ok(Reply::Done)));
        assert_eq!(listed(&state), [2]);
    }

    #[test]
    fn the_list_is_bounded() {
        let mut state = after_two_losses();
        for id in 4..2000 {
            let mut newcomer = member(id, None);
            newcomer.peer.address.set_port(id as u16);
            state.obey_leader(Command::Join(newcomer));
            state.obey_leader(Command::Evict(vec![id]));
        }
        assert_eq!(listed(&state), Vec::from_iter(2000 - MOST_LISTED as u64..2000));
    }

    #[test]
    fn a_recovery_keeps_the_list_and_a_restore_does_not() {
        let (mut recovered, mut restored) = (after_two_losses(), after_two_losses());
        recovered.restart_with(&[]);
        recovered.obey_leader(Command::Join(Member { disk: 0, ..member(1000, None) }));
        assert_eq!(listed(&recovered), [1, 2, 3]);
        restored.part_from_original(&[]);
        assert!(restored.lost.is_empty());
    }

    /// An earlier release could read neither the record nor the status.
    #[test]
    fn a_loss_amid_an_upgrade_is_listed_only_at_its_end() {
        let mut state = State::of((0..4).map(|id| member(id, None)));
        state.obey_leader(Command::Evict(vec![1]));
        assert!(state.lost.is_empty());
        state.obey_leader(Command::AdoptFormat22);
        assert_eq!(listed(&state), [1]);
    }
}
