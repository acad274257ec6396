//! Maps are too large for the ledger. So their sites come from a dataset, and their results are stored as one.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use geometry::Columns;
use ledger::{Caller, DatasetId, Role, Run};
use likelihood::{Prediction, Problem, Request};

use super::datasets::Verified;
use super::{Node, blocking};
use crate::api::{self, Code};

/// Text is added to a file in parts of about this size.
const PART_BYTES: usize = 1 << 20;

/// The node's own right to read. The analyst's was checked when the evaluation was submitted.
fn reader(run: &Run) -> Caller {
    Caller { owner: run.dataset.owner.clone(), role: Role::Operator }
}

/// The coordinates and covariates in the dataset of a run's new sites.
pub async fn new_sites(
    node: &Node,
    (run, problem): (&Run, &Problem),
    request: &Request,
    id: DatasetId,
) -> Result<Arc<Columns>, api::Error> {
    let dataset = node.ledger.dataset(&reader(run), id).await?;
    let (file, names) =
        (node.datasets.read(&dataset).await?, request.columns_of_new_sites(problem.dataset()));
    match node.datasets.scan(&dataset.owner, move || Columns::read(&file, &names)).await {
        Ok(columns) => Ok(Arc::new(columns)),
        Err(error @ geometry::DataError::Damaged { .. }) => Err(api::Error::new(Code::Unavailable, error)),
        Err(error) => Err(api::invalid(format!("in `predict_at`: {error}"))),
    }
}

/// Stores predictions as a CSV file of the fit's owner. Returns once that is on two disks.
///
/// A verdict that is made again has the same bits, and so finds its file already there.
pub async fn store(node: &Node, run: &Run, prediction: Arc<Prediction>) -> Result<DatasetId, api::Error> {
    let owner = node.ledger.fit(&reader(run), run.fit, Duration::ZERO).await?.owner;
    let (mut draft, rows) = (node.datasets.draft(), prediction.mean.len());
    let write = move || -> std::io::Result<Verified> {
        let (mut text, count) = (String::from("mean,variance"), prediction.draws.len() / rows);
        text.extend((1..=count).map(|nth| format!(",draw{nth}")));
        for (row, (mean, variance)) in prediction.mean.iter().zip(&prediction.variance).enumerate() {
            _ = write!(text, "\n{mean:?},{variance:?}");
            prediction.draws[row * count..][..count].iter().for_each(|draw| _ = write!(text, ",{draw:?}"));
            if text.len() > PART_BYTES {
                draft.append(std::mem::take(&mut text).as_bytes())?;
            }
        }
        draft.append((text + "\n").as_bytes())?;
        Ok(draft.finish())
    };
    let full =
        |error| api::Error::new(Code::Unavailable, format!("a node has no room for the result ({error})"));
    let csv = blocking(write).await.map_err(full)?;
    Ok(node.datasets.store(&Caller { owner, role: Role::Analyst }, csv, rows).await?.id)
}
