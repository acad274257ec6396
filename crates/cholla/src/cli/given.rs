//! Data with a model whose parameters are known: from flags, or from what `cholla fit --json` printed.

use std::path::{Path, PathBuf};

use api::{Error, Mean, Meaning, Parameters, without_brackets};
use covariance::Model;
use serde::{Deserialize, Serialize};

use super::data::{ColumnOptions, Data, Terms};
use super::model::{MeanOptions, ParameterOptions, check_shift};
use super::{invalid, output, read};

#[derive(clap::Args)]
#[command(mut_args = require_parameter)]
pub struct GivenOptions {
    /// The measurements: CSV, plain or gzipped, or Parquet; or a folder or a quoted glob of such files
    data: PathBuf,

    /// Take the parameters, the mean and the columns from what `cholla fit --json` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ParameterOptions::FLAGS)]
    fit: Option<PathBuf>,

    #[command(flatten)]
    parameters: ParameterOptions,

    #[command(flatten)]
    columns: ColumnOptions,

    #[command(flatten)]
    mean: MeanOptions,
}

/// What other covariances than the default need is checked by [`ParameterOptions::all`].
fn require_parameter(flag: clap::Arg) -> clap::Arg {
    let is_named = ParameterOptions::NAMED.contains(&flag.get_id().as_str());
    if is_named { flag.required_unless_present_any(["covariance", "with", "fit"]) } else { flag }
}

/// How `cholla fit` read its file. It is saved with the fit, as `data`.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    #[serde(flatten)]
    pub columns: ColumnOptions,
    #[serde(flatten)]
    pub terms: Terms,
    pub dropped: usize,
    /// Those rows [by their runs](super::data::Rows::dropped_runs), unless there are over [`Self::MOST_RUNS`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped_runs: Vec<[usize; 2]>,
    /// For the cluster, which makes the fit's own from it.
    #[serde(default)]
    pub meaning: Meaning,
}

impl Reading {
    pub const MOST_RUNS: usize = 500;

    /// A fit's refusal with the rows of the user's file, or with a remark if those are not known. The page does the same.
    pub fn relocated(fit: &api::Fit) -> Option<Error> {
        let mut error = fit.error.clone()?;
        let Some(data) = fit.data.as_ref().filter(|_| error.message.contains("data row ")) else {
            return Some(error);
        };
        let Some(reading) =
            data.read::<Self>().ok().filter(|it| it.dropped == 0 || !it.dropped_runs.is_empty())
        else {
            error.message += ". Those rows are counted without any that were dropped for gaps";
            return Some(error);
        };
        let past = |row: usize, &[first, last]: &[usize; 2]| {
            if first <= row { row + last.saturating_sub(first) + 1 } else { row }
        };
        Some(super::data::Rows::renumber(error, |place| reading.dropped_runs.iter().fold(place + 1, past)))
    }
}

pub struct Given {
    pub data: Data,
    /// Its scale has the cluster's names for the data's terms.
    pub model: Model,
    pub mean: Option<Mean>,
    /// What to say of anything that is made from the parameters. The user has been shown these.
    pub warnings: Vec<String>,
}

impl GivenOptions {
    /// Refuses `results` that would replace each other, the data, the fit or one of the command's `other` inputs.
    pub fn keep_apart(
        &self,
        results: &[&Option<PathBuf>],
        other: &[Option<&std::path::Path>],
    ) -> Result<(), Error> {
        super::destination::keep_apart(results, &[&[Some(&*self.data), self.fit.as_deref()], other].concat())
    }

    /// Whether the user said what the mean is.
    pub fn has_mean(&self) -> bool {
        self.fit.is_some() || self.mean.any() || !self.columns.slopes.is_empty()
    }

    pub fn load(&self) -> Result<Given, Error> {
        Ok(self.read(false)?.0)
    }

    /// For a map. The parameters come with the names that they were given under.
    pub fn load_for_new_sites(&self) -> Result<(Given, Parameters), Error> {
        self.read(true)
    }

    fn read(&self, is_for_new_sites: bool) -> Result<(Given, Parameters), Error> {
        let Some(path) = &self.fit else {
            let model = self.parameters.all()?;
            let terms = Terms { is_for_new_sites, ..self.mean.terms() };
            let data = Data::read(&self.data, &self.columns, &terms, &model)?;
            if !data.pollutants().is_empty() && !model.has(covariance::Extension::Bivariate) {
                return Err(invalid(
                    "two pollutants need `scale2`, `correlation` and `nugget2`; give them in --with",
                ));
            }
            check_shift(&data, model.shift())?;
            let (mean, parameters) = (self.mean.mean(&data), Parameters::from(&model));
            return Ok((
                Given { mean, model: data.with_scale(model)?, data, warnings: Vec::new() },
                parameters,
            ));
        };
        if self.mean.any() {
            return Err(invalid("the fit says what the mean is; drop the flags for the mean, or --fit"));
        }
        let SavedFit { model, columns, terms, mut mean, meaning, is_foreign, .. } =
            SavedFit::read(path)?.readable()?;
        let terms = Terms { fit: Some(meaning.clone()), is_for_new_sites, ..terms };
        let covariates = Mean::model(mean.as_ref()).covariates;
        let columns = self.columns.or(columns).centred_as(&meaning);
        let data = Data::read(&self.data, &columns, &terms, &model).map_err(|error| {
            if is_foreign { with_advice_on_terms(error, &terms, &meaning) } else { error }
        })?;
        let own = Meaning { scale_centre: self.columns.scale_centre.clone(), ..data.meaning(&model) };
        let api::Transferred { warnings, scale_centre, .. } = meaning.transfer(model.names(), &own)?;
        let parameters = Parameters::from(&model);
        let model = api::with_scale(api::with_scale_named(model, &own.scale)?, &own.scale, &scale_centre)?;
        if !data.has_terms_like(&covariates) {
            let found = data.covariates();
            return Err(invalid(format!(
                "the fit has the covariates {covariates:?}, but this data gives {found:?}"
            )));
        }
        // The coefficients are estimated again, so a factor needs them only for the levels that these rows have.
        mean.iter_mut().for_each(|mean| mean.covariates = data.covariates());
        check_shift(&data, model.shift())?;
        warnings.iter().for_each(|warning| output::note(format_args!("warning: {warning}")));
        Ok((Given { data, model, mean, warnings }, parameters))
    }
}

/// What `cholla fit --json` or `cholla fits follow --json` printed.
pub struct SavedFit {
    pub model: Model,
    pub columns: ColumnOptions,
    pub terms: Terms,
    pub mean: Option<Mean>,
    pub meaning: Meaning,
    /// Whether another client than the shell made it.
    pub is_foreign: bool,
    /// Why the shell cannot read a file as the client did that made the fit. A forecast does not mind.
    pub obstacle: Option<String>,
}

impl SavedFit {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let unfinished = |cause: &str| {
            let path = path.display();
            invalid(format!("{path} is not a finished fit{cause}; save what `cholla fit --json` prints"))
        };
        let fit: api::Fit =
            serde_json::from_str(&read(path)?).map_err(|why| unfinished(&format!(" ({why})")))?;
        let (api::FitState::Done, Some(parameters)) = (fit.state, &fit.parameters) else {
            return Err(unfinished(""));
        };
        let model = parameters.model(fit.covariance.as_deref(), fit.transform)?;
        let model = api::with_scale(model, &fit.scale, &fit.scale_centre)?;
        // A node of an earlier release shows no record, so that is completed here as a node would complete it.
        let declared =
            fit.meaning.clone().or_else(|| Meaning::declared_in(fit.data.as_ref()?)).unwrap_or_default();
        let reading = fit.data.as_ref().and_then(|data| data.read::<Reading>().ok());
        let is_foreign = reading.is_none();
        let (columns, terms, meaning, obstacle) = match reading {
            Some(Reading { columns, terms, meaning, .. }) => {
                let meaning = if meaning.response.is_empty() { columns.meaning(&model) } else { meaning };
                (columns, terms, meaning.of(&fit), None)
            }
            None => {
                let (meaning, covariates) =
                    (declared.of(&fit), Mean::model(fit.inference.mean.as_ref()).covariates);
                let mut columns = ColumnOptions::of(&meaning);
                columns.effects = columns.effects.or_else(|| fit.effects.clone());
                let obstacle = obstacle(&meaning);
                let covariates = covariates.iter().map(|it| without_brackets(it).into()).collect();
                (columns, Terms { covariates, ..Terms::default() }, meaning, obstacle)
            }
        };
        Ok(Self { model, columns, terms, mean: fit.inference.mean, meaning, is_foreign, obstacle })
    }

    /// Refuses a fit that has such an obstacle.
    pub fn readable(self) -> Result<Self, Error> {
        let Some(why) = &self.obstacle else { return Ok(self) };
        Err(invalid(format!(
            "the fit {why}; use it where it was made, give its parameters as flags, or fit again"
        )))
    }
}

/// A fit of Python or R names a factor's levels and a formula's terms as if they were columns.
fn with_advice_on_terms(error: Error, terms: &Terms, meaning: &Meaning) -> Error {
    let is_lacking = |term: &&String| error.message.starts_with(&format!("no column is named `{term}`"));
    let lacking = |(role, terms): (_, &Vec<String>)| Some((role, terms.iter().find(is_lacking)?.clone()));
    let roles = [("mean", &terms.covariates), ("scale", &meaning.scale)];
    let Some((role, term)) = roles.into_iter().find_map(lacking) else { return error };
    invalid(format!(
        "the fit's {role} has the term `{term}`, which is no column of this data. The shell cannot compute the factors and \
         formulas of Python or R; use the fit where it was made, or give its parameters as flags"
    ))
}

fn obstacle(meaning: &Meaning) -> Option<String> {
    if meaning.coordinates.is_empty() || meaning.response.is_empty() {
        return Some("does not say which coordinates and values it is of".into());
    }
    meaning.expressions.keys().next().map(|it| format!("is of `{it}`, which the shell cannot compute"))
}
