//! The gradient of the log-likelihood, and Fisher's information (Lemma 59).
//!
//! The trace against a derivative is that of the complete panel, which the regressions give, less a part for the gaps, which
//! is left to probes. That part is only a few gaps' worth, so they need not be many.

use check::{Checked, Setting, form};
use covariance::{Role, SmallFactor};
use graph::Failure;
use itertools::Itertools;
use queries::{Gradient, ShiftSums};
use tile::rows::{Rows, add};
use twox_hash::XxHash3_64;

use crate::aims::TRACE_PROBES;
use crate::exchange::Parcel;
use crate::ground::Ground;
use crate::modes::InSpace;
use crate::vectors::add_mixed;

/// The bound takes this many times the scatter of the traces' probes. Student's `t` for 32 probes exceeds it with a chance of 1e-9.
const SCATTER_MARGIN: f64 = 8.7;

impl Ground {
    /// Gives `take` the product of each derivative in turn with a batch. Its batches have at most so many `columns`.
    pub fn differentiate(&self, x: &Rows, columns: usize, mut take: impl FnMut(Rows)) -> Result<(), Failure> {
        let mut products = vec![(InSpace::Identity, x.clone())];
        for parts in &*self.derivatives {
            let mut image = Rows::zeros(x.count(), x.width());
            for &(in_space, ref in_modes) in parts {
                let known = products.iter().position(|it| it.0 == in_space).unwrap_or(products.len());
                if known == products.len() {
                    products.push((in_space, self.product(in_space, columns).times(x)?.0));
                }
                add_mixed(&mut image, &products[known].1, in_modes);
            }
            products.retain(|it| !matches!(it.0, InSpace::Derivative(_)));
            take(image);
        }
        Ok(())
    }

    /// The probes of the traces, for so many of a region's `columns`. Those of each run of neighbouring columns are exactly
    /// orthogonal, as the rows of a Hadamard matrix are, so the largest entries off the diagonal add no error. They are the
    /// same at every point, so a fit's draft and its evaluations share their scatter, and agree on the maximum.
    pub fn trace_probes(&self, region: usize, columns: usize) -> Rows {
        let hash =
            |nth: u64| XxHash3_64::oneshot_with_seed(region as u64, &nth.to_le_bytes()).cast_signed() as f64;
        let (mut draws, count) = ((0..).map(hash), self.aims.trace_probes);
        let mut probes = Rows::zeros(columns, count);
        for run in probes.entries_mut().chunks_mut(count * count) {
            let drawn = (0..count).zip(&mut draws);
            let shuffled = drawn.sorted_by(|a, b| a.1.abs().total_cmp(&b.1.abs()));
            for (entries, (row, sign)) in run.chunks_mut(count).zip(shuffled) {
                for (probe, entry) in entries.iter_mut().enumerate() {
                    *entry = if (row & probe).count_ones().is_multiple_of(2) {
                        sign.signum()
                    } else {
                        -sign.signum()
                    };
                }
            }
        }
        probes
    }
}

/// The numbers that a gradient is made from. Each task sends them all, with zeros for what it has no part in.
pub struct Parts {
    /// Of the complete panel, with a column for each derivative.
    pub traces: Rows,
    /// A row for each probe: its form with each derivative.
    pub of_gaps: Rows,
    /// A row for each derivative: its forms with the solutions for the data.
    pub forms: Rows,
    /// A row for each probe: twice its estimate of the information.
    pub information: Rows,
}

impl Parts {
    pub fn zeros(ground: &Ground) -> Self {
        let (count, data) = (ground.derivatives.len(), ground.setup.data_vectors());
        Self {
            traces: Rows::zeros(1, count),
            of_gaps: Rows::zeros(ground.aims.trace_probes, count),
            forms: Rows::zeros(count, data * data),
            information: Rows::zeros(ground.aims.information_probes, count * count),
        }
    }

    pub fn parcel(&self) -> Parcel {
        [&self.traces, &self.of_gaps, &self.forms, &self.information].map(Rows::entries).concat()
    }

    pub fn add(&mut self, mut parcel: &[f64]) {
        for sums in [&mut self.traces, &mut self.of_gaps, &mut self.forms, &mut self.information] {
            add(sums.entries_mut(), 1.0, parcel);
            parcel = parcel.get(sums.entries().len()..).unwrap_or_default();
        }
    }

    /// Adds the products among each probe's whitened images, which are side by side.
    pub fn add_information(&mut self, weight: f64, whitened: &Rows) {
        let (count, probes) = (self.traces.width(), self.information.count());
        for (nth, images) in whitened.entries().chunks(count).enumerate() {
            let sums = self.information[nth % probes].chunks_mut(count);
            sums.zip(images).for_each(|(sums, image)| add(sums, weight * image, images));
        }
    }

    pub fn gradient(&self, ground: &Ground, checked: &Checked, setting: &Setting) -> Gradient {
        let (setup, model, count) = (&*ground.setup, ground.model(), self.traces.width());
        let removed = if setting.restricted { &checked.basis[..] } else { &[] };
        let along = |nth: usize, it: &check::Direction| form(&self.forms[nth], &it.weights, &it.weights);
        let mean = |all: &Rows, column: usize| {
            (0..all.count()).map(|it| all[it][column]).sum::<f64>() / all.count() as f64
        };
        let trace = |nth: usize| {
            self.traces[0][nth]
                - mean(&self.of_gaps, nth)
                - removed.iter().map(|it| along(nth, it)).sum::<f64>()
        };
        let square = |entry: &dyn Fn(usize) -> f64| {
            (0..count).map(|r| (0..count).map(|c| entry(r * count + c) / 2.0).collect_vec()).collect_vec()
        };
        let each = (0..self.information.count())
            .map(|probe| square(&|it| self.information[probe][it]))
            .collect_vec();
        let is_shift = |nth: usize| model.role(setup.gradient[nth]) == Role::Shift;
        let mut gradient = Gradient {
            parameters: setup.gradient.clone(),
            of_logdet: (0..count).map(trace).collect(),
            of_quadratic: (0..count).map(|nth| -along(nth, &checked.residual)).collect(),
            information: square(&|it| mean(&self.information, it)),
            scatter: queries::jackknife(&each, |nth| !is_shift(nth), |mean| mean),
            roundings: vec![checked.rounding_error; count],
            error_bound: None,
        };
        let forms = (0..count).map(|nth| self.forms[nth].to_vec()).collect_vec();
        if let Some(sums) = ShiftSums::of(setup, checked, &forms, (setting.sites, removed.len())) {
            let Gradient { of_logdet, of_quadratic, information, .. } = &mut gradient;
            ShiftSums { effects: Vec::new(), ..sums }.complete(of_logdet, of_quadratic, information);
        }
        if ground.aims.is_checked {
            gradient.error_bound = self.bound(ground, checked, &gradient).filter(|bound| bound.is_finite());
        }
        gradient.divided(|index| match model.role(index) {
            Role::Variance | Role::Nugget | Role::Effect => setup.unit().powi(2),
            _ => model.unit(index),
        })
    }

    /// In standard errors.
    fn bound(&self, Ground { grid, .. }: &Ground, checked: &Checked, gradient: &Gradient) -> Option<f64> {
        let (count, cells) = (self.traces.width(), (grid.stations() * grid.times()) as f64);
        let factor = SmallFactor::new(count, count, |r, c| gradient.information[r][c])?;
        let apart = |(a, b): (usize, usize)| {
            let steps = factor
                .forward(self.of_gaps[a].iter().zip(&self.of_gaps[b]).map(|(a, b)| (a - b) / 2.0).collect());
            tile::dot(&steps, &steps)
        };
        let squares: f64 = (0..TRACE_PROBES).tuple_combinations().map(apart).sum();
        let scatter = (squares / (TRACE_PROBES - 1) as f64).sqrt() / TRACE_PROBES as f64;
        let missing = grid.gaps() as f64 / cells;
        let of_factors =
            checked.factors_inverse_error() * (1.0 + 2.0 * missing.sqrt()) / (2.0 - 2.0 * missing).sqrt();
        let misfit = (checked.residual.quadratic.hi / cells).max(1.0);
        let solution: f64 =
            checked.basis.iter().chain([&checked.residual]).map(|it| checked.solution_error(it)).sum();
        Some(of_factors + SCATTER_MARGIN * (scatter + solution * (2.0 * misfit).sqrt()))
    }
}
