//! The shell's columns as a fit's [`Meaning`], and the reverse.

use api::{Basis, Effects, Meaning, without_brackets};
use covariance::Model;

use super::columns::Column;
use super::{ColumnOptions, Data};

impl Data {
    /// That of this `model` on these rows.
    pub fn meaning(&self, model: &Model) -> Meaning {
        let response = match self.pollutants() {
            [] => vec![self.columns.value().into()],
            pair => pair.to_vec(),
        };
        let (scale, mean) = self.terms.split_at(self.first_of_mean);
        let of_slope = |slope: &String| {
            mean.iter().filter(|term| term.source() == slope).filter_map(|term| self.basis(term)).collect()
        };
        let has_bases = |all: &Vec<api::Bases>| all.iter().any(|bases| !bases.is_empty());
        Meaning {
            response,
            scale: self.marks.scale.clone(),
            scale_bases: scale.iter().filter_map(|term| self.basis(term)).collect(),
            slope_bases: Some(self.columns.slopes.iter().map(of_slope).collect())
                .filter(has_bases)
                .unwrap_or_default(),
            longitudes: self.longitude.as_ref().map(|it| it.ends),
            ..self.columns.meaning(model)
        }
    }

    /// What a term has taken from these rows, if anything, with the user's name for it.
    fn basis(&self, term: &Column) -> Option<(String, Basis)> {
        let reads_longitude = self.longitude.as_ref().is_some_and(|it| it.is_read_by(term));
        let basis = Basis { levels: term.levels().to_vec(), reads_longitude, ..Basis::default() };
        (basis != Basis::default()).then(|| (term.source().into(), basis))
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
