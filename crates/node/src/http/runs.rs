//! `/v1/runs`, and the tiles of one of them.

use std::time::Duration;

use api::{Run, Runs, TileMap};
use axum::Json;
use ledger::FitId;
use tile::Precision;

use super::app::App;
use super::errors::Reply;
use super::extract::Path;
use crate::evaluating::Cell;
use crate::records;

/// List your evaluations that have a gang, or all of them for an operator.
#[utoipa::path(get, path = "/v1/runs", tag = "cluster", responses((status = OK, body = Runs)))]
pub async fn list_runs(app: App) -> Reply<Runs> {
    let status = app.ledger.totals(&app.caller).await?;
    let runs = status.runs.iter().map(|run| Run {
        fit: run.fit.to_string(),
        seq: run.seq,
        n: run.dataset.n as u64,
        method: records::attempt(&run.attempt).map(|attempt| attempt.method().into()),
        nodes: run.width as u64,
        recovering: !run.handovers.is_empty(),
    });
    Ok(Json(Runs {
        runs: runs.collect(),
        saved: status.saved,
        failed: status.failed,
        nodes_lost: status.losses,
    }))
}

/// The precision of each tile that a running evaluation has finished.
#[utoipa::path(get, path = "/v1/fits/{id}/evaluations/{seq}/tiles", tag = "evaluations",
    params(("id" = String, Path), ("seq" = u64, Path)), responses((status = OK, body = TileMap)))]
pub async fn tiles(app: App, Path((id, seq)): Path<(FitId, u64)>) -> Reply<TileMap> {
    let evaluation = app.ledger.evaluation(&app.caller, id, seq, Duration::ZERO).await?;
    let known = match evaluation.run {
        Some(run) => app.node.tile_map(run, &evaluation.gang).await,
        None => None,
    };
    Ok(Json(known.map_or_else(TileMap::default, |known| TileMap {
        tiles: known.tiles as u64,
        rows: known.rows.into_iter().map(|row| row.into_iter().map(letter).collect()).collect(),
    })))
}

fn letter(cell: Cell) -> char {
    match cell {
        Cell::Unknown => '.',
        Cell::Dropped => '0',
        Cell::Kept(Precision::Bf16) => 'b',
        Cell::Kept(Precision::F16) => 'h',
        Cell::Kept(Precision::F32) => 's',
        Cell::Kept(Precision::F64) => 'd',
    }
}
