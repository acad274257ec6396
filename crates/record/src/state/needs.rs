//! What claim each command has on the last room of the voters' disks.

use super::{Command, Order, State};
use crate::record::*;

/// Why a command is to be logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// It frees something, or keeps the cluster and its files whole. What exists already bounds how many there can be.
    Vital,
    /// It is the outcome of work that was accepted.
    Outcome,
    /// It is small, but may come any number of times: a refusal that is kept under its key, or a deletion of nothing.
    Minor,
    /// It brings new work or data.
    Growth,
}

impl State {
    /// For a command that a node has sent.
    pub fn need_of(&self, command: &Command) -> Need {
        match command {
            Command::Client { caller, order, .. } => self.need_of_order(caller, order),
            Command::Bearer { token, caller, order, .. } => {
                self.check_token(token).map_or(Need::Minor, |()| self.need_of_order(caller, order))
            }
            // A run's map has been paid for, and so is announced with one byte, beyond its owner's quotas.
            Command::Arrive { member, caller: Caller { role: Role::Operator, .. }, bytes: 1, .. }
                if self.runs_of(*member).next().is_some() =>
            {
                Need::Outcome
            }
            Command::Arrive { .. } => Need::Growth,
            Command::Report { .. } | Command::Finish { .. } => Need::Outcome,
            Command::EndArrival(id) if !self.arrivals.contains_key(id) => Need::Minor,
            _ => Need::Vital,
        }
    }

    fn need_of_order(&self, caller: &Caller, order: &Order) -> Need {
        use Order::*;
        let frees_something = match *order {
            CreateFit { .. } | CreateSearch { .. } | LendFit { .. } | Submit { .. } | OpenUpload(_) => {
                return Need::Growth;
            }
            RecordDataset(_) | RecordPart(..) | FinishUpload(..) => return Need::Outcome,
            IssueToken { .. } | SetQuotas { .. } | NoteDismissal(_) | NoteRefusal(_) | ForgetNode(_) => false,
            RevokeToken(id) => caller.role == Role::Operator && self.can_revoke(id),
            // Its analyst may have to delete something.
            ConfirmToken(id) => {
                caller.role == Role::Operator && self.tokens.get(id).is_ok_and(|it| it.suspended)
            }
            DeleteDataset(id) => self.check_dataset(caller, id).is_ok() && self.fit_at_work_on(id).is_none(),
            DeleteFit(fit) => self.check_fit(caller, fit).is_ok() && !self.is_at_work(fit),
            CancelFit(fit) => self.check_fit(caller, fit).is_ok_and(|series| series.is_open()),
            CancelEvaluation((fit, seq)) => {
                let backlog = self.active.get(&fit).filter(|_| self.check_fit(caller, fit).is_ok());
                backlog.is_some_and(|it| it.waiting.contains_key(&seq) || it.running.contains_key(&seq))
            }
            CancelUpload(id) => self.unfinished.get(&id).is_some_and(|it| caller.may_see(&it.owner)),
            EndLoan(loan) => self.has_on_loan(&caller.owner, loan),
        };
        if frees_something { Need::Vital } else { Need::Minor }
    }
}
