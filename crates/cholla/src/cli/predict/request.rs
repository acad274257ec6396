//! Asking a cluster for predictions, and fetching them.

use geometry::Columns;

use crate::api::{Code, Error, NewEvaluation, Prediction};
use crate::cli::evaluation::Pending;
use crate::cli::progress;
use crate::client::Client;

/// Coordinates and covariates in one request, which the ledger limits to 1 MiB.
const MOST_NUMBERS: usize = 27 * 4096;

/// A few new sites go in the request, and more are uploaded.
pub async fn at(
    client: &mut Client,
    sites: &Columns,
    request: NewEvaluation,
) -> Result<NewEvaluation, Error> {
    if sites.rows() <= likelihood::MAX_NEW_SITES.min(MOST_NUMBERS / sites.0.len()) {
        return Ok(NewEvaluation { predict: Some(sites.0.clone()), ..request });
    }
    let _spinner = progress::spinner("storing the new sites");
    let mut csv = csv::Writer::from_writer(Vec::new());
    let in_memory = "a vector takes any bytes";
    // A dataset must have values. These are never read.
    csv.write_record(sites.0.keys().map(String::as_str).chain(["value"])).expect(in_memory);
    for row in 0..sites.rows() {
        let numbers = Vec::from_iter(sites.0.values().map(|column| column[row]));
        csv.serialize((numbers, 0)).expect(in_memory);
    }
    let dataset = client.upload(csv.into_inner().expect(in_memory).into()).await?;
    Ok(NewEvaluation { predict_at: Some(dataset.id), ..request })
}

/// Runs the request. The means and variances are filled in, if the cluster left them in a file.
pub async fn predict(client: &mut Client, fit: &str, request: NewEvaluation) -> Result<Prediction, Error> {
    let evaluation = Pending::submit(client, fit, request).await?;
    let evaluation = evaluation.finish(client, &progress::bar(), |share| share).await?;
    let missing = || Error::new(Code::Internal, "the cluster gave no prediction; upgrade its nodes");
    let mut prediction = evaluation.prediction.ok_or_else(|| evaluation.error.unwrap_or_else(missing))?;
    if let Some(file) = &prediction.file {
        let _spinner = progress::spinner("fetching the result");
        let unreadable = |error: &dyn std::fmt::Display| {
            Error::new(Code::Internal, format!("the result cannot be read: {error}"))
        };
        let csv = client.content(file).await?;
        for row in csv::Reader::from_reader(&*csv).deserialize() {
            let row: Vec<f64> = row.map_err(|error| unreadable(&error))?;
            let (&[mean, variance], _) = row.split_first_chunk().ok_or_else(|| unreadable(&"a short row"))?;
            prediction.mean.push(mean);
            prediction.variance.push(variance);
        }
    }
    Ok(prediction)
}
