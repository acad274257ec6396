//! The vectors that the second pass starts from: `[w G z Y]`, where `G` is fresh probes and `[z Y]` is the first pass's images.
//!
//! Those of a patch are made by [`PatchChecks`](super::patch_check::PatchChecks). Here are those of the coarse variables.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, finish, inputs};
use graph::{Class, Stage, Summary, Tile};
use problem::setup::Setup;
use ptg::{Form, Home};
use tile::{Cast, Dense, Precision};
use tiled::Sweep;
use tiled::probing::with_probes;

use crate::context::Context;

/// On some variables, from the first pass's `g = [w G]` and `z = U' (Sigma X - [v 0])`. The probes are this `stream` of `second`.
pub(super) fn of(second: &Setup, stream: u64, g: &Dense, z: &Dense) -> Dense {
    let (mut draw, data) = (second.draw(stream), second.data_vectors());
    Dense::from_fn(second.vectors(), g.cols(), |r, c| match r.checked_sub(data + second.probes.count) {
        None if r < data => g.get(r, c),
        None => draw(),
        Some(r) if r < data => z.get(r, c),
        Some(r) => z.get(r, c) - g.get(r, c),
    })
}

/// The two passes' contexts.
pub(super) struct CoarseImages(pub [Arc<Context>; 2]);

impl TaskClass<1> for CoarseImages {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::CoarseImages;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0[0].shape.tiling.tiles()).map(|t| [t])
    }

    fn home(&self, [t]: [usize; 1]) -> Home {
        self.0[0].shape.tiling.home(t, t)
    }

    fn rank(&self, [t]: [usize; 1]) -> u64 {
        Stage::Coarse.rank(t, 0, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Whiten.at(at), Class::Defect.at(at).of_other_pass()])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0[1].setup.vectors(), self.0[1].shape.tiling.tile)
    }

    fn run(&self, node: &Node, [t]: [usize; 1], (): &mut (), steps: &[Step<()>]) -> Ran {
        let (g, z) = (with_probes(&self.0[0].setup, t, steps[0].operand(0)), steps[0].operand(1).to_dense());
        finish(Summary::Something, node.keep(of(&self.0[1].setup, t as u64, &g, &z))?)
    }
}

/// Solves `L' X =` those.
pub(super) struct Back(pub Arc<Context>);

impl Sweep for Back {
    const PART: Class = Class::BackPart;
    const BLOCK: Class = Class::Back;
    const IS_BACKWARD: bool = true;

    fn width(&self, _: usize) -> usize {
        self.0.setup.vectors()
    }

    fn rank(&self, t: usize, _: usize, place: usize) -> u64 {
        Stage::Back.rank(0, self.0.shape.tiling.tiles() - 1 - t, place)
    }

    fn last_reader(&self, _: usize) -> u64 {
        Stage::End.start()
    }

    fn right_hand_input(&self, t: usize) -> Option<Tile> {
        Some(Class::CoarseImages.at([t]))
    }

    fn right_hand_side(&self, _: usize, _: usize, images: Option<&Cast>, vectors: &mut Dense) {
        vectors.add(images.expect("it has an input"));
    }
}
