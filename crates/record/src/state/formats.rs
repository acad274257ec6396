//! The least format that can read each command and query, for clusters whose nodes run two releases.
//!
//! The matches are exhaustive, so that a new variant cannot be added without its format. A variant that gains a field
//! needs an arm for the case that the field is set.

use super::{Command, Order, Query};

/// The earliest format whose nodes work beside those of later ones.
pub const OLDEST_FORMAT: u32 = 16;

impl Command {
    /// The command that puts the rules of this `format` in force, if it has any that are new. Only a release of that format
    /// or a later one can read it.
    pub fn adopting(format: u32) -> Option<Self> {
        Some(match format {
            18 => Self::KeepEveryFile,
            19 => Self::AdoptFormat19,
            20 => Self::AdoptFormat20,
            22 => Self::AdoptFormat22,
            23 => Self::AdoptFormat23,
            24 => Self::AdoptFormat24,
            25 => Self::AdoptFormat25,
            26 => Self::AdoptFormat26,
            _ => return None,
        })
    }

    /// A node's command is refused until the rules of this format [are in force](super::State::format). The leader logs one
    /// of its own as soon as every voter is known to read it.
    pub fn least_format(&self) -> u32 {
        match self {
            Self::Client { order, .. } | Self::Bearer { order, .. } => order.least_format(),
            Self::AdoptFormat26 => 26,
            Self::AdoptFormat25 => 25,
            Self::AdoptFormat24 => 24,
            Self::AdoptFormat23 => 23,
            Self::AdoptFormat22 | Self::SkipIds(_) => 22,
            Self::AdoptFormat20 | Self::NoteTimeOfDay(_) => 20,
            Self::AdoptFormat19 => 19,
            Self::KeepEveryFile | Self::Headway { .. } => 18,
            Self::Join(_)
            | Self::Leave(_)
            | Self::Depart(_)
            | Self::Holds { .. }
            | Self::Report { .. }
            | Self::Finish { .. }
            | Self::Admit(_)
            | Self::Evict(_)
            | Self::Exclude { .. }
            | Self::Pardon
            | Self::Shelve
            | Self::AbandonUpload { .. }
            | Self::ExpectUpload(_)
            | Self::Lacks { .. }
            | Self::OpenAccounts(_)
            | Self::Unsound { .. }
            | Self::Arrive { .. }
            | Self::BeginCopies { .. }
            | Self::EndArrival(_)
            | Self::TakeHold(_)
            | Self::RenewHold(_)
            | Self::ReleaseHold(_)
            | Self::Retire(_)
            | Self::PardonOpenly
            | Self::HandOver { .. }
            | Self::Forget { .. }
            | Self::OfferToLeave(_)
            | Self::ShelveKeys
            | Self::KeepSpare
            | Self::RepairAnyLosses
            | Self::Lose(_)
            | Self::Copy(_)
            | Self::LapseUpload { .. } => OLDEST_FORMAT,
        }
    }
}

impl Order {
    /// As [`Command::least_format`].
    pub fn least_format(&self) -> u32 {
        match self {
            Self::Submit { submission, .. } if submission.needs_format_23 => 23,
            Self::CreateSearch { needs_format_23: true, .. } => 23,
            Self::ForgetNode(_) | Self::ConfirmToken(_) => 22,
            Self::NoteRefusal(_) => 19,
            Self::IssueToken { .. }
            | Self::RevokeToken(_)
            | Self::RecordDataset(_)
            | Self::CreateFit { .. }
            | Self::CancelFit(_)
            | Self::Submit { .. }
            | Self::CancelEvaluation(_)
            | Self::DeleteDataset(_)
            | Self::DeleteFit(_)
            | Self::SetQuotas { .. }
            | Self::CreateSearch { .. }
            | Self::NoteDismissal(_)
            | Self::LendFit { .. }
            | Self::EndLoan(_)
            | Self::OpenUpload(_)
            | Self::RecordPart(..)
            | Self::FinishUpload(..)
            | Self::CancelUpload(_) => OLDEST_FORMAT,
        }
    }
}

impl Query {
    /// A leader of an earlier format cannot read the query.
    pub fn least_format(&self) -> u32 {
        match self {
            Self::Totals(_)
            | Self::Sizes(_)
            | Self::Keepers(_)
            | Self::AreVotersHeard(_)
            | Self::Outlines { .. } => 26,
            Self::Overview | Self::Fates(..) => 24,
            Self::Standing(_) => 22,
            Self::CutOffUploads | Self::IsLent(_) | Self::LaterFetches { .. } => 19,
            Self::Parts(..)
            | Self::Part(..)
            | Self::IsKept(_)
            | Self::FilesBeingCopied { .. }
            | Self::Sought { .. } => 18,
            Self::TakesWrites
            | Self::Hindrance(_)
            | Self::Authenticate(_)
            | Self::Tokens(_)
            | Self::UploadTargets(_)
            | Self::Dataset(..)
            | Self::Datasets { .. }
            | Self::Fit { .. }
            | Self::Fits { .. }
            | Self::Evaluation(..)
            | Self::Evaluations { .. }
            | Self::Status(_)
            | Self::Condemned { .. }
            | Self::Index
            | Self::Keyed(..)
            | Self::Quotas(_)
            | Self::MayUpload(..)
            | Self::Held { .. }
            | Self::UnderHold(..)
            | Self::MostSeconds(_)
            | Self::HasDismissed(..)
            | Self::Memories(_)
            | Self::Refusal(..)
            | Self::IsReplaced(_)
            | Self::Surplus(_)
            | Self::Uploads(_)
            | Self::UploadAsAWhole(..)
            | Self::PartTargets(..) => OLDEST_FORMAT,
        }
    }
}
