//! The entries of `H` among some gaps, from the inverse of one window's matrix.

use graph::Failure;
use itertools::Itertools;
use tile::rows::Rows;
use tile::{Aligned, BLANK, Cast, Dense, Original, PANEL};

use crate::entries::of_mode;
use crate::ground::Ground;

/// The places of a window's `variables`, with the stations of some `gaps` last; and how many others there are.
pub fn gaps_last(ground: &Ground, variables: &[u32], gaps: &[u32]) -> (Vec<usize>, usize) {
    let last = located(ground, variables, gaps).into_iter().map(|gap| gap[0]).dedup().collect_vec();
    let others = (0..variables.len()).filter(|place| last.binary_search(place).is_err());
    (others.chain(last.iter().copied()).collect(), variables.len() - last.len())
}

/// For each gap, the place of its station among some `variables`, and its time. They are in the same order.
pub fn located(ground: &Ground, variables: &[u32], gaps: &[u32]) -> Vec<[usize; 2]> {
    let mut place = 0;
    let of_gap = |&gap: &u32| {
        let [station, time] = ground.grid.gap(gap as usize);
        place +=
            variables[place..].iter().position(|&it| it as usize == station).expect("it is in the window");
        [place, time]
    };
    gaps.iter().map(of_gap).collect()
}

/// For each knot, the matrix among the times that its inverse is multiplied by in `P`.
pub fn in_time(Ground { modes, knots, .. }: &Ground) -> Vec<Rows> {
    let (times, knots) = (modes.values.len(), &knots.gaps);
    let weighted = |knot| {
        Rows::from_fn(times, times, |mode, time| knots.weights[mode][knot] * modes.vectors[time][mode])
    };
    (0..knots.count()).map(|knot| modes.vectors.times(&weighted(knot))).collect()
}

/// A window's variables, of which the last are *inner*. Those include the stations of its gaps.
pub struct Local<'a> {
    pub ground: &'a Ground,
    pub correlations: &'a Rows,
    pub variables: Vec<u32>,
    /// The first that is inner.
    pub inner: usize,
    /// For each gap, the place of its station in the window, and its time.
    pub gaps: Vec<[usize; 2]>,
}

impl<'a> Local<'a> {
    pub fn new(
        ground: &'a Ground,
        (variables, inner): (Vec<u32>, usize),
        correlations: &'a Rows,
        gaps: &[u32],
    ) -> Self {
        Self { gaps: located(ground, &variables, gaps), ground, correlations, variables, inner }
    }

    /// The Cholesky factor for its first `count` variables, in a mode with this `value`.
    pub fn factor(&self, value: f64, count: usize) -> Result<Original, Failure> {
        geometry::checkpoint();
        let mut factor = of_mode(self.correlations, count, value);
        factor.cholesky().map_err(|_| Failure::Crowded)?;
        Ok(Original::verbatim(factor))
    }

    /// Of one mode, at each gap.
    pub fn weights(&self, mode: usize) -> Vec<f64> {
        self.gaps.iter().map(|&[_, time]| self.ground.modes.vectors[time][mode]).collect()
    }

    /// The block of a matrix's inverse among the inner variables, from its Cholesky `factor`.
    pub fn inverse(&self, factor: &Cast) -> Rows {
        let (skipped, count) = (self.inner / PANEL, self.variables.len() - self.inner);
        let (order, spare) = (self.variables.len() - skipped * PANEL, self.inner % PANEL);
        let last = Dense::from_panels(order, order, |nth, panel| {
            panel.copy_from_slice(&factor.squares(skipped + nth)[skipped..].as_flattened()[..panel.len()]);
        });
        let (root, panels) = (Original::verbatim(last).whole().inverse_transposed(), order.div_ceil(PANEL));
        let lanes = |panel: usize| spare.saturating_sub(panel * PANEL)..PANEL.min(order - panel * PANEL);
        let mut inverse = Rows::zeros(count, count);
        for (p, q) in (0..panels).flat_map(|p| (0..=p).map(move |q| (p, q))) {
            let Aligned(square) = &mut Aligned(BLANK);
            tile::add_products_transposed(square, &root.squares(q)[p..panels], &root.squares(p)[p..panels]);
            for lane in lanes(p) {
                let row = &mut inverse[p * PANEL + lane - spare][q * PANEL + lanes(q).start - spare..];
                row[..lanes(q).len()].copy_from_slice(&square[lane][lanes(q)]);
            }
        }
        inverse.mirror();
        inverse
    }

    /// Adds to the lower half of `H` the products of some such `inverses`, each with its matrix `in_time`.
    pub fn add_inverses(&self, inverses: &[Rows], in_time: &[Rows], entries: &mut Rows) {
        let places = self.gaps.iter().map(|gap| gap[0] - self.inner).collect_vec();
        let with_gaps =
            |it: &Rows| Rows::from_fn(it.count(), places.len(), |time, gap| it[time][self.gaps[gap][1]]);
        let (in_time, mut end, mut spread) = (in_time.iter().map(with_gaps).collect_vec(), 0, Vec::new());
        tile::vectorized(
            #[inline(always)]
            || {
                for of_station in places.chunk_by(|a, b| a == b) {
                    end += of_station.len();
                    for (inverse, in_time) in inverses.iter().zip(&in_time) {
                        let row = &inverse[of_station[0]];
                        spread.clear();
                        spread.extend(places[..end].iter().map(|&place| row[place]));
                        for gap in end - of_station.len()..end {
                            for (entry, a, b) in
                                itertools::izip!(&mut entries[gap], &spread, &in_time[self.gaps[gap][1]])
                            {
                                *entry += a * b;
                            }
                        }
                    }
                }
            },
        );
    }
}
