//! How the error that an evaluation may have is shared out.

use check::TOLERANCE;

use crate::grid::Grid;

/// The probes of the gaps' part of a checked gradient's traces.
pub const TRACE_PROBES: usize = 32;
/// The pilot is taken to overstate the log-likelihood of a row by this much, and that to be at least the second number.
const PILOT_ERROR: [f64; 2] = [0.03, 0.03];
/// With a larger square, a defect's norm could not be bounded below 1/2.
const MOST_DEFECT: f64 = 2.5;

/// The probes of the information, for a panel of so many `rows`.
pub fn information_probes(rows: usize) -> usize {
    (3_000_000 / rows).clamp(12, 64)
}

#[derive(Clone, Copy)]
pub enum Effort {
    /// It aims at the tolerance times this.
    Checked { budget: f64 },
    /// With this [defect](Aims::defect), and so many probes of the traces.
    Rough { defect: f64, probes: usize },
}

pub struct Aims {
    pub is_checked: bool,
    /// Whether an earlier attempt has missed.
    pub is_a_retry: bool,
    /// The error in twice the log-likelihood.
    pub allowed: f64,
    /// What the windows may leave of the square of a defect.
    pub defect: f64,
    /// The tolerances of the two factors' knots.
    pub complete_knots: f64,
    pub gaps_knots: f64,
    /// The norms of the far field's errors in modes: in the matrix, and in a derivative.
    pub far_field: f64,
    pub derivatives: f64,
    /// What the solutions may leave out of a quadratic form of the usual size.
    pub residual: f64,
    /// A power of two.
    pub trace_probes: usize,
    pub information_probes: usize,
}

impl Aims {
    /// If the log-likelihood of a row is about what the `pilot` says.
    pub fn checked(budget: f64, pilot: f64, grid: &Grid) -> Self {
        let size = (pilot.abs() - PILOT_ERROR[0]).clamp(PILOT_ERROR[1], 10.0);
        // It is rounded, so that nodes with unlike kernels agree on it.
        let allowed = libm::log2(2.0 * TOLERANCE * size * grid.rows() as f64);
        let allowed = budget * libm::exp2((4.0 * allowed).round() / 4.0);
        // The bound grows with a defect's square over the root of its rank, and faster once the terms of third order count.
        let total = allowed * (grid.cells() as f64 / 100.0).sqrt();
        let defect = (total / (1.0 + 6.0 * total).sqrt()).min(MOST_DEFECT);
        Self {
            is_checked: true,
            is_a_retry: budget < 1.0,
            allowed,
            gaps_knots: 0.06 * allowed / grid.gaps().max(grid.rows().div_ceil(100)) as f64,
            far_field: 1e-3 * allowed.min(0.05),
            derivatives: 0.03,
            residual: 1e-3 * allowed.min(0.01),
            information_probes: information_probes(grid.rows()),
            ..Self::rough(defect, TRACE_PROBES, grid)
        }
    }

    /// Its one probe of the information is the solution for the values.
    pub fn rough(defect: f64, trace_probes: usize, grid: &Grid) -> Self {
        let knots = 0.2 * (defect / grid.cells() as f64).sqrt();
        Self {
            is_checked: false,
            is_a_retry: false,
            allowed: defect,
            defect,
            complete_knots: knots,
            gaps_knots: knots / 10.0,
            far_field: 0.1,
            derivatives: 1.0,
            residual: 0.1 * defect,
            trace_probes,
            information_probes: 1,
        }
    }
}
