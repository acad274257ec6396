//! The moments of a cell of a surface. They cannot be moved to another centre, so each cell takes its own from its sites.

use std::ops::Range;
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};
use geometry::Sites;
use num_complex::Complex64;
use tile::{Lanes, PANEL, QUAD, Radial, RadialMoments};

use super::chart::{Centre, Surface};
use crate::{Cuboid, Multipole};

/// The sizes of the coordinates are measured up to the power below this.
pub(super) const DEGREES: usize = tile::taylor::DEGREES;
/// From this degree on, a term's norm over the variables may count for as little as half of that over the sites.
pub(super) const FIRST_MEASURED: usize = 4;
/// On the sphere a cell is expanded only if no coordinate is larger. That is 41 degrees from its centre.
pub(super) const MOST_RADIUS: f64 = 0.375;
/// So many terms of the [series](CORRECTIONS) reach that far.
const LONGEST_SERIES: usize = 32;

/// A term at a site is off by so many roundoffs of its size in the plane, and by the second for each degree (Lemma 38).
const SITE_ROUNDINGS: [u16; 2] = [10, 16];

/// By degree, the most by which [narrowing](About::narrow) moves a term's moments, as a share of the bound on their norm. The terms of
/// a series fall faster than this grows. It must grow by more than twice with each degree (Lemma 38).
pub(super) const NARROWING: [f64; DEGREES] = {
    let (mut shares, mut share, mut degree) = ([0.0; DEGREES], 64.0 * f64::EPSILON, 1);
    while degree < DEGREES {
        (shares[degree], share) = (share, 3.4 * share);
        degree += 1;
    }
    shares
};

const TERMS: usize = Radial::terms(Radial::MOST_ORDER);
/// What the [moments](Multipole::moments) of a cell take.
pub(crate) const ROWS: usize = size_of::<Moments>() / size_of::<Lanes>();

/// What those rows hold.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Moments {
    /// The first moments, where every multipole has them.
    totals: [f64; PANEL],
    pub centre: Centre,
    /// No coordinate is larger. All that follows is in this unit.
    pub radius: f64,
    /// 1 if the moments have been [narrowed](About::narrow), and otherwise 0.
    pub narrowed: f64,
    spare: [f64; 2],
    /// By degree, the largest norm of a term's moments over the term's size at `|z| = 1`, the root of the mass and the degree's
    /// factorial. Without that factorial they never rise.
    pub powers: [f64; DEGREES],
    pub of_quads: RadialMoments,
}

impl Moments {
    #[inline(always)]
    pub fn of(multipole: &Multipole) -> &Self {
        bytemuck::from_bytes(bytemuck::cast_slice(&multipole.moments))
    }
}

/// For each term `(m, k)`, its series on the sphere: the coefficients of `z^m x^(k + j)`, where `x = |z|^2 / (1 + |z|^2)`. All are positive.
static CORRECTIONS: LazyLock<Vec<[f64; LONGEST_SERIES]>> = LazyLock::new(|| {
    let mut lower = [[0.0; LONGEST_SERIES]; Radial::MOST_ORDER];
    let series = |&[m, k]: &[usize; 2]| {
        let mut before = 0.0;
        for (i, coefficient) in (k..).zip(&mut lower[m]) {
            *coefficient = match i {
                0 => 1.0 / (1..=m as u64).product::<u64>() as f64,
                _ => (*coefficient + (i * (i - 1)) as f64 * before) / (i * (i + m)) as f64,
            };
            before = *coefficient;
        }
        lower[m]
    };
    Radial::exponents().iter().map(series).collect()
});

/// The sites of one cell, about its centre.
pub struct About {
    surface: Surface,
    cuboid: Cuboid,
    first: usize,
    /// In units of the radius.
    coordinates: Vec<Complex64>,
    radius: f64,
    /// The terms of the corrections that matter within the radius.
    length: usize,
}

impl About {
    /// For these of the `sites`, which have this box.
    pub(crate) fn new(surface: Surface, cuboid: Cuboid, sites: &Sites, own: Range<usize>) -> Self {
        let (first, centre, mut coordinates) =
            (own.start, surface.centre(cuboid.centre), Vec::with_capacity(own.len()));
        tile::vectorized(
            #[inline(always)]
            || {
                for site in own {
                    coordinates.push(surface.coordinate(centre, sites.precise_point(site)));
                }
            },
        );
        // A site may be opposite the centre of a cell that is too large to be expanded.
        if surface == Surface::Sphere && !coordinates.iter().all(|z| z.norm_sqr() <= 1.0) {
            coordinates.fill(Complex64::ONE);
        }
        let widest = coordinates.iter().fold(f64::MIN_POSITIVE, |most, z| z.l1_norm().max(most));
        let radius =
            widest * coordinates.iter().fold(0.0, |most, z| (z / widest).norm_sqr().max(most)).sqrt();
        coordinates.iter_mut().filter(|_| radius > 0.0).for_each(|z| *z /= radius);
        let (mut length, mut term) = (0, 1.0);
        while length < LONGEST_SERIES && term > f64::EPSILON / 8.0 {
            let x = if surface == Surface::Sphere { radius * radius / (1.0 + radius * radius) } else { 0.0 };
            length += 1;
            term *= x * (Radial::MOST_ORDER / 2 + length - 2) as f64 / length as f64;
        }
        Self { surface, cuboid, first, coordinates, radius, length }
    }

    /// Of sixteen of its sites from `first` on, each by itself. The padding counts for nothing. They are to be
    /// [combined](Multipole::combined), and then [finished](Self::finish).
    pub fn of_sites(&self, first: usize) -> Multipole {
        let (mut powers, mut moments) =
            ([[[0.0; PANEL]; 2]; Radial::MOST_ORDER], Vec::with_capacity(2 * TERMS));
        for (lane, z) in self.coordinates.iter().skip(first - self.first).take(PANEL).enumerate() {
            (powers[0][0][lane], powers[1][0][lane], powers[1][1][lane]) = (1.0, z.re, z.im);
        }
        let (curvature, corrections) =
            (if self.surface == Surface::Sphere { self.radius * self.radius } else { 0.0 }, &*CORRECTIONS);
        tile::vectorized(
            #[inline(always)]
            || {
                let ([re, im], mut squares, mut x) =
                    (powers[1], [[1.0; PANEL]; Radial::MOST_ORDER / 2], [0.0; PANEL]);
                for m in 2..Radial::MOST_ORDER {
                    let [a, b] = powers[m - 1];
                    powers[m] =
                        [lanes(|r| a[r] * re[r] - b[r] * im[r]), lanes(|r| a[r] * im[r] + b[r] * re[r])];
                }
                for r in 0..PANEL {
                    let square = re[r] * re[r] + im[r] * im[r];
                    squares[1][r] = square / (1.0 + curvature * square);
                    x[r] = curvature * squares[1][r];
                }
                for k in 2..squares.len() {
                    squares[k] = lanes(|r| squares[k - 1][r] * squares[1][r]);
                }
                for (&[m, k], series) in Radial::exponents().iter().zip(corrections) {
                    let mut sum = [series[self.length - 1]; PANEL];
                    for coefficient in series[..self.length - 1].iter().rev() {
                        sum = lanes(|r| sum[r] * x[r] + coefficient);
                    }
                    let (radial, [re, im]) = (lanes(|r| sum[r] * squares[k][r]), &powers[m]);
                    moments.push(Lanes(lanes(|r| radial[r] * re[r])));
                    moments.push(Lanes(lanes(|r| radial[r] * im[r])));
                }
            },
        );
        Multipole { cuboid: self.cuboid, moments, remainders: [0.0; PANEL], roundings: SITE_ROUNDINGS }
    }

    /// Lays out the moments of the cell's own variables. Those are orthonormal once the `scale` of each site is divided
    /// out, and the squares of the scales add up to at most the `mass`.
    pub fn finish(&self, multipole: Multipole, scale: impl Fn(usize) -> f64, mass: f64) -> Multipole {
        let (mut rows, mut sums) = (vec![Lanes::default(); ROWS], [0.0f64; DEGREES]);
        for (site, z) in (self.first..).zip(&self.coordinates) {
            let mut power = scale(site) * scale(site);
            for sum in &mut sums {
                (*sum, power) = (*sum + power, power * z.norm_sqr().max(1e-6));
            }
        }
        let Moments { totals, centre, radius, powers, of_quads, .. } =
            bytemuck::from_bytes_mut(bytemuck::cast_slice_mut(&mut rows));
        (*totals, *centre, *radius) =
            (multipole.moments[0].0, self.surface.centre(self.cuboid.centre), self.radius);
        let mut factorials = [1.0; DEGREES];
        (1..DEGREES).for_each(|n| factorials[n] = factorials[n - 1] * n as f64);
        // The variables have only a part of each term's norm. That is measured for the terms that have moments.
        let (mut norms, [fixed, by_degree]) = (sums.map(f64::sqrt), multipole.roundings.map(f64::from));
        norms[FIRST_MEASURED..Radial::MOST_ORDER].iter_mut().for_each(|norm| *norm /= 2.0);
        for (&[m, k], [Lanes(re), Lanes(im)]) in
            Radial::exponents().iter().zip(multipole.moments.as_chunks().0)
        {
            let (degree, measured) = (m + 2 * k, (tile::dot(re, re) + tile::dot(im, im)).sqrt());
            let rounding = f64::EPSILON * (fixed + by_degree * degree as f64) * sums[degree].sqrt();
            norms[degree] = norms[degree].max(measured * factorials[k] * factorials[m + k] + rounding);
        }
        (1..DEGREES).rev().for_each(|degree| norms[degree - 1] = norms[degree - 1].max(norms[degree]));
        *powers = std::array::from_fn(|degree| norms[degree] / mass.sqrt() / factorials[degree]);
        for (row, Lanes(moments)) in multipole.moments.iter().enumerate() {
            for (variable, &moment) in moments.iter().enumerate() {
                of_quads[variable / QUAD][row / 2][2 * (variable % QUAD) + row % 2] = moment;
            }
        }
        Multipole { moments: rows, ..multipole }
    }

    /// Rounds each term's moments to multiples of a power of two, so that they can travel in under half the bytes. They must have
    /// been [finished](Self::finish) with this `mass`. An expansion from them is charged for it.
    pub fn narrow(multipole: &mut Multipole, mass: f64) {
        let Moments { narrowed, powers, of_quads, .. } =
            bytemuck::from_bytes_mut(bytemuck::cast_slice_mut(&mut multipole.moments));
        let mut factorials = [1.0; DEGREES];
        (1..DEGREES).for_each(|n| factorials[n] = factorials[n - 1] * n as f64);
        *narrowed = 1.0;
        tile::vectorized(
            #[inline(always)]
            || {
                for (term, &[m, k]) in Radial::exponents().iter().enumerate() {
                    let degree = m + 2 * k;
                    let norm = powers[degree] * mass.sqrt() * factorials[degree];
                    let allowed = NARROWING[degree] * norm / (factorials[k] * factorials[m + k]);
                    // Both parts of sixteen moments move by up to half a step.
                    let most = 2.0 * allowed / (2.0 * PANEL as f64).sqrt();
                    if !(1e-150..1e150).contains(&most) {
                        continue;
                    }
                    let step = libm::scalbn(1.0, libm::ilogb(most));
                    for part in of_quads.iter_mut().flat_map(|quad| &mut quad[term]) {
                        *part = (*part * step.recip()).round_ties_even() * step + 0.0;
                    }
                }
            },
        );
    }
}

/// A loop, as `array::from_fn` is not inlined into code with other features.
#[inline(always)]
fn lanes(entry: impl Fn(usize) -> f64) -> [f64; PANEL] {
    let mut lanes = [0.0; PANEL];
    for (r, lane) in lanes.iter_mut().enumerate() {
        *lane = entry(r);
    }
    lanes
}
