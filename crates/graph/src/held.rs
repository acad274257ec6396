//! A finished tile's numbers.

use std::sync::Arc;

use ptg::{Form, Slice};
use tile::{Cast, Intact, Original, PANEL, Precision};

/// A finished tile, as a node holds it.
#[derive(Clone)]
pub enum Held {
    /// The owner's tile, or an exact replica of it.
    Whole(Arc<Original>),
    /// A narrowed copy, which is good for its own precision and no other.
    Narrowed(Cast),
    /// The columns that one reader asked for, side by side.
    Sliced(Cast),
}

impl Intact for Held {
    fn is_intact(&self) -> bool {
        match self {
            Self::Whole(original) => original.is_intact(),
            Self::Narrowed(cast) | Self::Sliced(cast) => cast.is_intact(),
        }
    }
}

impl Held {
    /// What a reader that asked for `form` is to get. Nothing if that would take a widening or a second cast.
    pub fn in_form(&self, form: Form<Precision>) -> Option<Self> {
        match form {
            Form::Whole => matches!(self, Self::Whole(_)).then(|| self.clone()),
            Form::Narrowed(precision) => self.cast(precision).cloned().map(Self::Narrowed),
            Form::Sliced(slice) => match self {
                Self::Whole(original) => original.select_columns(slice.runs()).map(Self::Sliced),
                Self::Sliced(cast) => (cast.cols() == slice.len()).then(|| self.clone()),
                Self::Narrowed(_) => None,
            },
        }
    }

    /// The numbers, as they are held.
    #[inline]
    pub fn numbers(&self) -> &Cast {
        match self {
            Self::Whole(original) => original.whole(),
            Self::Narrowed(cast) | Self::Sliced(cast) => cast,
        }
    }

    /// One panel of each column in a slice. The tile is that slice, or on its owner's node the whole.
    pub fn columns<'a>(&'a self, slice: &'a Slice, panel: usize) -> impl Iterator<Item = &'a [f64; PANEL]> {
        let (all, mut next) = (self.numbers().squares(panel).as_flattened(), 0);
        slice.runs().flat_map(move |run| {
            next += run.len();
            &all[if matches!(self, Self::Sliced(_)) { next - run.len()..next } else { run }]
        })
    }

    /// The numbers in one precision, if this can give them.
    #[inline]
    pub fn cast(&self, precision: Precision) -> Option<&Cast> {
        match self {
            Self::Whole(original) => original.cast(precision).ok(),
            Self::Narrowed(cast) => (cast.precision() == precision).then_some(cast),
            Self::Sliced(_) => None,
        }
    }
}
