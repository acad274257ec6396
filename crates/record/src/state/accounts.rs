//! Counting what each owner has, and refusing what would exceed their quotas.
//!
//! Nothing is counted or refused until the leader has opened the accounts. So a log that was written before there
//! were quotas is replayed to the same record.

use std::collections::BTreeMap;

use super::keys::Subject;
use super::{State, require_operator};
use crate::Error;
use crate::quota::{Amounts, Quotas, Resource, USUAL_FITS};
use crate::record::*;

impl Quotas {
    fn quota(&self, owner: &str, resource: Resource) -> u64 {
        let own = self.accounts.get(owner).and_then(|account| account.quotas.get(&resource));
        own.or(self.defaults.get(&resource)).copied().unwrap_or(u64::MAX)
    }

    fn used(&self, owner: &str, resource: Resource) -> u64 {
        self.accounts.get(owner).and_then(|account| account.used.get(&resource)).copied().unwrap_or(0)
    }
}

impl State {
    pub fn has_accounts(&self) -> bool {
        self.quotas.is_some()
    }

    /// Counts what is there already, except for evaluations: their sizes are on disk, so they stay free.
    pub(super) fn open_accounts(&mut self, defaults: Amounts) {
        if self.has_accounts() {
            return;
        }
        self.quotas = Some(Quotas { defaults, accounts: BTreeMap::new() });
        let files = self.files.values();
        let datasets = files.flat_map(|file| file.datasets.keys().map(|owner| (owner.clone(), file.size)));
        for (owner, size) in Vec::from_iter(datasets) {
            self.charge(&owner, &dataset_cost(size));
        }
        for owner in Vec::from_iter(self.fits.values().map(|series| series.owner.clone())) {
            self.charge(&owner, &[(Resource::Fits, 1)]);
        }
    }

    /// Sets the defaults, or the quotas of one name. Setting none for a name gives it the defaults again.
    pub(super) fn set_quotas(
        &mut self,
        caller: &Caller,
        owner: Option<String>,
        changes: Amounts,
    ) -> Result<Subject, Error> {
        require_operator(caller)?;
        let quotas = self.quotas.as_mut().ok_or(Error::Unavailable)?;
        match owner.map(|owner| quotas.accounts.entry(owner).or_default()) {
            None => quotas.defaults.extend(changes),
            Some(account) if changes.is_empty() => account.quotas.clear(),
            Some(account) => account.quotas.extend(changes),
        }
        self.appoint_drivers();
        Ok(Subject::Nothing)
    }

    /// Refuses an analyst whom `cost` would take over a quota. Operators set the quotas, and are never refused.
    pub(super) fn check_quotas(&self, caller: &Caller, cost: &[(Resource, u64)]) -> Result<(), Error> {
        let Some(quotas) = self.quotas.as_ref().filter(|_| caller.role == Role::Analyst) else {
            return Ok(());
        };
        cost.iter().try_for_each(|&(resource, asked)| {
            let (quota, used) = (quotas.quota(&caller.owner, resource), quotas.used(&caller.owner, resource));
            let refusal = Error::OverQuota { resource, quota, used, asked };
            if used.saturating_add(asked) <= quota { Ok(()) } else { Err(refusal) }
        })
    }

    /// A limit on an owner's fits, raised as much as an operator has raised the quota on their number.
    pub(super) fn scaled_by_quota_of_fits(&self, owner: &str, limit: u64) -> u64 {
        let quota = self.quotas.as_ref().map_or(0, |quotas| quotas.quota(owner, Resource::Fits));
        limit.max((limit / USUAL_FITS).saturating_mul(quota))
    }

    pub(super) fn most_seconds(&self, caller: &Caller) -> Option<u64> {
        let quotas = self.quotas.as_ref().filter(|_| caller.role == Role::Analyst)?;
        Some(quotas.quota(&caller.owner, Resource::Seconds)).filter(|&most| most != 0 && most != u64::MAX)
    }

    /// A file that the caller already has is the same dataset, and costs nothing.
    pub(super) fn has_file(&self, caller: &Caller, hash: &Digest) -> bool {
        self.files.get(hash).is_some_and(|file| file.datasets.contains_key(&caller.owner))
    }

    pub(super) fn check_upload(&self, caller: &Caller, hash: &Digest, size: u64) -> Result<(), Error> {
        if self.has_file(caller, hash) { Ok(()) } else { self.check_quotas(caller, &dataset_cost(size)) }
    }

    pub(super) fn charge(&mut self, owner: &str, cost: &[(Resource, u64)]) {
        self.adjust(owner, cost, u64::saturating_add);
    }

    pub(super) fn refund(&mut self, owner: &str, cost: &[(Resource, u64)]) {
        self.adjust(owner, cost, u64::saturating_sub);
    }

    fn adjust(&mut self, owner: &str, cost: &[(Resource, u64)], by: fn(u64, u64) -> u64) {
        let Some(quotas) = &mut self.quotas else { return };
        let account = quotas.accounts.entry(owner.to_owned()).or_default();
        for &(resource, amount) in cost {
            let used = account.used.entry(resource).or_default();
            *used = by(*used, amount);
        }
    }

    /// The oldest fit that waits for a driver, of an owner who may have another optimizer running.
    pub(super) fn next_to_drive(&self) -> Option<FitId> {
        let Some(quotas) = &self.quotas else { return self.undriven.first().copied() };
        let running = self.optimizers_running();
        self.undriven.iter().copied().find(|&fit| {
            let series = self.series(fit);
            let most = quotas.quota(&series.owner, Resource::Optimizers).max(series.least_optimizers);
            running.get(series.owner.as_str()).copied().unwrap_or(0) < most
        })
    }

    fn optimizers_running(&self) -> BTreeMap<&str, u64> {
        let mut running = BTreeMap::new();
        for &fit in self.members.values().flat_map(|enrolled| &enrolled.drives) {
            *running.entry(self.series(fit).owner.as_str()).or_default() += 1;
        }
        running
    }

    pub(super) fn show_quotas(&self, caller: &Caller) -> Quotas {
        let mut shown = self.quotas.clone().unwrap_or_default();
        for (owner, running) in self.optimizers_running() {
            shown.accounts.entry(owner.into()).or_default().used.insert(Resource::Optimizers, running);
        }
        shown.accounts.entry(caller.owner.clone()).or_default();
        shown.accounts.retain(|owner, _| caller.may_see(owner));
        shown
    }
}

pub fn dataset_cost(size: u64) -> [(Resource, u64); 2] {
    [(Resource::Datasets, 1), (Resource::Storage, size)]
}
