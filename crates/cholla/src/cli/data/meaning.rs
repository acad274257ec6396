//! The shell's columns as a fit's [`Meaning`], and the reverse.

use api::{Effects, Meaning};
use covariance::Model;

use super::{ColumnOptions, Data};
use crate::cli::given::without_brackets;

impl Data {
    /// That of this `model` on these rows.
    pub fn meaning(&self, model: &Model) -> Meaning {
        let response = match self.pollutants() {
            [] => vec![self.columns.value().into()],
            pair => pair.to_vec(),
        };
        Meaning { response, ..self.columns.meaning(model) }
    }
}

impl ColumnOptions {
    /// That of this `model` on the rows that were read with these options.
    pub fn meaning(&self, model: &Model) -> Meaning {
        let coordinates = [&self.coordinates[..], &self.lon_lat].concat();
        let count = if model.has(covariance::Extension::Bivariate) { 2 } else { 1 };
        Meaning {
            covariance: api::covariance_of(model),
            transform: api::Transform::of(model),
            geographic: (!coordinates.is_empty()).then_some(!self.lon_lat.is_empty()),
            coordinates,
            centre: self.centre,
            response: self.value().splitn(count, ',').map(|name| name.trim().into()).collect(),
            time: model.has_time().then(|| self.time.clone().unwrap_or(geometry::TIME.into())),
            dated: self.dated,
            noise: self.noise.clone(),
            replicate: self.replicate.clone(),
            effects: Effects::column(self.effects.as_ref()),
            nugget_by: self.nugget_by.clone(),
            levels: self.nugget_levels.clone(),
            slopes: self.slopes.clone(),
            knots: self.knots,
            scale: model.scale_terms().map(Into::into).collect(),
            scale_centre: self.scale_centre.clone(),
            ..Meaning::default()
        }
    }

    /// With a fit's centres, unless they have their own. Projected sites have only that of a scale.
    pub fn centred_as(mut self, fit: &Meaning) -> Self {
        if self.scale_centre.is_empty() {
            self.scale_centre.clone_from(&fit.scale_centre);
        }
        Self { centre: self.centre.or(fit.centre.filter(|_| self.coordinates.is_empty())), ..self }
    }

    /// The columns of a fit that another client has made.
    pub fn of(meaning: &Meaning) -> Self {
        let (names, is_geographic) = (meaning.coordinates.clone(), meaning.geographic == Some(true));
        let (lon_lat, coordinates) = if is_geographic { (names, Vec::new()) } else { (Vec::new(), names) };
        Self {
            coordinates,
            lon_lat,
            value: (!meaning.response.is_empty()).then(|| meaning.response.join(",")),
            time: meaning.time.clone(),
            noise: meaning.noise.clone(),
            replicate: meaning.replicate.clone(),
            effects: meaning.effects.clone().map(Effects::Column),
            nugget_by: meaning.nugget_by.clone(),
            nugget_levels: meaning.levels.clone(),
            slopes: meaning.slopes.clone(),
            knots: meaning.knots,
            scale: meaning.scale.iter().map(|it| without_brackets(it).into()).collect(),
            ..Self::default()
        }
    }
}
