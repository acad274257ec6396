//! A nugget for each *kind* of row, such as cheap sensors beside reference monitors. The first kind has `nugget` itself.

use geometry::{MOST_KINDS, MarkedSites};

use crate::{Domain, Model, Parameter, Role};

const fn further(name: &'static str) -> Parameter {
    Parameter {
        name,
        description: "The variance of the measurement error in the rows of one further level of `nugget_by`.",
        domain: Domain::closed(0.0, 1e100),
        role: Role::Effect,
    }
}

/// Those of the second kind and the later ones.
pub(crate) const FURTHER: [Parameter; MOST_KINDS - 1] = [
    further("nugget2"),
    further("nugget3"),
    further("nugget4"),
    further("nugget5"),
    further("nugget6"),
    further("nugget7"),
    further("nugget8"),
];

/// The value of each kind's nugget. Those that a model lacks are zero.
pub type Nuggets = [f64; MOST_KINDS];

impl Model {
    /// How many nuggets a model has, if it has the parameters with these names.
    pub fn nuggets_among<'a>(names: impl IntoIterator<Item = &'a str>) -> usize {
        let count = |name| Some(2 + FURTHER.iter().position(|it| it.name == name)?);
        names.into_iter().filter_map(count).max().unwrap_or(1)
    }

    /// The place in the model of each kind's nugget.
    pub fn nuggets(&self) -> Vec<usize> {
        let is_one = |it: &Parameter| it.role == Role::Nugget || FURTHER.contains(it);
        self.parameters().enumerate().filter(|(_, it)| is_one(it)).map(|(place, _)| place).collect()
    }

    /// The variance of a row's error: its kind's nugget times its squared scale, and any known noise. The model must have been
    /// [checked](MarkedSites::check_kinds) against those rows.
    pub fn noise(&self, rows: &MarkedSites, row: usize) -> f64 {
        self.nugget_of(rows, row) * self.scale().at(rows.sites().scale_terms(), row, 2.0)
            + rows.sites().noise().map_or(0.0, |known| known[row])
    }

    /// That nugget alone.
    pub fn nugget_of(&self, rows: &MarkedSites, row: usize) -> f64 {
        match self.kinds() {
            1 => self.nugget(),
            kinds => self.nugget_values()[rows.kind(row, kinds)],
        }
    }

    /// The kind whose nugget is the parameter at `index`, if that is a nugget.
    pub fn kind_of(&self, index: usize) -> Option<usize> {
        self.nuggets().into_iter().position(|place| place == index)
    }

    /// The value of each kind's nugget.
    pub fn nugget_values(&self) -> Nuggets {
        let (mut all, values) = (Nuggets::default(), self.values());
        all.iter_mut().zip(self.nuggets()).for_each(|(nugget, place)| *nugget = values[place]);
        all
    }

    /// The least of its nuggets, and the greatest.
    pub fn nugget_range(&self) -> [f64; 2] {
        let own = self.nugget_values().into_iter().take(self.kinds());
        own.fold([f64::INFINITY, 0.0], |[least, most], it| [least.min(it), most.max(it)])
    }

    /// The same model with one value for all its nuggets.
    pub fn with_every_nugget(self, nugget: f64) -> Self {
        let mut values = self.values().to_vec();
        self.nuggets().into_iter().for_each(|place| values[place] = nugget);
        self.with_values(&values)
    }
}
