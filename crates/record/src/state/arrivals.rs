//! Files that are on their way in. Their bytes count against the owner's storage before they reach any disk, and
//! their copies are condemned as soon as the upload fails.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::State;
use crate::record::*;
use crate::{Error, Resource};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    /// The node that receives it. If that is lost, so is the upload.
    member: MemberId,
    owner: String,
    /// What the owner has been charged.
    bytes: u64,
    /// Known once the file is whole, and copies are being made.
    hash: Option<Digest>,
    /// The disks that have left the cluster since then. Their copies do not count.
    #[serde(default)]
    left: BTreeSet<DiskId>,
    /// The idempotency key of its request.
    #[serde(default)]
    key: Option<String>,
    /// Another try of that request waits for its room. Its node gives it up on hearing so.
    #[serde(default)]
    is_replaced: bool,
    /// It has taken the place of such a try, and keeps it. Or two senders could end each other's tries for ever.
    #[serde(default)]
    has_replaced: bool,
}

impl State {
    /// Charges the caller for the first `bytes` of a file. If other tries with the same `key` have the room, they are
    /// told to end, and this one must ask again when they have.
    pub(super) fn arrive(
        &mut self,
        id: ArrivalId,
        member: MemberId,
        (caller, key): (&Caller, Option<String>),
        bytes: u64,
    ) -> Result<(), Error> {
        self.member(member).ok_or(Error::Unavailable)?;
        if self.is_replaced(id) {
            return Err(Error::UploadReplaced);
        }
        let more = bytes.saturating_sub(self.arrivals.get(&id).map_or(0, |arrival| arrival.bytes));
        let room = self.check_quotas(caller, &[(Resource::Storage, more)]);
        let is_rival = |it: &Arrival| key.is_some() && it.key == key && it.owner == caller.owner;
        let rivals =
            self.arrivals.iter_mut().filter(|(other, it)| **other != id && it.bytes > 0 && is_rival(it));
        let rivals = Vec::from_iter(rivals.map(|(_, it)| it));
        let must_wait = room.is_err() && !rivals.is_empty();
        if !must_wait {
            room?;
        } else if rivals.iter().any(|it| it.has_replaced) {
            return Err(Error::UploadReplaced);
        } else {
            rivals.into_iter().for_each(|it| it.is_replaced = true);
        }
        let new = Arrival {
            member,
            owner: caller.owner.clone(),
            bytes: 0,
            hash: None,
            left: BTreeSet::new(),
            key,
            is_replaced: false,
            has_replaced: false,
        };
        let arrival = self.arrivals.entry(id).or_insert(new);
        if must_wait {
            arrival.has_replaced = true;
            return Err(Error::UploadReplaced);
        }
        arrival.bytes += more;
        self.charge(&caller.owner, &[(Resource::Storage, more)]);
        Ok(())
    }

    pub(super) fn is_replaced(&self, id: ArrivalId) -> bool {
        self.arrivals.get(&id).is_some_and(|arrival| arrival.is_replaced)
    }

    /// Returns the file's era.
    pub(super) fn begin_copies(&mut self, id: ArrivalId, hash: Digest) -> Result<u64, Error> {
        self.arrivals.get_mut(&id).ok_or(Error::TooFewCopies)?.hash = Some(hash);
        Ok(self.expect_upload(hash))
    }

    /// For a file that is about to be charged as a dataset, or has failed.
    pub(super) fn refund_arrival(&mut self, id: ArrivalId) {
        let Some(arrival) = self.arrivals.get_mut(&id) else { return };
        let (owner, bytes) = (arrival.owner.clone(), std::mem::take(&mut arrival.bytes));
        self.refund(&owner, &[(Resource::Storage, bytes)]);
    }

    /// Ends an upload, whether or not it was recorded.
    pub(super) fn end_arrival(&mut self, id: ArrivalId) {
        self.refund_arrival(id);
        if let Some(hash) = self.arrivals.remove(&id).and_then(|arrival| arrival.hash) {
            self.drop_upload(hash);
        }
    }

    pub(super) fn end_arrivals_at(&mut self, member: MemberId) {
        let ids = self.arrivals.iter().filter(|(_, arrival)| arrival.member == member).map(|(&id, _)| id);
        Vec::from_iter(ids).into_iter().for_each(|id| self.end_arrival(id));
    }

    /// For a disk that is leaving for good, and may have a copy of an upload that is not recorded yet.
    pub(super) fn discount_in_arrivals(&mut self, disk: DiskId) {
        for arrival in self.arrivals.values_mut().filter(|arrival| arrival.hash.is_some()) {
            arrival.left.insert(disk);
        }
    }

    pub(super) fn has_left(&self, during: Option<ArrivalId>, disk: DiskId) -> bool {
        during.and_then(|id| self.arrivals.get(&id)).is_some_and(|arrival| arrival.left.contains(&disk))
    }

    pub(super) fn is_being_copied(&self, hash: Digest) -> bool {
        self.arrivals.values().any(|arrival| arrival.hash == Some(hash))
    }
}
