//! What a method builds for one attempt.

use std::sync::Arc;

use check::Setting;
use graph::{LikelihoodGraph, Tile};
use operator::Solution;
use problem::Ordered;
use problem::predictors::Predictors;
use tile::{Intact, Sealed};
use tiled::Tiling;

/// A factor of the covariance matrix, with the check that vouches for it. Queries are built on one.
pub trait Factor: Send + Sync {
    /// Adds the task classes that factor the matrix, solve with the data and check the result, with caches for one
    /// node. Returns the tiles that have a part of the check's sums.
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile>;

    /// After that, adds what else it takes to have `X` and `Sigma X` on all sites, and lists their tiles.
    fn add_solutions(&self, graph: &mut LikelihoodGraph) -> Vec<Solution>;

    /// Or, if it [answers every query](crate::Predicts::WithEveryQuery), adds the `Map` tile that has those answers.
    fn add_answers(&self, _graph: &mut LikelihoodGraph, _setting: Arc<Sealed<Setting>>) {}

    /// Fills in what the check must know of this method: how its sums round, and what it can measure again.
    fn complete(&self, setting: Setting) -> Setting;

    /// Whether all that it has made of the sites, and that its check takes on trust, is [intact](tile::Intact).
    fn is_intact(&self) -> bool {
        self.order().is_intact()
    }

    /// Whether a short trial shows that it cannot reach its budget, so that its graph is not worth running.
    fn is_hopeless(&self) -> bool {
        false
    }

    /// Whether its gradient's traces come from an inverse whose errors follow the budget. A smaller budget then sharpens them.
    fn has_rough_inverse(&self) -> bool {
        false
    }

    /// Whether its check multiplies by every entry, though its method has a far field.
    fn forgoes_far_field(&self) -> bool {
        false
    }

    /// Each node's part of the work. There are none unless the method takes [shares](crate::Gang::shares).
    fn parts(&self) -> Vec<f64> {
        Vec::new()
    }

    /// The order in which it takes the sites.
    fn order(&self) -> &Arc<Ordered>;

    /// Of the matrix that it factors by tiles.
    fn tiling(&self) -> Tiling;

    /// How many tiles a node with this many workers should have open.
    fn open_tiles(&self, workers: usize) -> usize;

    /// From how many nodes on either side an idle one borrows tiles.
    fn borrowing_reach(&self) -> usize {
        0
    }

    /// The receive budget below which one task's inputs may not fit.
    fn least_receive_bytes(&self) -> u64;

    /// If its regressions have predictors: those of no block, with the mixing of their basis.
    fn predictors(&self) -> Option<Predictors> {
        None
    }

    /// The model whose kriging weights made the smooth variables of that basis, if any.
    fn influence(&self) -> Option<covariance::Model> {
        None
    }

    /// The spacing of the smooth variables at the finest level of that basis, in a few places from dense to sparse.
    fn grains(&self) -> Vec<f64> {
        Vec::new()
    }
}
