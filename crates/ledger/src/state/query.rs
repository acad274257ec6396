//! Reading the record.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::keys::Subject;
use super::{Outcome, Place, Reply, State, Topic};
use crate::record::*;

/// Roughly the most that one reply lists, in bytes. The caller asks again for the rest.
const PAGE_BYTES: usize = 1 << 20;
/// Fits or datasets in one reply.
const PAGE_ITEMS: usize = 512;

/// A question about the record. Lists come in pages.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    TakesWrites,
    Drained(MemberId),
    Authenticate(Digest),
    Tokens(Caller),
    UploadTargets(Digest),
    Dataset(Caller, DatasetId),
    Datasets {
        caller: Caller,
        from: DatasetId,
    },
    /// Waits for the fit to close, or for more than `settled` outcomes to show.
    Fit {
        caller: Caller,
        fit: FitId,
        settled: u64,
    },
    Fits {
        caller: Caller,
        from: FitId,
    },
    /// Waits for the outcome to show.
    Evaluation(Caller, Place),
    Evaluations {
        caller: Caller,
        from: Place,
    },
    Status(Caller),
    /// Which of these files may be erased.
    Condemned(Vec<Digest>),
}

impl Query {
    /// What has to change before a better answer than this one can be had, if there is a better one.
    pub fn awaits(&self, answer: &Outcome) -> Option<Topic> {
        match (self, answer) {
            (Self::Fit { settled, .. }, Ok(Reply::Fit(fit))) => {
                (fit.state == FitState::Open && fit.settled <= *settled).then_some(Topic::Fit(fit.id))
            }
            (_, Ok(Reply::Evaluation(evaluation))) => {
                (!evaluation.state.is_final()).then_some(Topic::Fit(evaluation.fit))
            }
            _ => None,
        }
    }
}

impl State {
    /// Answers a query, on the voter at `leader`.
    pub fn answer(&self, query: &Query, leader: SocketAddr) -> Outcome {
        Ok(match query {
            Query::TakesWrites => Reply::Flag(self.takes_writes()),
            Query::Drained(member) => Reply::Flag(self.drained(*member)),
            Query::Authenticate(hash) => Reply::Caller(self.tokens.authenticate(hash)),
            Query::Tokens(caller) => Reply::Tokens(self.tokens.list(caller)?),
            Query::UploadTargets(hash) => Reply::Targets(self.upload_targets(*hash), self.copies_required()),
            Query::Dataset(caller, id) => {
                self.check_dataset(caller, *id)?;
                Reply::Dataset(self.show_dataset(*id))
            }
            Query::Datasets { caller, from } => {
                let ids =
                    (*from..=self.datasets.len() as u64).filter(|&id| self.check_dataset(caller, id).is_ok());
                Reply::Datasets(ids.take(PAGE_ITEMS).map(|id| self.show_dataset(id)).collect())
            }
            Query::Fit { caller, fit, .. } => {
                self.check_fit(caller, *fit)?;
                Reply::Fit(self.show_fit(*fit))
            }
            Query::Fits { caller, from } => {
                let ids = (*from..=self.fits.len() as u64).filter(|&id| self.check_fit(caller, id).is_ok());
                Reply::Fits(ids.take(PAGE_ITEMS).map(|id| self.show_fit(id)).collect())
            }
            Query::Evaluation(caller, place) => {
                self.check_evaluation(caller, *place)?;
                Reply::Evaluation(Evaluation { gang: self.at_work(*place), ..self.show_evaluation(*place) })
            }
            Query::Evaluations { caller, from } => {
                let end = self.check_fit(caller, from.0)?.steps.len() as u64;
                let page = self.page_of_evaluations(*from, end);
                let more = page.last().is_some_and(|last| last.seq + 1 < end);
                Reply::Evaluations((page, more))
            }
            Query::Condemned(among) => Reply::Condemned(self.condemned(among)),
            Query::Status(caller) => Reply::Status(self.status(caller, leader)),
        })
    }

    fn page_of_evaluations(&self, (fit, from): Place, end: u64) -> Vec<Evaluation> {
        let mut bytes = 0;
        let fits_page = |evaluation: &Evaluation| {
            let room = bytes < PAGE_BYTES;
            bytes += size_of::<Evaluation>() + evaluation.request.len();
            if let EvaluationState::Saved(answer) = &evaluation.state {
                bytes += answer.len();
            }
            room
        };
        (from..end).map(|seq| self.show_evaluation((fit, seq))).take_while(fits_page).collect()
    }

    fn status(&self, caller: &Caller, leader: SocketAddr) -> Status {
        let visible = self.runs.iter().filter(|(_, run)| self.check_fit(caller, run.place.0).is_ok());
        Status {
            members: self.members().cloned().collect(),
            voters: self.voters.iter().copied().collect(),
            leader,
            replicated: self.replicated,
            queued: self.active.values().map(|backlog| backlog.waiting.len()).sum(),
            runs: visible.map(|(&run, _)| self.show_run(run)).collect(),
            saved: self.saved,
            failed: self.failed,
            losses: self.losses,
        }
    }

    pub(super) fn show(&self, subject: Subject) -> Outcome {
        Ok(match subject {
            Subject::Token(id) => Reply::Token(self.tokens.get(id)?.clone()),
            Subject::Dataset(id) => Reply::Dataset(self.show_dataset(id)),
            Subject::Fit(id) => Reply::Fit(self.show_fit(id)),
            Subject::Evaluation(place) => Reply::Evaluation(self.show_evaluation(place)),
        })
    }
}
