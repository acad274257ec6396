//! The last resort: the whole factor, its sweeps and its check, all in double-double.
//!
//! It takes about twenty times the arithmetic of all double, so it is only for small matrices.
//! A tile of the factor is a whole *block* of 64 rows, which takes a step for each block above it.
//!
//! | class              | a step for each   | reads                             | holds                             |
//! |--------------------|-------------------|-----------------------------------|-----------------------------------|
//! | `ExtendedFactor`   | block up to itself| that block                        | its rows of `L`                   |
//! | `ExtendedSolution` | block, both ways  | that block                        | `[w G]`, and `X = inv(L)' [w G]`  |
//! | `ExtendedProduct`  |                   | the solution                      | `Sigma X - [v 0]` on a block      |
//! | `ExtendedCheck`    | block             | that block and its product        | `Z`, and announces the sums       |
//! | `ExtendedKriged`   | block             | that block                        | the sums for a batch of new sites |

mod algorithm;
mod check;
pub mod derivatives;
mod factor;
mod kriging;
mod rows;
mod solution;

use std::ops::Range;
use std::sync::Arc;

use ::check::{Parts, Setting};
use covariance::Precise;
use geometry::Sites;
use graph::{Class, LikelihoodGraph, Stage, Tile};
use method::Factor;
use operator::Solution;
use problem::setup::Setup;
use problem::{Ordered, Problem};
use ptg::Home;
use tile::{PANEL, TwofoldColumn};
use tiled::Tiling;

pub use self::algorithm::InDoubleDouble;

/// The rows of a tile.
const BLOCK: usize = 4 * PANEL;

/// One attempt by this method.
#[derive(Clone)]
struct Extended {
    setup: Arc<Setup>,
    precise: Arc<Precise>,
    /// As in the file, so that of two sites that coincide the later one is named.
    order: Arc<Ordered>,
    tiling: Tiling,
    new_sites: Option<Arc<Sites>>,
}

impl Extended {
    /// It kriges at the `new_sites` itself.
    pub fn new(problem: &Problem, setup: Arc<Setup>, tiling: Tiling, new_sites: Option<Sites>) -> Self {
        let precise = setup.precise().expect("only a family with precise entries is tried").clone();
        let order = Arc::new(Ordered::new(problem.dataset(), (0..tiling.n as u32).collect()));
        Self { setup, precise, order, tiling, new_sites: new_sites.map(Arc::new) }
    }

    fn blocks(&self) -> usize {
        self.tiling.tiles()
    }

    /// The columns of a block, in whole panels. The padding has variance 1 and is independent of all.
    fn columns(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.tiling.rows(block).end.next_multiple_of(PANEL)
    }

    /// The order of the matrix with its padding.
    fn width(&self) -> usize {
        self.tiling.n.next_multiple_of(PANEL)
    }

    fn home(&self, nth: usize) -> Home {
        Home { node: nth % self.tiling.nodes, strand: nth / self.tiling.nodes }
    }

    /// The panel of the matrix from row `first`, as far as `panel` is long. It must reach the diagonal.
    fn generate(&self, first: usize, panel: &mut [TwofoldColumn]) {
        let (sites, n) = (&self.order.sites, self.tiling.n);
        let (rows, real) = (first..n.min(first + PANEL), n.min(panel.len()));
        self.precise.full_panel((sites, rows.clone()), (sites, 0..real), &mut panel[..real]);
        panel[real..].fill(TwofoldColumn::default());
        for row in 0..PANEL {
            if row >= rows.len() {
                panel.iter_mut().for_each(|column| column.set(row, 0.0.into()));
            }
            let own = || self.precise.sill() + self.setup.covariance.noise(sites, first + row);
            panel[first + row].set(row, if row < rows.len() { own() } else { 1.0.into() });
        }
    }
}

impl Factor for Extended {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        graph.add(factor::Blocks(self.clone()));
        graph.add(solution::Solution(self.clone()));
        graph.add(check::Products(self.clone()));
        graph.add(check::Check(self.clone()));
        graph.expect([(Stage::Factor, 0.8), (Stage::Back, 0.05), (Stage::Check, 0.15)]);
        let mut measured = vec![Class::ExtendedCheck.at([])];
        if let Some(sites) = &self.new_sites {
            measured.extend(kriging::add_to(graph, self, sites));
        }
        measured
    }

    fn add_solutions(&self, _: &mut LikelihoodGraph) -> Vec<Solution> {
        unreachable!("no attempt at a map is made in double-double")
    }

    fn order(&self) -> &Arc<Ordered> {
        &self.order
    }

    fn tiling(&self) -> Tiling {
        self.tiling
    }

    fn open_tiles(&self, workers: usize) -> usize {
        2 * workers
    }

    fn least_receive_bytes(&self) -> u64 {
        rows::bytes(BLOCK + 3 * self.setup.panels() * PANEL, self.width())
    }

    fn complete(&self, setting: Setting) -> Setting {
        Setting {
            entry_error: Precise::FULL_ACCURACY * setting.diagonal + setting.placement_error,
            noise_error: setting.noise_error.min(if setting.within.is_some() {
                1.0
            } else {
                Precise::FULL_ACCURACY
            }),
            longest_sum: 0,
            measurable: Parts::NONE,
            ..setting
        }
    }
}
