//! Two pollutants, modelled together. See `journal/decisions/pollutants.md`.
//!
//! Every [term](crate::Term) between two rows is multiplied by one number for their two pollutants. That is the *intrinsic*
//! model of coregionalization. Their errors are independent, and each has its own nugget.

use geometry::{MarkedSites, Marks, Panel};
use tile::Twofold;

use crate::{Extension, Model, ModelError};

/// A number for each two pollutants. A model of one has only the first.
pub type Coregionalization = [[f64; 2]; 2];

impl Model {
    /// Known noise is weighed against the first pollutant's variance, so two cannot have any.
    pub fn check_noise(&self, marks: &Marks) -> Result<(), ModelError> {
        if self.has(Extension::Bivariate) && marks.noise.is_some() {
            Err(ModelError::Pollutants)
        } else {
            Ok(())
        }
    }

    /// A `panel` of these `rows`, with the stations that this model tells apart.
    pub fn stations_in(&self, panel: Panel, rows: &MarkedSites) -> Panel {
        if self.has(Extension::Bivariate) { panel.by_pollutant(rows) } else { panel }
    }

    /// The scale of the second pollutant, and its correlation with the first.
    fn second_pollutant(&self) -> (f64, f64) {
        self.value("scale2").zip(self.value("correlation")).unwrap_or((1.0, 1.0))
    }

    /// What every term is multiplied by.
    pub fn coregionalization(&self) -> Coregionalization {
        self.exact_coregionalization().map(|row| row.map(|it| it.hi))
    }

    /// The same before it is rounded.
    pub fn exact_coregionalization(&self) -> [[Twofold; 2]; 2] {
        let (scale, correlation) = self.second_pollutant();
        let [across, own] = [correlation, scale].map(|it| Twofold::product_of(scale, it));
        [[1.0.into(), across], [across, own]]
    }

    /// Its derivative by the parameter at `index`, if it depends on that; and the unit of that parameter that it is times.
    pub fn coregionalization_by(&self, index: usize) -> Option<(Coregionalization, f64)> {
        let (scale, correlation) = self.second_pollutant();
        match self.names().nth(index)? {
            "scale2" => {
                Some(([[0.0, scale * correlation], [scale * correlation, 2.0 * scale * scale]], scale))
            }
            "correlation" => Some(([[0.0, scale], [scale, 0.0]], 1.0)),
            _ => None,
        }
    }

    /// For each independent copy of the terms that makes the pollutants, its weight in either.
    pub fn loadings(&self) -> Vec<[f64; 2]> {
        let (scale, correlation) = self.second_pollutant();
        let own = scale * ((1.0 - correlation) * (1.0 + correlation)).sqrt();
        [[1.0, scale * correlation]].into_iter().chain((own > 0.0).then_some([0.0, own])).collect()
    }

    /// For each pollutant, the power of two that brings its scale into (1/2, 1]. Dividing its rows by that would change no
    /// digit of any result, so the bounds on rounding are taken as if they had been.
    pub fn pollutant_units(&self) -> [f64; 2] {
        [1.0, libm::scalbn(2.0, libm::ilogb(self.second_pollutant().0.next_down()))]
    }
}
