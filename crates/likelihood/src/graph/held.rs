//! A finished tile's numbers.

use std::sync::Arc;

use ptg::Form;
use tile::{Cast, Original, Precision};

/// A finished tile, as a node holds it.
#[derive(Clone)]
pub enum Held {
    /// The owner's tile, or an exact replica of it.
    Whole(Arc<Original>),
    /// A narrowed copy, which is good for its own precision and no other.
    Narrowed(Cast),
}

impl Held {
    /// What a reader that asked for `form` is to get. Nothing if that would take a widening or a second cast.
    pub fn in_form(&self, form: Form<Precision>) -> Option<Self> {
        match form {
            Form::Whole => matches!(self, Self::Whole(_)).then(|| self.clone()),
            Form::Narrowed(precision) => self.cast(precision).cloned().map(Self::Narrowed),
        }
    }

    /// The numbers, as they are held.
    pub fn numbers(&self) -> &Cast {
        match self {
            Self::Whole(original) => original.whole(),
            Self::Narrowed(cast) => cast,
        }
    }

    /// The numbers in one precision, if this can give them.
    pub(crate) fn cast(&self, precision: Precision) -> Option<&Cast> {
        match self {
            Self::Whole(original) => original.cast(precision).ok(),
            Self::Narrowed(cast) => (cast.precision() == precision).then_some(cast),
        }
    }
}
