//! The answers of a method that works out every query itself, and the task that makes a tile of them.

use std::sync::Arc;

use check::{Checked, Setting, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, finish, inputs, sliced};
use graph::totals::FIRST_NODE;
use graph::{Class, Failure, Held, Stage, Summary, Tile};
use ptg::{Form, Home, Slice};
use serde::{Deserialize, Serialize};
use tile::{Cast, Dense, Intact, Precision, Sealed};

use super::{Gradient, Prediction};

/// All that a request may ask for beside its log-likelihood and its coefficients.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// By the parameters that were asked for, which may be none.
    pub gradient: Gradient,
    /// On the scale where the model is Gaussian.
    pub prediction: Option<Prediction>,
}

impl Answers {
    /// No probe would see a fault in a prediction, so it is worked out twice.
    pub fn made_twice(
        make: impl Fn() -> Result<Option<Prediction>, Failure>,
    ) -> Result<Option<Prediction>, Failure> {
        let first = make()?.as_ref().map(Prediction::checksum);
        Some(make()?).filter(|it| it.as_ref().map(Prediction::checksum) == first).ok_or(Failure::Damaged)
    }

    /// Their bytes, which are carried as if they were numbers.
    fn into_tile(self) -> Dense {
        const FITS: &str = "they are plain data";
        let bytes = postcard::experimental::serialized_size(&self).expect(FITS);
        let mut tile = Dense::carrying_zeros(bytes.div_ceil(size_of::<f64>()));
        postcard::to_slice(&self, bytemuck::cast_slice_mut(tile.carried_mut())).expect(FITS);
        tile
    }

    /// Nothing if the tile is damaged.
    pub fn of_tile(tile: &Cast) -> Option<Self> {
        postcard::from_bytes(bytemuck::cast_slice(tile.carried())).ok()
    }
}

/// What they are made from, once the check has passed.
pub struct Passed<'a> {
    /// Those of the check.
    pub sums: &'a Sums,
    /// What it makes of them.
    pub checked: &'a Checked,
    /// What else it knows.
    pub setting: &'a Setting,
    /// Of the method's own tile, if it has named one.
    pub slice: &'a Slice,
    /// That tile.
    pub operands: &'a [Held],
}

/// A tile, and how to find the slice to read from its summary.
type Further = (Tile, fn(&Summary) -> Slice);

/// The task that `make`s the answers.
pub struct Answering<F> {
    setting: Arc<Sealed<Setting>>,
    further: Option<Further>,
    make: F,
}

impl<F: Fn(&Node, Passed) -> Result<Answers, Failure>> Answering<F> {
    /// It may read one `further` tile.
    pub fn new(setting: Arc<Sealed<Setting>>, further: Option<Further>, make: F) -> Self {
        Self { setting, further, make }
    }
}

impl<F: Fn(&Node, Passed) -> Result<Answers, Failure> + Send + Sync + 'static> TaskClass<0> for Answering<F> {
    type Task = (Arc<Sealed<Sums>>, Slice);
    type State = ();

    const CLASS: Class = Class::Map;

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Map.start()
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        1
    }

    fn inputs(&self, []: [usize; 0], _: usize) -> Inputs {
        inputs([Class::WithGradient.at([])].into_iter().chain(self.further.map(|it| it.0)))
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let Some(sums) = inputs[0].sums().cloned() else { return Plan::Conclude(Summary::Nothing) };
        let Some((tile, slice_of)) = self.further else {
            return Plan::RunOn((sums, Slice::new([])), Reads::new());
        };
        let slice = slice_of(inputs[1]);
        Plan::RunOn((sums, slice.clone()), sliced(tile, &slice))
    }

    /// Only the result reads it, which has the same home.
    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, []: [usize; 0], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let ((sums, slice), setting) = (steps[0].task, &**self.setting);
        let checked = Sealed::from(Checked::new(sums, setting));
        if !checked.suffices(setting) {
            return announce(Summary::Nothing);
        }
        let answers = (self.make)(
            node,
            Passed { sums, checked: &checked, setting, slice, operands: steps[0].operands },
        )?;
        if !checked.is_intact() {
            return Err(Failure::Damaged);
        }
        finish(Summary::Something, node.keep_verbatim(answers.into_tile())?)
    }
}

/// An unchecked likelihood by such a method, on which a fit finds its start.
pub struct Rough {
    /// With any Jacobian.
    pub loglik: f64,
    /// `v' inv(Sigma) v`.
    pub quadratic: f64,
    /// It has no bound.
    pub gradient: Gradient,
}

impl Rough {
    /// As if each row stood for so many. Nothing unless all is finite.
    pub fn times(mut self, weight: f64) -> Option<Self> {
        let Gradient { of_logdet, of_quadratic, information, .. } = &mut self.gradient;
        let entries = information.iter_mut().chain([of_logdet, of_quadratic]).flatten();
        entries.chain([&mut self.loglik, &mut self.quadratic]).for_each(|entry| *entry *= weight);
        (self.loglik.is_finite() && self.gradient.is_finite()).then_some(self)
    }
}
