//! The first-order check of a filter (Lemmas 7 and 49), and the solutions that it leaves for the queries.

use std::sync::Arc;

use check::{Direction, PROBES, Sums};
use graph::Failure;
use problem::Ordered;
use problem::setup::Setup;
use tile::rows::{Rows, add};
use tile::{Original, Sealed};

use crate::filter::Filter;
use crate::matrix::Matrix;
use crate::precise::{Extended, PreciseMatrix};

/// The rows whose sums are taken together.
pub const SPAN: usize = 2_048;

/// The random streams of an attempt.
#[derive(Clone, Copy)]
pub enum Stream {
    Check,
    Information,
}

pub struct Solved {
    pub filter: Filter,
    pub extended: Extended,
    pub sums: Sums,
    /// `x - U z` for each of the data's vectors. Its product with any `c` is the `c'x - (U'c)'z` of Lemma 20.
    pub solutions: Sealed<Rows>,
}

impl Solved {
    pub fn new(
        (matrix, extended): (&Arc<Matrix>, Extended),
        setup: &Setup,
        order: &Ordered,
    ) -> Result<Self, Failure> {
        let filter = match extended {
            Extended::ProductAndFilter => {
                Filter { matrix: matrix.clone(), updates: PreciseMatrix::new(matrix).updates()? }
            }
            _ => Filter::new(matrix.clone())?,
        };
        Ok(Self::by((filter, extended), setup, order))
    }

    pub fn by((filter, extended): (Filter, Extended), setup: &Setup, order: &Ordered) -> Self {
        let matrix = filter.matrix.clone();
        let mut sums = Sums { log_pivots: filter.logdet(), checksum: filter.checksum(), ..Sums::default() };
        let (rows, data) = (matrix.rows(), setup.data_vectors());
        let values = || Rows::from_fn(rows, data, |row, vector| setup.value(order, vector, row));
        let (whitened, mut draw) = (filter.whiten(values()), setup.draw(Stream::Check as u64));
        let g = Rows::from_fn(rows, data + PROBES, |r, c| if c < data { whitened[r][c] } else { draw() });
        let x = filter.back(g.clone());
        let mut product = match extended {
            Extended::Nothing => matrix.operator().times(&matrix, &x),
            _ => PreciseMatrix::new(&matrix).times(&x),
        };
        let given = values();
        (0..rows).for_each(|row| add(&mut product[row], -1.0, &given[row]));
        let z = filter.whiten(product);
        for first in (0..rows).step_by(SPAN) {
            geometry::checkpoint();
            let span = first..rows.min(first + SPAN);
            let [g, z] = [&g, &z].map(|all| all.transposed_tile(span.clone()));
            let mut x = x.select(span.clone());
            span.clone().for_each(|place| tile::rows::scale(&mut x[place - first], matrix.unit_of(place)));
            let x = Original::verbatim(x.transposed_tile(0..span.len()));
            let mut grams = setup.measure_in_units(order, span, x.whole(), |place| matrix.unit_of(place));
            grams.add_residuals(&g, &z);
            sums.add(&Sums::of_probes(grams, &g, x.whole(), &z));
        }
        let errors = filter.back(Rows::from_fn(rows, data, |r, c| z[r][c]));
        let solutions = Rows::from_fn(rows, data, |r, c| x[r][c] - errors[r][c]).into();
        Self { filter, extended, sums, solutions }
    }

    /// The solutions for some directions of the data, of which there must be one at least.
    pub fn along<'a>(&self, directions: impl IntoIterator<Item = &'a Direction>) -> Rows {
        let directions = Vec::from_iter(directions);
        let weights =
            Rows::from_fn(self.solutions.width(), directions.len(), |r, c| directions[c].weights[r]);
        self.solutions.times(&weights)
    }
}
