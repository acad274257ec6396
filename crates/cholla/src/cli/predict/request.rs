//! Asking a cluster for predictions, and fetching them.

use api::client::Client;
use api::{Code, Error, Estimates, NewEvaluation, NewFit, Prediction};
use covariance::Model;
use geometry::Columns;
use indicatif::ProgressBar;

use crate::cli::data::Data;
use crate::cli::evaluation::Pending;
use crate::cli::{output, progress};

/// Coordinates and covariates in one request, which the ledger limits to 1 MiB.
const MOST_NUMBERS: usize = 27 * 4096;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The arithmetic; double gives tighter bounds at up to 4,096 new sites
    #[arg(long, value_enum, default_value_t)]
    precision: api::Precision,

    /// What to try first [default: multiscale for a large dataset]
    #[arg(long, value_enum)]
    method: Option<api::Method>,
}

impl Options {
    pub fn request(&self, model: &Model, data: &Data, mean: Option<api::Mean>) -> NewEvaluation {
        NewEvaluation {
            method: self.method,
            effects: data.effects(),
            ..NewEvaluation::new(model, data.marks.clone(), mean, self.precision)
        }
    }
}

/// Predictions with their rows filled in, and the coefficients of the mean.
type Found = (Prediction, Option<Estimates>);

/// Runs one evaluation after another at the same parameters.
pub struct Predictor {
    request: NewEvaluation,
    dataset: String,
    /// The one that is open on that dataset.
    fit: Option<String>,
    bar: ProgressBar,
    /// For the bar: how many evaluations are done, and of how many.
    pub part: (usize, usize),
}

impl Predictor {
    pub fn new(request: NewEvaluation, dataset: String) -> Self {
        Self { request, dataset, fit: None, bar: progress::bar(), part: (0, 1) }
    }

    /// Predicts from these rows from now on. What it had on the cluster so far is deleted.
    pub async fn replace_data(&mut self, client: &mut Client, rows: &Columns) -> Result<(), Error> {
        client.end_loan().await?;
        client.begin_loan();
        self.fit = None;
        self.dataset = upload(client, rows).await?;
        Ok(())
    }

    /// The mean of its evaluations.
    pub fn mean(&mut self) -> &mut Option<api::Mean> {
        &mut self.request.mean
    }

    /// A few new sites go in the request, and more are uploaded. Only listed sites can be kriged in double-double, so
    /// a matrix that is refused in double is tried again with the sites in chunks.
    pub async fn at(&mut self, client: &mut Client, sites: &Columns) -> Result<Found, Error> {
        let most = likelihood::MAX_NEW_SITES.min(MOST_NUMBERS / sites.0.len());
        if sites.rows() > most {
            let predict_at = Some(upload(client, sites).await?);
            match self.run(client, NewEvaluation { predict_at, ..self.request.clone() }).await {
                Err(error)
                    if matches!(error.code, Code::Inaccurate | Code::NotPositiveDefinite)
                        && self.request.draws.is_none()
                        && self.request.regions.is_none() => {}
                outcome => return outcome,
            }
        }
        let (mut all, mut coefficients) = (Prediction::default(), None);
        for first in (0..sites.rows()).step_by(most) {
            let rows = first..sites.rows().min(first + most);
            let chunk = sites.0.iter().map(|(name, column)| (name.clone(), column[rows.clone()].to_vec()));
            let mut part;
            (part, coefficients) = self
                .run(client, NewEvaluation { predict: Some(chunk.collect()), ..self.request.clone() })
                .await?;
            part.columns_mut().into_iter().for_each(|(name, more)| all.column_mut(name).append(more));
            all.draws.extend(part.draws);
            all.others = part.others;
            all.mean_error_bound = all.mean_error_bound.max(part.mean_error_bound);
            all.variance_error_bound = all.variance_error_bound.max(part.variance_error_bound);
            all.withholds_period_errors |= part.withholds_period_errors;
            all.warnings.extend(part.warnings);
        }
        Ok((all, coefficients))
    }

    pub async fn leave_one_out(&mut self, client: &mut Client) -> Result<Found, Error> {
        self.run(client, NewEvaluation { leave_one_out: true, ..self.request.clone() }).await
    }

    pub async fn leave_sites_out(&mut self, client: &mut Client) -> Result<Found, Error> {
        self.bar.set_prefix("leaving out whole sites: ");
        self.run(client, NewEvaluation { leave_sites_out: true, screen: None, ..self.request.clone() }).await
    }

    /// Ends the bar.
    pub fn finish(self) {
        self.bar.finish_and_clear();
    }

    async fn run(&mut self, client: &mut Client, request: NewEvaluation) -> Result<Found, Error> {
        let opened = match self.fit.take() {
            Some(fit) => fit,
            None => client.open_fit(&NewFit { dataset: self.dataset.clone(), optimize: None }).await?.id,
        };
        let (fit, (done, all)) = (self.fit.insert(opened), self.part);
        let pending = Pending::submit(client, fit, NewEvaluation { map_only: true, ..request }).await?;
        let evaluation =
            pending.finish(client, &self.bar, |share| (done as f64 + share) / all as f64).await?;
        let missing = || Error::new(Code::Internal, "the cluster gave no prediction; upgrade its nodes");
        let mut prediction = evaluation.prediction.ok_or_else(|| evaluation.error.unwrap_or_else(missing))?;
        for warning in &prediction.warnings {
            self.bar.suspend(|| output::note(format_args!("warning: {warning}")));
        }
        if let Some(file) = prediction.file.take() {
            read(&client.content(&file).await?, &mut prediction)
                .map_err(|error| Error::new(Code::Internal, format!("the result cannot be read: {error}")))?;
        }
        Ok((prediction, evaluation.coefficients))
    }
}

/// Returns the dataset's id.
async fn upload(client: &mut Client, columns: &Columns) -> Result<String, Error> {
    let (mut csv, in_memory) = (csv::Writer::from_writer(Vec::new()), "a vector takes any bytes");
    // A dataset must have values, though those of new sites are never read.
    let filler = (!columns.0.contains_key("value")).then_some("value");
    csv.write_record(columns.0.keys().map(String::as_str).chain(filler)).expect(in_memory);
    for row in 0..columns.rows() {
        let numbers = columns.0.values().map(|column| column[row]).chain(filler.map(|_| 0.0));
        csv.serialize(Vec::from_iter(numbers)).expect(in_memory);
    }
    Ok(client.upload(&bytes::Bytes::from(csv.into_inner().expect(in_memory)), drop).await?.id)
}

fn read(csv: &[u8], prediction: &mut Prediction) -> csv::Result<()> {
    let mut reader = csv::Reader::from_reader(csv);
    let header = reader.headers()?.clone();
    let names = Vec::from_iter(header.iter().take_while(|name| !name.starts_with("draw")));
    for row in reader.deserialize() {
        let row: Vec<f64> = row?;
        names.iter().zip(&row).for_each(|(name, &number)| prediction.column_mut(name).push(number));
        prediction.draws.extend(&row[names.len()..]);
    }
    Ok(())
}
