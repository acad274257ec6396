//! The parameters of a model's [scale](crate::Scale), and their names.

use arrayvec::ArrayString;
use itertools::{Itertools, izip};

use super::Model;
use crate::scale::PREFIX;
use crate::{Domain, Local, MOST_SCALE_TERMS, Parameter, Role, Scale, ScaleError};

const NAME_BYTES: usize = 400;

pub(crate) static PARAMETERS: [Parameter; MOST_SCALE_TERMS] = {
    let mut all = [Parameter {
        name: "scale",
        description: "The change in the logarithm of the standard deviation, for each unit of this term of the scale.",
        domain: Domain::closed(-1e100, 1e100),
        role: Role::Scale(0),
    }; MOST_SCALE_TERMS];
    let mut term = 0;
    while term < MOST_SCALE_TERMS {
        all[term].role = Role::Scale(term);
        term += 1;
    }
    all
};

/// The names of a scale's parameters, and its centre. They are held inline, so that a model can be copied like a number.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ScaleTerms {
    /// Each ends in a line feed.
    names: ArrayString<NAME_BYTES>,
    pub count: usize,
    /// Unless it is given, it is found [from the rows](crate::ScaleTotals::centre).
    pub centre: Option<[f64; MOST_SCALE_TERMS]>,
}

impl ScaleTerms {
    pub fn new(terms: &[&str]) -> Result<Self, ScaleError> {
        if terms.len() > MOST_SCALE_TERMS {
            return Err(ScaleError::TooMany);
        } else if let Some(&term) = terms.iter().duplicates().next() {
            return Err(ScaleError::Twice(term.into()));
        } else if let Some(&term) = terms.iter().find(|it| ["", "value"].contains(it) || it.contains('\n')) {
            return Err(ScaleError::Name(term.into()));
        }
        let mut local = terms.iter().filter(|term| Local::is_named(term)).enumerate();
        if let Some((_, &term)) = local.find(|&(nth, term)| nth > 0 || Local::width(term).is_none()) {
            return Err(ScaleError::Local(term.into()));
        }
        let names = terms.iter().map(|term| format!("{PREFIX}{term}\n")).join("");
        let names = ArrayString::from(&names).map_err(|_| ScaleError::TooMany)?;
        Ok(Self { names, count: terms.len(), centre: None })
    }

    pub fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.names.split_terminator('\n')
    }
}

impl Model {
    /// Whether its standard deviation varies from row to row.
    pub fn has_scale(&self) -> bool {
        self.scale_terms().next().is_some()
    }

    /// The term of its scale that is [worked out from the values](Local), if it has one.
    pub fn local_term(&self) -> Option<&str> {
        self.scale_terms().find(|term| Local::is_named(term))
    }

    /// The terms that some of these names of parameters belong to.
    pub fn scale_terms_among<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<&'a str> {
        names.into_iter().filter_map(|name| name.strip_prefix(PREFIX)).unique().collect()
    }

    /// Its scale. A centre that it has not been given is zero.
    pub fn scale(&self) -> Scale {
        let mut scale = Scale::default();
        izip!(&mut scale.centre, self.scale_centre()).for_each(|(to, &from)| *to = from);
        for (parameter, &value) in self.parameters().zip(self.values()) {
            if let Role::Scale(term) = parameter.role {
                (scale.count, scale.slopes[term]) = (term + 1, value);
            }
        }
        scale
    }
}

#[cfg(test)]
mod tests {
    use tile::Twofold;

    use super::*;

    #[test]
    fn a_scale_keeps_its_digits_far_from_one() {
        let terms = ["a", "b"].map(String::from);
        let model = Model::matern(1.0, 1.0, 0.5, 0.0)
            .with_scale(&terms)
            .unwrap()
            .with_scale_centre(&[0.1, -1e-3])
            .unwrap();
        let scale = model.with("scale_a", 0.7).with("scale_b", -1.3).scale();
        for row in (0..1000).map(|nth| [60.0 + f64::from(nth) / 71.0, -30.0 + f64::from(nth) / 97.0]) {
            let exact = Twofold::sum_of(row[0], -0.1) * 0.7 + Twofold::sum_of(row[1], 1e-3) * -1.3;
            let error = Twofold::from(scale.power(row, -2.0)).ln() + exact * 2.0;
            assert!(error.hi.abs() <= Scale::ROUNDINGS * f64::EPSILON / 2.0, "{row:?}: {error:?}");
        }
    }

    #[test]
    fn its_parameters_come_before_the_shift_and_travel_with_their_centre() {
        let model = Model::matern(1.0, 1.0, 0.5, 0.0)
            .transformed(Some(crate::Transformation::Log))
            .with("shift", 3.0);
        let model = model.with_scale(&["lat", "local(15)"]).unwrap().with("scale_lat", 0.5);
        let model = model.with_scale_centre(&[50.0, 0.0]).unwrap().with_effects();
        assert_eq!(
            model.names().skip(4).collect_vec(),
            ["effect_variance", "scale_lat", "scale_local(15)", "shift"]
        );
        assert_eq!((model.shift(), model.transformed(None).value("scale_lat")), (Some(3.0), Some(0.5)));
        assert_eq!((model.scale_centre(), model.local_term()), (&[50.0, 0.0][..], Some("local(15)")));
        for terms in [&["a", "a"][..], &["value"], &["local(0)"], &["local(1)", "local(2)"], &["a"; 9]] {
            assert!(ScaleTerms::new(terms).is_err(), "{terms:?}");
        }
    }
}
