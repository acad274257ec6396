//! Measures what the rounding of entries does to `x' Sigma x`, on a random sample of them (Lemma 24).
//!
//! The far field samples its own blocks as it multiplies by them. The product by every entry has these two classes,
//! which run beside it:
//!
//! | class         | a step for each | reads            | announces                             |
//! |---------------|-----------------|------------------|---------------------------------------|
//! | `Solved`      |                 | its `Probes`     | the residual's solution `x` on a span |
//! | `EntrySample` | span            | its `Solved`     | the sample's sums                     |

use std::sync::Arc;

use check::Sums;
use covariance::{Sample, Sampling, Urn};
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs, whole};
use graph::{Class, Failure, Seal, Stage, Summary, Tile};
use problem::setup::Setup;
use ptg::{Form, Home};
use tile::{PANEL, Precision, Twofold};

use super::{Entries, Spans, numbers};

/// A sample of `k` entries has a bound of about the worst case over the root of `k`. This many times as many are drawn
/// as would then be needed.
const OVERSAMPLING: f64 = 16.0;
/// The fewest and the most entries that are drawn, if any are.
const DRAWS: [f64; 2] = [1e4, 4e6];
/// So many take 2 MB.
const DRAWS_AT_ONCE: f64 = 65_536.0;
/// Nothing is drawn if the worst case is below this share of the error that the sample aims at.
const NEGLIGIBLE: f64 = 0.25;
/// A draw takes about as long as this many entries of the [precise forms](method::remeasure::Forms).
const COST_OF_A_DRAW: f64 = 32.0;

/// How many entries to draw, to bring the `worst` case of their rounding below `aim`. The choice only steers the work.
pub(super) fn draws(worst: f64, aim: f64) -> Option<f64> {
    (worst > NEGLIGIBLE * aim).then(|| (OVERSAMPLING * (worst / aim).powi(2)).clamp(DRAWS[0], DRAWS[1]))
}

/// Combines the data's vectors in `X`, so that the sample is sent 8 bytes a site. It announces the combination, and then `x`.
pub(super) struct Solved {
    pub spans: Spans,
    /// The tile that has the combination, unless the mean is zero.
    pub mean: Option<Tile>,
    /// How many vectors the data has.
    pub vectors: usize,
}

impl TaskClass<1> for Solved {
    type Task = (Arc<[f64]>, Seal);
    type State = ();

    const CLASS: Class = Class::Solved;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.spans.count()).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Packages.rank(1, span, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs(self.mean.into_iter().chain([Class::Probes.at(at)]))
    }

    fn plan(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let combination = self
            .mean
            .map_or([1.0].into(), |_| super::mean_fit::announced(numbers(inputs[0]), self.vectors).0.into());
        Plan::RunOn((combination, Seal::of_last(inputs)), whole([Class::Probes.at(at)]))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, _: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let ((combination, seal), all) = (steps[0].task, steps[0].operand(0));
        let x = |site| {
            combination.iter().enumerate().map(|(vector, weight)| weight * all.get(vector, site)).sum()
        };
        let announced = combination.iter().copied().chain((0..all.cols()).map(x)).collect();
        seal.check(all)?;
        announce(Summary::Numbers(announced))
    }
}

/// Gathers `x`, and then draws from the rows of each span as from one block.
pub(super) struct EntrySample {
    pub spans: Spans,
    pub setup: Arc<Setup>,
    pub entries: Entries,
    /// What the rounding of entries should be shown to stay below.
    pub aim: f64,
}

impl EntrySample {
    /// Nothing if no sample is needed, if the precise forms would take less time, or if the family has no precise entries.
    fn measure(&self, combination: &[f64], x: &[f64]) -> Option<(Sampling, Sample)> {
        let Entries { order, covariance } = &self.entries;
        let (sites, x) = (&order.sites, &x[..order.rows.len()]);
        let (columns, error): (Urn, _) = (x.iter().copied().collect(), covariance.entry_error(sites));
        let (worst, all_entries) = (error * columns.total().powi(2), (x.len() as f64).powi(2));
        let count = draws(worst, self.aim).filter(|count| COST_OF_A_DRAW * count <= all_entries)?;
        let sampler = self.setup.sampler(worst / count, combination)?;
        let mut sample = Sample::default();
        // A span that is due many draws is taken as several equal blocks, which add up to it.
        let blocks = x.chunks(self.spans.size).enumerate().flat_map(|(span, rows)| {
            let due = count * rows.iter().map(|x| x.abs()).sum::<f64>() / columns.total();
            let copies = (due / DRAWS_AT_ONCE) as usize + 1;
            (0..copies).map(move |_| (span, rows.iter().map(|x| x / copies as f64).collect::<Urn>()))
        });
        for (stream, (span, rows)) in (0..).zip(blocks) {
            let mut draws = sampler.draw(stream, [&rows, &columns], error);
            for draw in &mut draws.entries {
                draw.at[0] += span * self.spans.size;
                let ([row, column], mut panel) = (draw.at, [[0.0; PANEL]]);
                covariance.panels(sites, row..row + 1, column..column + 1)(0, &mut panel);
                draw.generated = panel[0][0];
            }
            let noise = |[row, column]: [usize; 2]| match row == column {
                true => covariance.precise_noise(sites, row),
                false => Twofold::ZERO,
            };
            sample.add(&sampler.measure(&draws, |at| at.map(|site| sites.placed(site)), noise));
        }
        Some((sampler.sampling, sample))
    }
}

impl TaskClass<0> for EntrySample {
    type Task = Arc<[f64]>;
    /// The combination, and `x` on the spans so far.
    type State = [Vec<f64>; 2];

    const CLASS: Class = Class::EntrySample;

    fn home(&self, []: [usize; 0]) -> Home {
        Home { node: self.spans.nodes - 1, strand: 0 }
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Packages.rank(2, 0, 0)
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.spans.count()
    }

    fn inputs(&self, []: [usize; 0], span: usize) -> Inputs {
        inputs([Class::Solved.at([span])])
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(numbers(inputs[0]).clone(), Reads::new())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(
        &self,
        _: &Node,
        []: [usize; 0],
        [combination, x]: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        for step in steps {
            let (its, more) = step.task.split_at(self.setup.data_vectors());
            if step.index == 0 {
                *combination = its.to_vec();
            }
            // After an overflow the weights are not numbers, which is no damage.
            let is_same = its.iter().zip(&*combination).all(|(a, b)| a.to_bits() == b.to_bits());
            if x.len() != self.spans.range(step.index).start || !is_same {
                return Err(Failure::Damaged);
            }
            x.extend_from_slice(more);
        }
        if x.len() < self.spans.sites {
            return Ok(None);
        }
        announce(Summary::of_sums(Sums { sample: self.measure(combination, x), ..Sums::default() }))
    }
}
