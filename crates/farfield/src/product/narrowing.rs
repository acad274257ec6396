//! Vectors and moments in fewer bits, for an operator that is rough.
//!
//! Each is rounded to a multiple of a *step*, which grows with a moment's degree. That is done as it is read or made, whether or not
//! it is sent, so no bit of a product depends on the gang. The rounding is not symmetric, and the check measures it with the rest
//! (Lemma 5).
//!
//! An export then has whole numbers, and loses nothing. On `[-1, 1]` the power `k` is within `2^(1-k)` of a polynomial of lower degree. So
//! the earlier moments predict each later one, and only the difference is sent.

use geometry::Sites;
use itertools::izip;
use tile::Doubles;

use super::basis::{Basis, CHEBYSHEV};
use super::bits::{Packer, Unpacker};
use super::expansion::{Space, View};
use super::package::Runs;
use super::staircase::Staircase;
use super::tails::{Tail, Units};
use crate::MAX_ORDER;
use crate::tree::Cluster;

/// The step of a vector at a site is this many bits below the tolerance times its usual size. The rounding then moves a product by
/// about 4e-5 tolerances, where interpolation moves it by 1e-2. `journal/decisions/far-field-bytes.md` has the measurements.
const SPARE_BITS: i32 = 20;
/// The check's charge for that grows with the root of the sites, so beyond this many there are more spare bits.
const MANY_SITES: usize = 50_000;
/// A number of the usual size takes this many bits more than its ratio to the step.
const HEAD_BITS: i32 = 3;
/// Near a pole a small frame spans many longitudes, and the coefficients of their powers then grow with the degree. So its moments keep every
/// bit if it reaches more degrees of longitude from its middle than this (`journal/bugs/grids-near-a-pole.md`).
const WIDEST_HALF: f64 = 30.0;
/// A coupling's single entries may be rounded by this many of the spare bits' units, as a share of its tolerance. The sums with them
/// then round about as much as the steps do (`journal/decisions/couplings.md`).
const SINGLE_UNITS: f64 = 8_192.0;
/// A moment of degree zero may be summed in single if the step has this many bits. Each further two bits take one more degree.
const SINGLE_BITS: i32 = 21;
/// If the degrees in double must reach further than this, too few are left to gain by single.
const LARGEST_HEAD: usize = 16;
/// Adding this rounds a number to a whole one, which then stands in the last bits.
const WHOLE: f64 = (3_u64 << 51) as f64;
/// The vectors come in multiples of this.
pub(super) const LANES: usize = 8;

/// How many times the step of a moment is doubled, by its total degree. A coupling's entries fall faster than the coefficients of powers.
fn saved(degree: usize, is_coupled: bool) -> i32 {
    let slope = if is_coupled { 0.7 } else { 0.3 };
    (slope * degree as f64 + 3.0 * libm::log2(1.0 + degree as f64)).min(40.0) as i32
}

/// The steps of one operator. By default it has none, and keeps every bit.
#[derive(Default)]
pub(super) struct Narrowing {
    /// For each vector, its step at a site. They are powers of two.
    steps: Vec<f64>,
    inverses: Vec<f64>,
    /// What is [`saved`] at each degree.
    saved: Vec<i32>,
    pub units: Units,
    /// The share of a coupling's tolerance that rounding to single may take.
    pub in_singles: f64,
    /// Beyond these degrees, moments and values are summed in single.
    head: Option<Staircase>,
    /// About how many bits a vector takes at a site.
    bits: i32,
    /// Not if they have noise of their own. That may be of any size, and would magnify the rounding.
    pub rounds_sites: bool,
}

impl Narrowing {
    /// For vectors on these `sites`, each with its root mean square.
    pub fn new(
        (tolerance, is_coupled): (f64, bool),
        sites: &Sites,
        sizes: impl Iterator<Item = f64>,
    ) -> Self {
        let exponent = |number: f64| libm::ilogb(number).clamp(-450, 450);
        let spare = SPARE_BITS + (1 + sites.len() / MANY_SITES).ilog2() as i32 / 2;
        let below = spare - exponent(tolerance);
        let steps = Vec::from_iter(sizes.map(|size| libm::scalbn(1.0, exponent(size) - below)));
        let order = ((below - SINGLE_BITS) / 2).max(1) as usize;
        Self {
            units: Units::new(steps.iter().map(|&step| libm::scalbn(step, below)).collect()),
            head: (is_coupled && order <= LARGEST_HEAD).then(|| Staircase::oval([order, order, 1])),
            in_singles: libm::scalbn(SINGLE_UNITS, -spare),
            inverses: steps.iter().map(|step| 1.0 / step).collect(),
            steps,
            saved: (0..3 * MAX_ORDER).map(|degree| saved(degree, is_coupled)).collect(),
            bits: below + HEAD_BITS,
            rounds_sites: !sites.has_own_noise(),
        }
    }

    /// Whether the moments of a cluster are rounded, and so are packed in an export.
    pub fn rounds_moments(&self, cluster: &Cluster) -> bool {
        !self.steps.is_empty() && cluster.frame.half_of_longitudes() <= WIDEST_HALF
    }

    /// About how many bits one vector takes on a cluster: at its sites, or as some moments.
    pub fn guess_bits(&self, cluster: &Cluster, degrees: Option<Staircase>) -> usize {
        let degree = degrees.map_or(0, |it| it.orders().iter().sum::<usize>() / 3);
        let is_rounded = if degrees.is_some() { self.rounds_moments(cluster) } else { self.rounds_sites };
        let bits = if is_rounded { self.bits - self.saved[degree] - degree as i32 / 2 } else { 64 };
        degrees.map_or(cluster.sites.len(), Staircase::len) * bits.clamp(8, 64) as usize
    }

    /// Rounds the vectors at some sites.
    pub fn round_sites(&self, rows: &mut [f64]) {
        if self.rounds_sites {
            self.round(rows, std::iter::repeat(1.0));
        }
    }

    /// Rounds the moments of a cluster.
    pub fn round_moments(&self, (degrees, cluster): (Staircase, &Cluster), numbers: &mut [f64]) {
        if self.rounds_moments(cluster) {
            let all = degrees.lines().flat_map(|([j, k], length)| j + k..j + k + length);
            self.round(numbers, all.map(|degree| self.coarseness(degree, cluster)));
        }
    }

    #[inline(always)]
    fn round(&self, numbers: &mut [f64], factors: impl Iterator<Item = f64>) {
        tile::vectorized(
            #[inline(always)]
            || {
                for (row, factor) in numbers.chunks_mut(self.steps.len()).zip(factors) {
                    let less = 1.0 / factor;
                    for (number, step, inverse) in izip!(row, &self.steps, &self.inverses) {
                        *number = (*number * (inverse * less) + WHOLE - WHOLE) * (step * factor);
                    }
                }
            },
        );
    }

    /// Packs rounded vectors at some sites.
    pub fn pack_sites(&self, rows: Doubles) -> Doubles {
        if !self.rounds_sites {
            return rows;
        }
        let (mut packer, nothing) = (Packer::new(self.steps.len()), vec![0.0; self.steps.len()]);
        tile::vectorized(
            #[inline(always)]
            || {
                for row in rows.chunks(nothing.len()) {
                    self.write(&mut packer, [row, &nothing], 1.0);
                }
            },
        );
        packer.finish()
    }

    /// The rows of the `wanted` sites, of `all` that were packed.
    pub fn unpack_sites(&self, packed: &[f64], [all, wanted]: [&Runs; 2]) -> Doubles {
        let (width, nothing) = (self.steps.len(), vec![0.0; self.steps.len()]);
        let (mut unpacker, mut rows) =
            (Unpacker::new(packed, [all.len(), width]), Doubles::zeros(wanted.len() * width));
        tile::vectorized(
            #[inline(always)]
            || {
                for (row, place) in rows.chunks_mut(width).zip(wanted.iter().flat_map(|run| all.place(run))) {
                    unpacker.skip_to(place);
                    self.read(&mut unpacker, (row, &nothing), 1.0);
                }
            },
        );
        rows
    }

    /// Packs the rounded moments of a cluster.
    pub fn pack_moments(
        &self,
        (degrees, cluster): (Staircase, &Cluster),
        numbers: Doubles,
        space: Space,
    ) -> Doubles {
        if !self.rounds_moments(cluster) {
            return numbers;
        }
        let (mut packer, mut numbers) = (Packer::new(space.width), numbers);
        predict(
            (degrees, &mut numbers),
            space,
            #[inline(always)]
            |row, predicted, degree| {
                self.write(&mut packer, [row, predicted], self.coarseness(degree, cluster))
            },
        );
        packer.finish()
    }

    /// The other way round.
    pub fn unpack_moments(
        &self,
        ((degrees, packed), cluster): (View, &Cluster),
        numbers: &mut [f64],
        space: Space,
    ) {
        let mut unpacker = Unpacker::new(packed, [degrees.len(), space.width]);
        predict(
            (degrees, numbers),
            space,
            #[inline(always)]
            |row, predicted, degree| {
                self.read(&mut unpacker, (row, predicted), self.coarseness(degree, cluster))
            },
        );
    }

    /// The step of a moment, over that at a site. The check sees the errors of a large cluster mostly at its edges.
    #[inline(always)]
    fn coarseness(&self, degree: usize, cluster: &Cluster) -> f64 {
        (1_i64 << (self.saved[degree] + cluster.sites.len().ilog2().min(20) as i32 / 4)) as f64
    }

    /// What is single of an expansion with these degrees, between it and the sites of a cluster.
    pub fn tail(&self, degrees: Staircase, cluster: &Cluster) -> Option<Tail<'_>> {
        Some(Tail::new(degrees, (self.head.filter(|_| self.rounds_moments(cluster))?, &self.units)))
    }

    /// One row, whose steps are this `factor` times those at a site.
    #[inline(always)]
    fn write(&self, packer: &mut Packer, [row, predicted]: [&[f64]; 2], factor: f64) {
        let less = 1.0 / factor;
        for (excess, number, predicted, inverse) in izip!(&mut packer.row, row, predicted, &self.inverses) {
            let whole = |it: f64| (it * (inverse * less) + WHOLE).to_bits();
            *excess = whole(*number).wrapping_sub(whole(*predicted));
        }
        packer.push();
    }

    #[inline(always)]
    fn read(&self, unpacker: &mut Unpacker, (row, predicted): (&mut [f64], &[f64]), factor: f64) {
        let less = 1.0 / factor;
        for (number, excess, predicted, step, inverse) in
            izip!(row, unpacker.row(), predicted, &self.steps, &self.inverses)
        {
            let whole = (predicted * (inverse * less) + WHOLE).to_bits().wrapping_add(*excess);
            *number = (f64::from_bits(whole) - WHOLE) * (step * factor);
        }
    }
}

/// Visits each row of some moments in turn, with its prediction and its total degree. The visit may write the row. No product is
/// fused, so every CPU predicts alike. Against Chebyshev polynomials nothing is predicted.
#[inline(always)]
fn predict(
    (degrees, numbers): (Staircase, &mut [f64]),
    space: Space,
    mut visit: impl FnMut(&mut [f64], &[f64], usize),
) {
    let (Space { width, bases }, starts, [_, lines, planes]) = (space, degrees.starts(), degrees.orders());
    if !bases.contains(&Basis::Powers) {
        let (nothing, mut rows) = (vec![0.0; width], numbers.chunks_exact_mut(width));
        return tile::vectorized(
            #[inline(always)]
            || {
                for ([j, k], length) in degrees.lines() {
                    for (degree, row) in (j + k..j + k + length).zip(&mut rows) {
                        visit(row, &nothing, degree);
                    }
                }
            },
        );
    }
    // Moments against the monic Chebyshev polynomials along the first axis, and along the first two.
    let [mut once, mut twice] =
        [true, planes > 1].map(|is_read| Doubles::zeros(usize::from(is_read) * numbers.len()));
    let (mut predicted, mut terms) = (Doubles::zeros(3 * width), [[(0, 0.0); MAX_ORDER / 2]; 3]);
    tile::vectorized(
        #[inline(always)]
        || {
            for ([j, k], length) in degrees.lines() {
                for i in 0..length {
                    let at = |[i, j, k]: [usize; 3]| (starts[k * lines + j] as usize + i) * width;
                    let mut counts = [0; 3];
                    for axis in (0..3).filter(|&axis| bases[axis] == Basis::Powers) {
                        let (mut index, degree) = ([i, j, k], [i, j, k][axis]);
                        let (row, scale) = (&CHEBYSHEV[degree], -1.0 / CHEBYSHEV[degree][degree]);
                        counts[axis] = degree / 2;
                        for term in &mut terms[axis][..degree / 2] {
                            index[axis] -= 2;
                            *term = (at(index), scale * row[index[axis]]);
                        }
                    }
                    for column in (0..width).step_by(LANES) {
                        let mut sums = [0.0; LANES];
                        for (axis, from) in [&*numbers, &*once, &*twice].into_iter().enumerate() {
                            for &(place, weight) in &terms[axis][..counts[axis]] {
                                let earlier = &from[place + column..][..LANES];
                                (0..LANES).for_each(|lane| sums[lane] += weight * earlier[lane]);
                            }
                            predicted[axis * width + column..][..LANES].copy_from_slice(&sums);
                        }
                    }
                    let own = at([i, j, k])..at([i + 1, j, k]);
                    visit(&mut numbers[own.clone()], &predicted[2 * width..], i + j + k);
                    for (reduced, predicted) in
                        [&mut once, &mut twice].into_iter().zip(predicted.chunks(width))
                    {
                        let reduced = reduced.get_mut(own.clone()).unwrap_or_default();
                        for (reduced, number, predicted) in izip!(reduced, &numbers[own.clone()], predicted) {
                            *reduced = number - predicted;
                        }
                    }
                }
            }
        },
    );
}
