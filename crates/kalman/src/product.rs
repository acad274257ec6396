//! A panel's covariance matrix, or a derivative of it, times vectors. Nothing here depends on the filter.
//!
//! An exponential in time is applied by one running sum from the past and one from the future, and a pattern among the
//! stations by a small product. So a row costs about four flops for each station and vector.

use covariance::{Pattern, Role, Term};
use itertools::{Either, izip};
use tile::Twofold;
use tile::rows::{Rows, add, add_product};

use crate::matrix::{Link, Matrix};

/// A function of the lag.
#[derive(Clone, Copy)]
pub struct Kernel {
    pub block: usize,
    pub weight: f64,
    /// Whether it is the derivative of the block's correlation by the logarithm of its range, and not that correlation.
    pub is_slope: bool,
}

/// A matrix among the stations, times a sum of kernels.
pub struct Part {
    /// Nothing stands for the identity.
    pub among: Option<Rows>,
    pub kernels: Vec<Kernel>,
}

/// A sum of parts, and of a diagonal.
#[derive(Default)]
pub struct Operator {
    pub parts: Vec<Part>,
    pub diagonal: Option<Vec<f64>>,
}

impl Matrix {
    /// The matrix itself, generated afresh.
    pub fn operator(&self) -> Operator {
        Operator {
            parts: self.parts(|pattern| self.unless_identity(pattern)),
            diagonal: Some(self.noise.clone()),
        }
    }

    /// Those of all the terms, with these matrices `among` the stations.
    fn parts(&self, among: impl Fn(Pattern) -> Option<Rows>) -> Vec<Part> {
        let all =
            [Pattern::Field, Pattern::Level, Pattern::Site].map(|pattern| (pattern, self.kernels(pattern)));
        all.into_iter()
            .filter(|it| !it.1.is_empty())
            .map(|(pattern, kernels)| Part { among: among(pattern), kernels })
            .collect()
    }

    /// The derivative by the parameter at `index`, times its [unit](Self::unit). A shift has none.
    pub fn derivative(&self, index: usize) -> Operator {
        let of_term = |term: &Term, weight, is_slope| {
            let kernels = vec![Kernel { block: self.block_of(term), weight, is_slope }];
            Part { among: self.unless_identity(term.pattern), kernels }
        };
        let part = if let Some(term) = self.terms.iter().find(|term| term.variance == index) {
            of_term(term, 1.0, false)
        } else if let Some(term) = self.terms.iter().find(|term| term.range == Some(index)) {
            of_term(term, self.variance(term), true)
        } else if let Some(place) = self.model.place_in_space(index) {
            let among = self.among(&self.correlation.relative_derivative(place));
            let among = Some(self.between_pollutants(among, self.model.coregionalization()));
            Part { among, kernels: self.kernels(Pattern::Field) }
        } else if let Some((numbers, _)) = self.model.coregionalization_by(index) {
            let parts =
                self.parts(|pattern| Some(self.between_pollutants(self.of_one_pollutant(pattern), numbers)));
            return Operator { parts, diagonal: None };
        } else {
            let unit = self.unit(index);
            let diagonal = self.nuggets.iter().map(|&nugget| unit * f64::from(usize::from(nugget) == index));
            return Operator { parts: Vec::new(), diagonal: Some(diagonal.collect()) };
        };
        Operator { parts: vec![part], diagonal: None }
    }

    /// A change in that parameter that moves the scaled matrix by about 1.
    pub fn unit(&self, index: usize) -> f64 {
        match (self.model.place_in_space(index), self.model.role(index)) {
            (Some(place), _) => self.correlation.model().unit(place),
            (_, Role::TimeRange) => self.model.values()[index],
            _ if self.model.nuggets().get(1) == Some(&index) => self.units[1].powi(2),
            _ => self.model.coregionalization_by(index).map_or(1.0, |it| it.1),
        }
    }

    fn kernels(&self, pattern: Pattern) -> Vec<Kernel> {
        let kernel =
            |term| Kernel { block: self.block_of(term), weight: self.variance(term), is_slope: false };
        self.terms.iter().filter(|term| term.pattern == pattern).map(kernel).collect()
    }

    fn unless_identity(&self, pattern: Pattern) -> Option<Rows> {
        let all = self.pattern(pattern);
        let linked = all.entries().iter().filter(|&&entry| entry != 0.0).count();
        (pattern == Pattern::Field || self.panel.has_pollutants || linked > self.stations()).then_some(all)
    }
}

/// A running sum over the rows on one side, with a row for each station.
struct Running {
    kernel: Kernel,
    values: Rows,
    /// What those have rounded away. Without it a slow decay is lost at every step alike, and no probe would see that.
    rests: Rows,
    /// Only for a slope.
    slopes: Rows,
}

impl Running {
    #[inline(always)]
    fn follow(&mut self, Link { kept, lost, lag }: Link) {
        let (values, slopes) = (self.values.entries_mut(), self.slopes.entries_mut());
        slopes.iter_mut().zip(&*values).for_each(|(slope, value)| *slope = kept * (*slope + lag * value));
        if lost > 0.0 {
            for (value, rest) in values.iter_mut().zip(self.rests.entries_mut()) {
                Twofold { hi: *value, lo: *rest } =
                    Twofold::sum_of(*value, (*rest - lost * *rest) - lost * *value);
            }
        }
    }

    #[inline(always)]
    fn add(&mut self, station: usize, row: &[f64]) {
        for (value, rest, term) in izip!(&mut self.values[station], &mut self.rests[station], row) {
            let sum = Twofold::sum_of(*value, *term);
            Twofold { hi: *value, lo: *rest } = Twofold::sum_of(sum.hi, sum.lo + *rest);
        }
    }

    fn sums(&self) -> &Rows {
        if self.kernel.is_slope { &self.slopes } else { &self.values }
    }
}

impl Operator {
    pub fn times(&self, matrix: &Matrix, x: &Rows) -> Rows {
        let mut product = Rows::zeros(x.count(), x.width());
        for (row, &entry) in self.diagonal.iter().flatten().enumerate() {
            add(&mut product[row], entry, &x[row]);
        }
        for (part, is_past) in itertools::iproduct!(&self.parts, [true, false]) {
            tile::vectorized(
                #[inline(always)]
                || part.add_one_side(matrix, is_past, x, &mut product),
            );
        }
        product
    }
}

impl Part {
    /// Adds the terms of each row's own step and the earlier ones, or else of the later ones.
    #[inline(always)]
    fn add_one_side(&self, matrix: &Matrix, is_past: bool, x: &Rows, product: &mut Rows) {
        let zeros = |is_wanted: bool| Rows::zeros(usize::from(is_wanted) * matrix.stations(), x.width());
        let running = |&kernel: &Kernel| Running {
            kernel,
            values: zeros(true),
            rests: zeros(true),
            slopes: zeros(kernel.is_slope),
        };
        let (mut all, mut sums) = (Vec::from_iter(self.kernels.iter().map(running)), zeros(true));
        let steps = matrix.steps.iter();
        for step in if is_past { Either::Left(steps) } else { Either::Right(steps.rev()) } {
            geometry::checkpoint();
            let stations = matrix.stations_at(&step.rows);
            sums.entries_mut().fill(0.0);
            for running in &mut all {
                let link = step.links[running.kernel.block];
                if is_past {
                    running.follow(link);
                } else {
                    add(sums.entries_mut(), running.kernel.weight, running.sums().entries());
                }
                for (row, station) in step.rows.clone().zip(stations.clone()) {
                    running.add(station, &x[row]);
                }
                if is_past {
                    add(sums.entries_mut(), running.kernel.weight, running.sums().entries());
                } else {
                    running.follow(link);
                }
            }
            match &self.among {
                Some(among) => {
                    add_product(product.part_mut(step.rows.clone()), among.select(stations).view(), &sums)
                }
                None => step
                    .rows
                    .clone()
                    .zip(stations)
                    .for_each(|(row, it)| add(&mut product[row], 1.0, &sums[it])),
            }
        }
    }
}
