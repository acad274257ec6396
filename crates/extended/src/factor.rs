//! The blocks of rows of the factor. Step `j` of block `i` solves for the columns of block `j`.

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs};
use graph::{Class, Failure, Stage, Summary};
use ptg::{Form, Home};
use tile::{Cast, PANEL, Precision};

use super::rows::{self, Rows, View};
use super::{BLOCK, Extended};

/// A squared pivot that is no larger than this is lost in the error of the entries.
pub(super) const LEAST_PIVOT: f64 = 1e-24;

pub(super) struct Blocks(pub Extended);

impl Extended {
    /// Block `j` of the factor, in its tile.
    pub(super) fn block<'a>(&self, j: usize, tile: &'a Cast) -> View<'a> {
        let [block] = View::of(tile, self.columns(j).len(), self.columns(j).end);
        block
    }
}

impl TaskClass<1> for Blocks {
    type Task = ();
    type State = Option<Rows>;

    const CLASS: Class = Class::ExtendedFactor;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.blocks()).map(|i| [i])
    }

    fn home(&self, [i]: [usize; 1]) -> Home {
        self.0.home(i)
    }

    fn rank(&self, [i]: [usize; 1]) -> u64 {
        Stage::Factor.rank(i, 0, 0)
    }

    fn progress(&self, [i]: [usize; 1]) -> f64 {
        (i as f64 / self.0.blocks() as f64).powi(3)
    }

    fn steps(&self, [i]: [usize; 1]) -> usize {
        i + 1
    }

    fn inputs(&self, [i]: [usize; 1], j: usize) -> Inputs {
        inputs((j < i).then(|| Class::ExtendedFactor.at([j])))
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, [i]: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        rows::bytes(BLOCK, self.0.columns(i).end)
    }

    fn run(&self, node: &Node, [i]: [usize; 1], open: &mut Option<Rows>, steps: &[Step<()>]) -> Ran {
        let (extended, own) = (&self.0, self.0.columns(i));
        let rows = open.get_or_insert_with(|| {
            let mut rows = Rows::zeros(own.len(), own.end);
            let panels = own.clone().step_by(PANEL).zip(rows.panels_mut());
            panels.for_each(|(first, panel)| extended.generate(first, panel));
            rows
        });
        for step @ &Step { index: j, .. } in steps {
            if j == i {
                rows.factor_diagonal(own.start, LEAST_PIVOT).map_err(|site| Failure::Pivot { site })?;
                return finish(Summary::Something, node.keep(Rows::tile(&[rows]))?);
            }
            rows.solve_forward(extended.columns(j), extended.block(j, step.operand(0)));
        }
        Ok(None)
    }
}
