//! What a fit's parameters mean, and the one check of whether they mean the same for other data.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use covariance::{EFFECT_VARIANCE, Extension, MOST_SCALE_TERMS, Model, Role, slope_named};
use geometry::{Centre, longitudes};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::bases::{self, Bases, Basis, is_same_label, place_of_term};
use super::{Error, Opaque, Transform, invalid, model_named};

const UNCONVERGED: &str = "the fit has not converged, so this rests on estimates that may be far off; fit again, starting from them";
const MOST_COLUMNS: usize = 100;
/// Two units of length count as one if they differ by less than this share, as the two kinds of feet do.
const SAME_UNIT: f64 = 1e-5;
/// The mean of a term depends on the order of the rows by less than this share of its standard deviation,
const SAME_CENTRE: f64 = 1e-10;
/// plus this share of itself.
const ROUNDED_CENTRE: f64 = 1e-14;

/// A model and its data in the user's terms. A field that is left out is not known, or does not apply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Meaning {
    /// As in an evaluation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    /// As in an evaluation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transform: Option<Transform>,
    /// Whether the coordinates are longitude and latitude, so that ranges are in km.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub geographic: Option<bool>,
    /// The coordinates, in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub coordinates: Vec<String>,
    /// The unit of projected coordinates, in metres.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metres: Option<f64>,
    /// The name of their coordinate system.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub system: Option<String>,
    /// For anisotropy on the sphere: where `angle` is measured.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<[f64; 2]>)]
    pub centre: Option<Centre>,
    /// What is modelled: one variable, or two pollutants.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub response: Vec<String>,
    /// The times, under a covariance in time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    /// Whether those are dates, so that ranges in time are in days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dated: Option<bool>,
    /// The known error variances.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub noise: Option<String>,
    /// The labels of replicates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replicate: Option<String>,
    /// The labels of random effects. Without them, an `effect_variance` is that of the sites.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effects: Option<String>,
    /// The labels that have a nugget each.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nugget_by: Option<String>,
    /// Those labels, in the order of `nugget`, `nugget2` and so on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<String>,
    /// What `time`, `nugget_by` and the `response` have taken from the rows, under those names.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub mark_bases: BTreeMap<String, Basis>,
    /// The terms whose coefficients vary over the map, in the order of `slope_variance`, `slope_variance2` and so on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slopes: Vec<String>,
    /// For each of those, what its variables have taken from the rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<BTreeMap<String, Basis>>)]
    pub slope_bases: Vec<Bases>,
    /// The step between their knots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub knots: Option<f64>,
    /// The terms of the scale, as the cluster has them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scale: Vec<String>,
    /// Their values where the scale is 1.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scale_centre: Vec<f64>,
    /// Their standard deviations. With those, two centres that differ only by rounding count as one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scale_deviations: Vec<f64>,
    /// What their variables have taken from the rows.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub scale_bases: BTreeMap<String, Basis>,
    /// Any text that tells one basis of the whole scale from another. It is compared unless both records have `scale_bases`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scale_basis: Option<String>,
    /// If any term reads the sites' longitude: the least and the greatest number that it has for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub longitudes: Option<[f64; 2]>,
    /// Each variable above is a column, unless it is listed here with the columns that it is computed from, as in
    /// `{"log(zinc)": ["zinc"]}`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub expressions: BTreeMap<String, Vec<String>>,
    /// Whether the fit has converged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub converged: Option<bool>,
}

/// A question: do some of a fit's parameters mean the same for other data?
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// The fit's `meaning`.
    pub from: Meaning,
    /// The other model and its data. Leave its `centre` out to be told the fit's.
    pub to: Meaning,
    /// The names of the parameters.
    pub parameters: Vec<String>,
}

/// What goes with parameters that do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Transferred {
    /// The `centre` that their evaluations must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<[f64; 2]>)]
    pub centre: Option<Centre>,
    /// The `scale_centre` that they must have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale_centre: Vec<f64>,
    /// What to say of anything that is made from them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The one field of a fit's `data` that the cluster reads.
#[derive(Deserialize)]
struct Declaration {
    meaning: Option<Meaning>,
}

impl Meaning {
    /// What a client has declared in a fit's `data`, if anything.
    pub fn declared_in(data: &Opaque) -> Option<Self> {
        data.read::<Declaration>().ok()?.meaning
    }

    /// Refuses any of this fit's `parameters` that would mean something else in the model `to`.
    pub fn transfer<'a>(
        &self,
        parameters: impl IntoIterator<Item = &'a str>,
        to: &Self,
    ) -> Result<Transferred, Error> {
        let models = [self.model()?, to.model()?];
        let warnings = Vec::from_iter((self.converged == Some(false)).then(|| UNCONVERGED.into()));
        let mut transferred = Transferred { warnings, ..Transferred::default() };
        // Many parameters share this one, which may have long expressions to compare.
        let of_variances = LazyCell::new(|| {
            self.other_pollutants(to).or_else(|| self.other_scale(to)).or_else(|| self.other_spread(to))
        });
        for (nth, name) in parameters.into_iter().enumerate() {
            if nth == Model::MOST_PARAMETERS {
                return Err(invalid("no covariance has so many parameters"));
            }
            let role = match name {
                _ if name.starts_with("nugget") => Role::Nugget,
                _ if name == EFFECT_VARIANCE.name || slope_named(name).is_some() => Role::Effect,
                _ if name.starts_with("scale_") => Role::Scale(0),
                // It is the ratio of two pollutants' units.
                "scale2" => Role::Variance,
                _ => models[0].role(models[0].index(name).map_err(invalid)?),
            };
            let mismatch = match role {
                Role::Shape(_) => None,
                Role::Range => self.other_distances(to).or_else(|| other_family(&models)),
                Role::TimeRange => self.other_times(to).or_else(|| other_lags(&models)),
                Role::Ratio(_) | Role::Angle(_) => {
                    transferred.centre = self.centre;
                    self.other_directions(to)
                }
                Role::Variance | Role::Nugget | Role::Effect | Role::Scale(_) => {
                    transferred.scale_centre = self.scale_centre_for(to);
                    of_variances.clone()
                }
                Role::Shift => self.other_pollutants(to).or_else(|| self.other_scale(to)),
            };
            if let Some(mismatch) =
                mismatch.or_else(|| self.other_owner(name, to)).or_else(|| self.other_slope(name, to))
            {
                return Err(invalid(format!(
                    "{mismatch}, so its `{name}` does not apply here. Fit again; or if that is meant, give the \
                     parameters as plain numbers of at most 10 digits"
                )));
            }
        }
        Ok(transferred)
    }

    fn model(&self) -> Result<Model, Error> {
        let columns = self.expressions.values().map(Vec::len).max().unwrap_or(0);
        if self.scale.len() > MOST_SCALE_TERMS {
            return Err(invalid(covariance::ScaleError::TooMany));
        } else if self.coordinates.len() > 3 || self.response.len() > 2 || columns > MOST_COLUMNS {
            return Err(invalid(format!(
                "a model has at most three coordinates and two responses, each from at most {MOST_COLUMNS} columns"
            )));
        }
        model_named(self.covariance.as_deref(), self.transform)
    }

    /// The centre of its scale, in the order of the terms of another.
    fn scale_centre_for(&self, to: &Self) -> Vec<f64> {
        let centre = |term: &String| self.scale_centre.get(place_of_term(term, &self.scale)?).copied();
        to.scale.iter().map(centre).collect::<Option<_>>().unwrap_or_default()
    }

    /// Whether that of its scale is this `centre`, but for rounding.
    fn has_scale_centre(&self, centre: &[f64]) -> bool {
        let is_near = |(term, (own, other)): (usize, (&f64, &f64))| {
            let deviation = self.scale_deviations.get(term).unwrap_or(&0.0);
            (own - other).abs() <= SAME_CENTRE * deviation + ROUNDED_CENTRE * own.abs()
        };
        self.scale_centre.len() == centre.len()
            && self.scale_centre.iter().zip(centre).enumerate().all(is_near)
    }

    /// The middle of its numbers for the longitude. Its terms take any other site within half a turn of that.
    pub fn meridian(&self) -> Option<f64> {
        self.longitudes.map(|[west, east]| west.midpoint(east))
    }

    /// Whether a term that has a parameter reads the longitude.
    pub fn has_parameter_of_longitude(&self) -> bool {
        self.slope_bases.iter().chain([&self.scale_bases]).any(reads_longitude)
    }

    // Each of the following describes a mismatch, if there is one.

    fn other_sites(&self, to: &Self) -> Option<String> {
        let kind = |is_geographic| if is_geographic { "in degrees" } else { "projected" };
        if let Some((own, other)) = self.geographic.zip(to.geographic).filter(|(own, other)| own != other) {
            return Some(format!("the fit's sites were {}, and these are {}", kind(own), kind(other)));
        }
        self.other_formulas("coordinates were", &self.coordinates, to, &to.coordinates)
    }

    fn other_distances(&self, to: &Self) -> Option<String> {
        self.other_sites(to).or_else(|| {
            let (own, other) = self.metres.zip(to.metres)?;
            ((own / other - 1.0).abs() > SAME_UNIT).then(|| {
                format!("the fit's coordinates were in units of {own} m, and these are in units of {other} m")
            })
        })
    }

    fn other_directions(&self, to: &Self) -> Option<String> {
        let order = || {
            let are_swapped = is_reordered(&self.coordinates, &to.coordinates);
            are_swapped
                .then(|| format!("the fit has its coordinates in the order {}", self.coordinates.join(",")))
        };
        let system = || {
            let (own, other) = self.system.as_ref().zip(to.system.as_ref())?;
            (own != other)
                .then(|| format!("the fit took its north from {own}, and these sites are in {other}"))
        };
        let centre = || {
            let (own, other) = self.centre.zip(to.centre).filter(|(own, other)| own != other)?;
            let [[lon, lat], [other_lon, other_lat]] = [own, other].map(<[f64; 2]>::from);
            Some(format!(
                "the fit has the centre {lon},{lat}, which this model must be given in place of {other_lon},{other_lat}"
            ))
        };
        self.other_sites(to).or_else(order).or_else(system).or_else(centre)
    }

    fn other_times(&self, to: &Self) -> Option<String> {
        let kind = |is_dated| if is_dated { "dates, which count days" } else { "plain numbers" };
        if let Some((own, other)) = self.dated.zip(to.dated).filter(|(own, other)| own != other) {
            return Some(format!("the fit's times were {}, and this data's are {}", kind(own), kind(other)));
        }
        self.other_formulas("times were", self.time.as_slice(), to, to.time.as_slice())
            .or_else(|| self.other_mark("time", to))
    }

    /// A pollutant has the other's place. Parameters go by place.
    pub fn other_pollutants(&self, to: &Self) -> Option<String> {
        is_reordered(&self.response, &to.response)
            .then(|| format!("the fit has its pollutants in the order {}", self.response.join(",")))
    }

    fn other_scale(&self, to: &Self) -> Option<String> {
        let scale =
            |it: &Self| it.transform.map_or("the values", |Transform::Log| "logarithms, by its transform");
        if self.transform != to.transform {
            return Some(format!("the fit is of {}, and this model is of {}", scale(self), scale(to)));
        }
        // A model of one pollutant may take the parameters of the first of two.
        let count = self.response.len().min(to.response.len());
        self.other_formulas("response was", &self.response[..count], to, &to.response[..count])
            .or_else(|| self.other_mark("response", to))
    }

    /// The standard deviation varies otherwise from row to row.
    fn other_spread(&self, to: &Self) -> Option<String> {
        let named = |it: &Self| match &it.scale[..] {
            [] => "no scale".into(),
            terms => format!("the scale `{}`", terms.join(", ")),
        };
        let centre = self.scale_centre_for(to);
        let has_bases = !self.scale_bases.is_empty() && !to.scale_bases.is_empty();
        let whole = self.scale_basis.as_ref().zip(to.scale_basis.as_ref()).filter(|_| !has_bases);
        let is_lacking = |term: &String| place_of_term(term, &to.scale).is_none();
        if let Some(mismatch) =
            self.other_terms(&self.scale_bases, to, &to.scale_bases).or_else(|| self.far_centre(to))
        {
            Some(mismatch)
        } else if self.scale.len() != to.scale.len() || self.scale.iter().any(is_lacking) {
            Some(format!("the fit has {}, and this model has {}", named(self), named(to)))
        } else if whole.is_some_and(|(own, other)| own != other) {
            Some(format!(
                "the terms of {} were made from the fit's own rows, and these give others",
                named(self)
            ))
        } else if !centre.is_empty() && !to.scale_centre.is_empty() && !to.has_scale_centre(&centre) {
            Some(format!(
                "the fit has the `scale_centre` {centre:?}, and this model has {:?}",
                to.scale_centre
            ))
        } else {
            self.scale
                .iter()
                .any(|term| covariance::Local::is_named(term))
                .then(|| self.other_distances(to))
                .flatten()
        }
    }

    /// For a record without its `longitudes`: all of the other model's are over half a turn from the centre of its scale.
    fn far_centre(&self, to: &Self) -> Option<String> {
        let (term, _) =
            to.scale_bases.iter().find(|(_, basis)| basis.reads_longitude && self.longitudes.is_none())?;
        let (centre, [least, most]) =
            (*self.scale_centre.get(place_of_term(term, &self.scale)?)?, to.longitudes?);
        (least > centre + 180.0 || most < centre - 180.0).then(|| {
            format!("the fit's scale has longitudes about {centre}, and these, from {least} to {most}, are a turn away")
        })
    }

    /// The parameter belongs to other rows: those of another level, or those that share an effect.
    fn other_owner(&self, name: &str, to: &Self) -> Option<String> {
        if name == EFFECT_VARIANCE.name && self.effects.is_some() != to.effects.is_some() {
            let of =
                |it: &Self| it.effects.as_ref().map_or("the sites".into(), |labels| format!("`{labels}`"));
            return Some(format!(
                "the fit has the effects of {}, and this model those of {}",
                of(self),
                of(to)
            ));
        }
        let number = name.strip_prefix("nugget")?;
        let place = if number.is_empty() { 0 } else { number.parse::<usize>().ok()?.checked_sub(1)? };
        let (own, other) = (self.levels.get(place)?, to.levels.get(place)?);
        (!is_same_label(own, other))
            .then(|| format!("the fit's nugget was estimated for {own:?}, and not for {other:?}"))
            .or_else(|| self.other_mark("nugget_by", to))
    }

    /// The times, the labels of the nuggets or the values are worked out from other numbers.
    fn other_mark(&self, role: &str, to: &Self) -> Option<String> {
        let own = Bases::from([(role.into(), self.mark_bases.get(role)?.clone())]);
        self.other_terms(&own, to, &to.mark_bases)
    }

    /// The parameter is the variance of another term's coefficient, or of one on other knots.
    fn other_slope(&self, name: &str, to: &Self) -> Option<String> {
        let place = slope_named(name)?;
        let (own, other) = (self.slopes.get(place)?, to.slopes.get(place)?);
        if !is_same_label(own, other) {
            return Some(format!("the fit has the slope of `{own}` where this model has that of `{other}`"));
        }
        let steps = self.knots.zip(to.knots).filter(|(own, other)| own != other);
        let knots =
            steps.map(|(own, other)| format!("the fit's knots were {own} apart, and these are {other}"));
        let terms = || self.other_terms(self.slope_bases.get(place)?, to, to.slope_bases.get(place)?);
        knots.or_else(|| self.other_distances(to)).or_else(terms)
    }

    /// Terms with the same names have other numbers: those with the fit's `own` bases, and those with the `others`.
    fn other_terms(&self, own: &Bases, to: &Self, others: &Bases) -> Option<String> {
        bases::mismatch(own, others).or_else(|| {
            let (meridian, ends) = (self.meridian().filter(|_| reads_longitude(own))?, to.longitudes?);
            let ([west, east], [least, most]) = (self.longitudes?, ends);
            let is_turned = |lon: f64| !(west..=east).contains(&lon) && longitudes::nearest(lon, meridian) != lon;
            ends.into_iter().any(is_turned).then(|| {
                format!(
                    "the fit's terms have longitudes from {west} to {east}, and some of these, from {least} to {most}, \
                     are a turn away"
                )
            })
        })
    }

    /// Some variables are computed otherwise. Their columns may have other names.
    fn other_formulas(&self, what: &str, own: &[String], to: &Self, others: &[String]) -> Option<String> {
        let are_alike = own.iter().map(|it| self.form(it)).eq(others.iter().map(|it| to.form(it)));
        (!are_alike && !own.is_empty() && !others.is_empty())
            .then(|| format!("the fit's {what} `{}`, and not `{}`", own.join(", "), others.join(", ")))
    }

    /// A variable's expression with a blank for each column, as `log(_)` is for `np.log(zinc)`.
    fn form(&self, variable: &str) -> String {
        let Some(columns) = self.expressions.get(variable) else { return "_".into() };
        let is_of_a_word = |letter: char| letter.is_alphanumeric() || "_.".contains(letter);
        let mut form = String::new();
        // Every other part is a name in backticks.
        for (nth, part) in variable.split('`').enumerate() {
            for piece in (if nth % 2 == 1 { "_" } else { part }).split_inclusive(|it| !is_of_a_word(it)) {
                let (word, rest) = piece.split_at(piece.trim_end_matches(|it| !is_of_a_word(it)).len());
                let is_column = columns.iter().any(|column| column == word);
                form += if is_column { "_" } else { word.trim_start_matches("np.") };
                form += rest.trim();
            }
        }
        form
    }
}

fn reads_longitude(bases: &Bases) -> bool {
    bases.values().any(|basis| basis.reads_longitude)
}

fn other_family([own, other]: &[Model; 2]) -> Option<String> {
    let [own, other] = [own, other].map(|model| model.family().name());
    (own != other).then(|| format!("the fit has the covariance {own}, and this model has {other}"))
}

fn other_lags([own, other]: &[Model; 2]) -> Option<String> {
    (own.has(Extension::Spacetime) != other.has(Extension::Spacetime))
        .then(|| format!("the fit has the covariance {}, and this model has {}", own.name(), other.name()))
}

/// Whether a name of one list has another place in the other.
fn is_reordered(own: &[String], others: &[String]) -> bool {
    let has_moved = |(place, name): (usize, &String)| {
        let is_it = |other: &String| is_same_label(name, other);
        !others.get(place).is_some_and(is_it) && others.iter().any(is_it)
    };
    own.iter().enumerate().any(has_moved)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// The parameters of an anisotropic fit in time that a model with these `changes` refuses.
    fn refused(changes: &Value) -> Vec<&'static str> {
        let fit = json!({
            "covariance": "anisotropic,spacetime", "geographic": false, "coordinates": ["x", "y"], "metres": 1,
            "system": "UTM 32", "response": ["np.log(g)"], "expressions": {"np.log(g)": ["g"]}, "dated": true,
            "levels": ["1", "b"],
        });
        let mut other = fit.clone();
        other.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let [fit, other] = [fit, other].map(|it| serde_json::from_value::<Meaning>(it).unwrap());
        let names = [
            "variance",
            "range",
            "smoothness",
            "nugget",
            "nugget2",
            "angle",
            "time_range",
            "effect_variance",
        ];
        names.into_iter().filter(|name| fit.transfer([*name], &other).is_err()).collect()
    }

    #[test]
    fn each_mismatch_refuses_just_the_parameters_that_it_changes() {
        let variances = &["variance", "nugget", "nugget2", "effect_variance"][..];
        for (changes, expected) in [
            (json!({"coordinates": ["east", "north"], "metres": null, "system": null}), &[][..]),
            (json!({"response": ["log( `p m` )"], "expressions": {"log( `p m` )": ["p m"]}}), &[]),
            (json!({"levels": ["1.0", "B"]}), &[]),
            (json!({"geographic": true}), &["range", "angle"]),
            (json!({"coordinates": ["x", "y", "z"]}), &["range", "angle"]),
            (json!({"metres": 1000}), &["range"]),
            (json!({"coordinates": ["y", "x"]}), &["angle"]),
            (json!({"system": "UTM 33"}), &["angle"]),
            (json!({"dated": false}), &["time_range"]),
            (json!({"covariance": "anisotropic,separable"}), &["time_range"]),
            (json!({"transform": "log"}), variances),
            (json!({"response": ["g"]}), variances),
            (json!({"response": ["log10(g)"], "expressions": {"log10(g)": ["g"]}}), variances),
            (json!({"levels": ["1", "c"]}), &["nugget2"]),
            (json!({"effects": "day"}), &["effect_variance"]),
        ] {
            assert_eq!(refused(&changes), expected, "{changes}");
        }
    }

    #[test]
    fn a_term_with_a_parameter_must_have_the_numbers_that_it_had_in_the_fit() {
        let fit = json!({
            "scale": ["(lon)", "kind=b"], "scale_centre": [260.0, 1e-17], "scale_deviations": [10, 0.5],
            "scale_bases": {"lon": {"reads_longitude": true}, "kind": {"levels": ["a", "b"]}}, "longitudes": [240, 280],
            "slopes": ["scale(h)", "g"], "covariance": "spacetime", "mark_bases": {"time": {"settings": {"the unit": "d"}}},
            "slope_bases": [{"scale(h)": {"learnt": "1", "rows": "x"}}, {"g": {"settings": {"the unit": "m"}}}],
        });
        let names = ["time_range", "variance", "slope_variance", "slope_variance2"];
        for (field, value, expected) in [
            ("/scale/0", json!("lon"), &[][..]),
            ("/scale_centre/1", json!(-2e-17), &[]),
            ("/scale_centre/1", json!(1e-6), &names[1..]),
            ("/scale_bases/kind/levels/0", json!("A"), &[]),
            ("/scale_bases/kind/levels/0", json!("c"), &names[1..]),
            ("/longitudes", json!([200, 300]), &[]),
            ("/longitudes", json!([-120, -80]), &names[1..]),
            ("/slope_bases/0/scale(h)/learnt", json!("1.0000000000000002"), &[]),
            ("/slope_bases/0/scale(h)/rows", json!("y"), &[]),
            ("/slope_bases/0/scale(h)", json!({"learnt": "2", "rows": "y"}), &["slope_variance"]),
            ("/slope_bases/0/scale(h)", json!({"rows": "y"}), &["slope_variance"]),
            ("/mark_bases/time/settings/the unit", json!("h"), &["time_range"]),
            ("/slope_bases/1/g/settings/the unit", json!("km"), &["slope_variance2"]),
        ] {
            let mut other = fit.clone();
            *other.pointer_mut(field).unwrap() = value.clone();
            let [fit, other] = [fit.clone(), other].map(|it| serde_json::from_value::<Meaning>(it).unwrap());
            let refused =
                Vec::from_iter(names.into_iter().filter(|name| fit.transfer([*name], &other).is_err()));
            assert_eq!(refused, expected, "{field}: {value}");
        }
    }

    #[test]
    fn a_record_without_its_longitudes_is_held_against_its_centre() {
        let fit = Meaning { scale: vec!["lon".into()], scale_centre: vec![260.0], ..Meaning::default() };
        let scale_bases = Bases::from([("lon".into(), Basis { reads_longitude: true, ..Basis::default() })]);
        let from = |west: f64| Meaning {
            longitudes: Some([west, west + 40.0]),
            scale_bases: scale_bases.clone(),
            ..fit.clone()
        };
        assert!(fit.transfer(["scale_lon"], &from(240.0)).is_ok());
        assert!(fit.transfer(["scale_lon"], &from(-120.0)).is_err());
    }

    #[test]
    fn more_terms_or_parameters_than_any_model_has_are_refused() {
        let (plain, long) =
            (Meaning::default(), Meaning { scale: vec!["a".into(); 9], ..Meaning::default() });
        assert!(long.transfer(["range"], &long).is_err());
        assert!(plain.transfer(["range"; Model::MOST_PARAMETERS], &plain).is_ok());
        assert!(plain.transfer(["range"; Model::MOST_PARAMETERS + 1], &plain).is_err());
    }
}
