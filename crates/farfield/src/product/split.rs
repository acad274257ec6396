//! The Chebyshev polynomials of a table's variable `α s + β t`, in those of `s` and of `t` (Lemma 39).

use std::array::from_fn;

/// Degrees go in pairs, an even one and the next. There are at most this many.
pub(super) const PAIRS: usize = crate::MAX_ORDER / 2;
pub(super) const LANES: usize = 8;
pub(super) type Lanes = [f64; LANES];

/// For one pair of degrees of the variable and one of `s`, and for some pairs of `t`: the coefficients with the degrees `(0, 0)`, `(0, 1)`, `(1, 0)`
/// and `(1, 1)` beyond those. By parity, the outer two are the even polynomial's and the inner two the odd one's.
pub(super) type Fours = [Lanes; 4];

/// The last two polynomials, as Laurent series in two variables. It has a margin of zeros.
pub(super) struct Splitter(Box<tile::Aligned<[[Fours; PAIRS / LANES + 2]; PAIRS + 1]>>);

impl Default for Splitter {
    fn default() -> Self {
        Self(Box::new(tile::Aligned([Default::default(); PAIRS + 1])))
    }
}

impl Splitter {
    /// Goes through so many `pairs` of degrees of the variable. It `notes` each with every pair of `s` that it reaches, from the
    /// highest, and with the first of the pairs of `t` that the coefficients are for.
    #[inline(always)]
    pub fn split(
        &mut self,
        [alpha, beta]: [f64; 2],
        pairs: usize,
        mut note: impl FnMut(usize, [usize; 2], &Fours),
    ) {
        let last = &mut self.0.0;
        last[..=pairs].iter_mut().for_each(|row| row[..=pairs.div_ceil(LANES)].fill(Fours::default()));
        [last[0][0][0][0], last[0][0][1][0], last[0][0][2][0]] = [1.0, beta / 2.0, alpha / 2.0];
        // `T_(k+1) = 2 x T_k - T_(k-1)`, from a term's neighbours along `s` and along `t`.
        let step = {
            #[inline(always)]
            |[a, b]: [Lanes; 2], [c, d]: [Lanes; 2], before: Lanes| -> Lanes {
                from_fn(|lane| {
                    alpha.mul_add(a[lane] + b[lane], beta.mul_add(c[lane] + d[lane], -before[lane]))
                })
            }
        };
        for pair in 0..pairs {
            for a in (0..=pair).filter(|_| pair > 0) {
                for nth in 0..=(pair - a) / LANES {
                    let [even, of_t, of_s, both] = last[a][nth];
                    let above = last[a.saturating_sub(1)][nth][2];
                    last[a][nth][0] = step([above, of_s], [earlier(&last[a], nth, 1), of_t], even);
                    last[a][nth][3] =
                        step([of_t, last[a + 1][nth][1]], [of_s, later(&last[a], nth, 2)], both);
                    // Or the compiler would make vectors across the rows, which it would have to gather.
                    std::hint::black_box(());
                }
            }
            for a in (0..=pair).rev() {
                for nth in 0..=(pair - a) / LANES {
                    let [even, of_t, of_s, both] = last[a][nth];
                    if pair > 0 {
                        let above = last[a.saturating_sub(1)][nth][3];
                        last[a][nth][1] = step([above, both], [even, later(&last[a], nth, 0)], of_t);
                        last[a][nth][2] =
                            step([even, last[a + 1][nth][0]], [earlier(&last[a], nth, 3), both], of_s);
                    }
                    std::hint::black_box(());
                    // A degree above zero has two terms of the Laurent series.
                    let (s, t) = (
                        if a > 0 { 2.0 } else { 1.0 },
                        if nth > 0 { &[2.0; LANES] } else { &[1.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0] },
                    );
                    let [even, of_t, of_s, both] = &last[a][nth];
                    let fours = [
                        from_fn(|lane| even[lane] * (s * t[lane])),
                        from_fn(|lane| of_t[lane] * (s * 2.0)),
                        from_fn(|lane| of_s[lane] * (2.0 * t[lane])),
                        from_fn(|lane| both[lane] * 4.0),
                    ];
                    note(pair, [a, nth * LANES], std::hint::black_box(&fours));
                }
            }
        }
    }
}

/// One kind of coefficient, for the pairs of `t` before those of the `nth` fours. The series is even.
#[inline(always)]
fn earlier(row: &[Fours], nth: usize, kind: usize) -> Lanes {
    let first = if nth > 0 { row[nth - 1][kind][LANES - 1] } else { row[0][kind][0] };
    from_fn(|lane| if lane > 0 { row[nth][kind][lane - 1] } else { first })
}

/// The same for the pairs after them.
#[inline(always)]
fn later(row: &[Fours], nth: usize, kind: usize) -> Lanes {
    from_fn(|lane| row[nth + (lane + 1) / LANES][kind][(lane + 1) % LANES])
}

/// The sums of the sizes of the even polynomial's coefficients, and of the odd one's.
#[inline(always)]
pub(super) fn by_parity([a, b, c, d]: &Fours) -> [Lanes; 2] {
    [from_fn(|lane| a[lane].abs() + d[lane].abs()), from_fn(|lane| b[lane].abs() + c[lane].abs())]
}
