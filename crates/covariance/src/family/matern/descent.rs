//! The Matérn correlation in double-double, from Bessel's equation alone.
//!
//! Let `p_k = (-t)^k f^(k)(t) / k!`. All are positive, and `f(t (1 - y))` is the sum of `p_k y^k`. The equation gives
//! each from the two before. So `p_1 / p_0` can be carried from far away down to any `t`, halving `t` at each step, and
//! on the way down a wrong start is forgotten (Miller's method). The Wronskian with the equation's other solution then
//! gives `p_0` itself. No transcendental function is needed.

use std::array::from_fn;
use std::cell::RefCell;
use std::collections::VecDeque;

use tile::{Intact, Sealed, Twofold, vectorized};

/// A descent starts at this `t` or more, and at least two steps up. What is left of its guess is then below 1e-34.
const FAR: f64 = 8192.0;
/// A series ends at a term that is this small a share of its sum.
const LAST_TERM: f64 = 1e-33;

/// Two fields with their derivatives by the smoothness take six trails.
const KEPT_TRAILS: usize = 8;

/// The smoothness and the `t` that a descent began with, and the ratio after each step.
type Trail = Sealed<((f64, Twofold), Vec<Twofold>)>;

thread_local! {
    /// The latest first. The octaves of one model all lie on one way down, so each begins where another has ended.
    static TRAILS: RefCell<VecDeque<Trail>> = RefCell::default();
}

/// The correlation over one octave.
pub(super) struct Descent {
    smoothness: f64,
    start: Twofold,
    /// `p_k` at the top of the octave, as far as they matter at its bottom.
    terms: Vec<Twofold>,
}

impl Descent {
    /// To the octave from `t = start`.
    pub fn to(smoothness: f64, start: Twofold) -> Self {
        let (top, mut terms) = (start * 2.0, Vec::new());
        let ratio = ratio_at(smoothness, top);
        vectorized(
            #[inline(always)]
            || {
                expand_to_half(smoothness, top, ratio, &mut terms);
                let value = from_wronskian(smoothness, top, ratio);
                terms.iter_mut().for_each(|term| *term = *term * value);
                Self { smoothness, start, terms }
            },
        )
    }

    /// `f` and `-t f'` at `t = start * mantissa`, for each of some `mantissas`.
    pub fn at<const N: usize>(&self, mantissas: [f64; N]) -> [[Twofold; 2]; N] {
        let [values, falls] = vectorized(
            #[inline(always)]
            || sum_series(&self.terms, mantissas.map(|mantissa| 1.0 - mantissa / 2.0)),
        );
        from_fn(|nth| [values.get(nth), falls.get(nth)])
    }

    /// The Taylor series of `f(start (middle + x))` in `x`, for each of some `middles`.
    pub fn series<const TERMS: usize, const N: usize>(&self, middles: [f64; N]) -> [[Twofold; TERMS]; N] {
        let (first, mut series) = (self.at(middles), [[Twofold::ZERO; TERMS]; N]);
        vectorized(
            #[inline(always)]
            || {
                let [mut term, mut next] = [0, 1].map(|k| Lanes::<N>::from_fn(|nth| first[nth][k]));
                let mut scale = Lanes::<N>::from_fn(|_| 1.0.into());
                for k in 0..TERMS {
                    let mut coefficients = term;
                    for (nth, middle) in middles.into_iter().enumerate() {
                        let two = [term.get(nth), next.get(nth)];
                        coefficients.set(nth, two[0] * scale.get(nth));
                        term.set(nth, two[1]);
                        next.set(nth, next_term(self.smoothness, self.start * middle, k + 1, two));
                        scale.set(nth, scale.get(nth) / -middle);
                    }
                    series.iter_mut().enumerate().for_each(|(nth, own)| own[k] = coefficients.get(nth));
                }
            },
        );
        series
    }
}

/// Numbers that go through the same steps, laid out for vector instructions. Each step of a series waits for the one before,
/// so eight series take no longer than one.
#[derive(Clone, Copy)]
struct Lanes<const N: usize> {
    hi: [f64; N],
    lo: [f64; N],
}

impl<const N: usize> Lanes<N> {
    #[inline(always)]
    fn from_fn(number: impl Fn(usize) -> Twofold) -> Self {
        Self { hi: from_fn(|nth| number(nth).hi), lo: from_fn(|nth| number(nth).lo) }
    }

    #[inline(always)]
    fn get(&self, nth: usize) -> Twofold {
        Twofold { hi: self.hi[nth], lo: self.lo[nth] }
    }

    #[inline(always)]
    fn set(&mut self, nth: usize, number: Twofold) {
        (self.hi[nth], self.lo[nth]) = (number.hi, number.lo);
    }
}

/// `p_1 / p_0` at this `t`.
fn ratio_at(smoothness: f64, t: Twofold) -> Twofold {
    let (mut far, mut steps) = (t * 4.0, 2);
    while far.hi < FAR {
        (far, steps) = (far * 2.0, steps + 1);
    }
    let known = TRAILS.with_borrow_mut(|trails| {
        let place = trails.iter().position(|trail| trail.0 == (smoothness, far))?;
        trails.remove(place).filter(Intact::is_intact)
    });
    let mut trail = known.unwrap_or_else(|| ((smoothness, far), vec![far.sqrt() * 0.5]).into());
    if trail.1.len() <= steps {
        trail.change(|(_, ratios)| descend(smoothness, far, steps, ratios));
    }
    let ratio = trail.1[steps];
    TRAILS.with_borrow_mut(|trails| {
        trails.truncate(KEPT_TRAILS - 1);
        trails.push_front(trail);
    });
    ratio
}

/// Carries the `ratios` on, until they reach so many halvings of `t`.
fn descend(smoothness: f64, mut t: Twofold, steps: usize, ratios: &mut Vec<Twofold>) {
    vectorized(
        #[inline(always)]
        || {
            let mut terms = Vec::new();
            for step in 0..steps {
                if step + 1 == ratios.len() {
                    expand_to_half(smoothness, t, ratios[step], &mut terms);
                    let [value, fall] = sum_series(&terms, [0.5]);
                    ratios.push(fall.get(0) / value.get(0));
                }
                t = t * 0.5;
            }
        },
    )
}

/// `p_(k+1)` from `p_(k-1)` and `p_k`, by `4t f'' + 4(1 - nu) f' = f`.
#[inline(always)]
fn next_term(smoothness: f64, t: Twofold, k: usize, [before, last]: [Twofold; 2]) -> Twofold {
    let k = k as f64;
    let inverse = Twofold::from(1.0) / (k * (k + 1.0));
    before * (t * 0.25 * inverse) + last * (Twofold::sum_of(k, -smoothness) * k * inverse)
}

/// Writes `p_k / p_0` for as long as they matter at `t / 2`, given the `ratio` for `k = 1`.
#[inline(always)]
fn expand_to_half(smoothness: f64, t: Twofold, ratio: Twofold, terms: &mut Vec<Twofold>) {
    terms.clear();
    terms.extend([1.0.into(), ratio]);
    let (mut power, mut latest, mut sum) = (1.0, ratio.hi, ratio.hi);
    while latest.abs() > LAST_TERM * sum {
        let k = terms.len() - 1;
        terms.push(next_term(smoothness, t, k, [terms[k - 1], terms[k]]));
        power /= 2.0;
        latest = (k + 1) as f64 * power * terms[k + 1].hi;
        sum += latest;
    }
}

/// `p_0` and `p_1` at `t (1 - y)` for each of the `ys`, from the `terms` at `t`.
#[inline(always)]
fn sum_series<const N: usize>(terms: &[Twofold], ys: [f64; N]) -> [Lanes<N>; 2] {
    let [mut values, mut slopes] = [Lanes { hi: [0.0; N], lo: [0.0; N] }; 2];
    for &term in terms.iter().rev() {
        for (nth, &y) in ys.iter().enumerate() {
            slopes.set(nth, slopes.get(nth) * y + values.get(nth));
            values.set(nth, values.get(nth) * y + term);
        }
    }
    for (nth, y) in ys.into_iter().enumerate() {
        slopes.set(nth, slopes.get(nth) * (1.0 - y));
    }
    [values, slopes]
}

/// The other solution is `t^nu B(t)`, where `B` is a power series with positive terms. As `f(0) = 1`, their
/// Wronskian says that `f (nu B + t B' + ratio B) = nu`.
#[inline(always)]
fn from_wronskian(smoothness: f64, t: Twofold, ratio: Twofold) -> Twofold {
    let (mut k, mut term, mut sum) = (0.0, Twofold::from(1.0), Twofold::default());
    loop {
        let part = term * (Twofold::sum_of(smoothness, k) + ratio);
        sum += part;
        if k > 0.0 && part.hi <= LAST_TERM * sum.hi {
            return Twofold::from(smoothness) / sum;
        }
        k += 1.0;
        term = term * t / (Twofold::sum_of(smoothness, k) * (4.0 * k));
    }
}
