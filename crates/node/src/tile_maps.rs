//! The tile map of a run, pieced together from its gang when a client asks for it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledger::{Member, RunId};
use serde::{Deserialize, Serialize};

use super::Node;
use super::calls::{self, Question, Service};
use super::evaluating::{Evaluating, TileMap};

const TIMEOUT: Duration = Duration::from_millis(500);
/// A node hears of all the tiles that it reads, which are whole rows, so this many cover a wide gang.
const MOST_ASKED: usize = 64;

#[derive(Serialize, Deserialize)]
struct WhichTiles(RunId);

impl Question for WhichTiles {
    const SERVICE: Service = Service::TileMap;
    type Answer = Option<TileMap>;
}

pub(super) fn answer(node: &Arc<Node>) {
    let this = node.clone();
    calls::answer(&node.endpoint, move |WhichTiles(run)| {
        let this = this.clone();
        async move { this.executor.inspect(run, Evaluating::tile_map).await }
    });
}

impl Node {
    /// What the members that answer in time know of the run's factor.
    pub async fn tile_map(&self, run: RunId, gang: &[Member]) -> Option<TileMap> {
        let question = WhichTiles(run);
        let asked = gang.iter().step_by(gang.len().div_ceil(MOST_ASKED).max(1));
        let answers = asked.map(|member| calls::ask(&self.endpoint, member.peer.address, &question, TIMEOUT));
        join_all(answers).await.into_iter().flatten().flatten().reduce(TileMap::merge)
    }
}
