//! Sums over the data for new sites at new times (Lemma 51).
//!
//! A target's covariance with a row is the sum over the blocks of a number for that row's station, times the block's
//! correlation over their lag. Those numbers make a vector of the state. All targets' vectors are combinations of one
//! *basis*: a vector for each station's field, and one for each level and site that a target shares with the data.

use std::ops::Range;
use std::sync::Arc;

use covariance::Pattern;
use geometry::{Panel, Sites, Station, Visit};
use itertools::Itertools;
use tile::Sealed;
use tile::rows::{Rows, add, dot};

use crate::filter::Filter;
use crate::inverse::Inverse;
use crate::matrix::{Links, Matrix};

/// About the most numbers that wait for a later pass, beside as many as the filter has. A table may have as many.
pub const WAITING: usize = 1 << 22;
/// The targets whose coefficients are made at once.
const BATCH: usize = 256;

pub struct Kriging<'a> {
    pub filter: &'a Filter,
    matrix: &'a Matrix,
    /// The targets.
    pub panel: &'a Arc<Sealed<Panel>>,
    /// Of its stations.
    sites: &'a Sites,
    /// A row for each vector.
    basis: Rows,
    /// For each vector after those of the field: its pattern, and the level or the site that has it, with the pollutant.
    shared: Vec<(Pattern, u32, u8)>,
    /// The coefficients of every new station, if that is few numbers.
    table: Option<Rows>,
}

/// Where a visit of the targets is among the steps.
pub struct Between {
    /// The first step that is not earlier.
    pub next: usize,
    from_past: Links,
    to_future: Links,
}

impl<'a> Kriging<'a> {
    pub fn new(filter: &'a Filter, panel: &'a Arc<Sealed<Panel>>, sites: &'a Sites) -> Self {
        let matrix = &*filter.matrix;
        let labels =
            |stations: &'a [Station], pattern: Pattern| stations.iter().map(move |it| pattern.label(it));
        let patterns = matrix.terms.iter().map(|term| term.pattern).filter(|&it| it != Pattern::Field);
        let of_pattern = |pattern: Pattern| {
            let known = labels(&matrix.panel.stations, pattern).max().expect("the data has a station");
            let all = panel.stations.iter().map(move |it| (pattern, pattern.label(it), it.pollutant));
            all.filter(move |it| it.1 <= known).unique()
        };
        let shared = Vec::from_iter(patterns.flat_map(of_pattern));
        let between = matrix.model.coregionalization();
        let mut basis = Rows::zeros(matrix.stations() + shared.len(), matrix.state());
        for (term, (nth, station)) in
            itertools::iproduct!(&matrix.terms, matrix.panel.stations.iter().enumerate())
        {
            let (entry, variance) = (matrix.block(matrix.block_of(term)).start + nth, matrix.variance(term));
            if term.pattern == Pattern::Field {
                basis[nth][entry] = variance;
            }
            for (vector, &(pattern, label, pollutant)) in (matrix.stations()..).zip(&shared) {
                if (pattern, label) == (term.pattern, pattern.label(station)) {
                    basis[vector][entry] =
                        variance * between[usize::from(pollutant)][usize::from(station.pollutant)];
                }
            }
        }
        let kriging = Self { filter, matrix, panel, sites, basis, shared, table: None };
        let is_small = sites.len() * kriging.basis.count() <= WAITING;
        Self { table: is_small.then(|| kriging.generate(&Vec::from_iter(0..sites.len() as u32))), ..kriging }
    }

    fn generate(&self, stations: &[u32]) -> Rows {
        let (count, new) = (self.matrix.stations(), self.sites.select(stations));
        let field =
            self.matrix.correlation.between((&new, 0..stations.len()), (&self.matrix.sites, 0..count));
        let (between, old) = (self.matrix.model.coregionalization(), &self.matrix.panel.stations);
        Rows::from_fn(stations.len(), self.basis.count(), |r, c| {
            let own = &self.panel.stations[stations[r] as usize];
            match c.checked_sub(count).map(|nth| self.shared[nth]) {
                None => field.get(r, c) * between[usize::from(own.pollutant)][usize::from(old[c].pollutant)],
                Some((pattern, label, pollutant)) => {
                    f64::from((pattern.label(own), own.pollutant) == (label, pollutant))
                }
            }
        })
    }

    /// For the targets with these places in their panel's order, a row of weights on the basis.
    pub fn coefficients(&self, targets: Range<usize>) -> Rows {
        geometry::checkpoint();
        let stations = &self.panel.station_of[targets];
        match &self.table {
            Some(table) => table.select(stations.iter().map(|&station| station as usize)),
            None => self.generate(stations),
        }
    }

    pub fn between(&self, visit: &Visit) -> Between {
        let (steps, own) = (&self.matrix.steps, Some(visit.moment));
        let next = steps.partition_point(|step| step.moment < visit.moment);
        Between {
            next,
            from_past: self.matrix.links(next.checked_sub(1).map(|last| steps[last].moment), own),
            to_future: self.matrix.links(own, steps.get(next).map(|step| step.moment)),
        }
    }

    /// The covariances of some targets with all the rows, a column for each. They owe nothing to the passes below.
    pub fn covariances(&self, targets: &[usize]) -> Rows {
        let mut all = Rows::zeros(self.matrix.rows(), targets.len());
        for (column, &target) in targets.iter().enumerate() {
            let own = self.panel.visit_of(target).moment;
            let vector = self.generate(&self.panel.station_of[target..=target]).times(&self.basis);
            for step in &self.matrix.steps {
                let [earlier, later] =
                    if step.moment < own { [step.moment, own] } else { [own, step.moment] };
                let links = self.matrix.links(Some(earlier), Some(later));
                for (row, station) in step.rows.clone().zip(self.matrix.stations_at(&step.rows)) {
                    let blocks = vector[0][station..].iter().step_by(self.matrix.stations());
                    all[row][column] = blocks.zip(&links).map(|(entry, link)| entry * link.kept).sum();
                }
            }
        }
        all
    }

    /// Gives `take` the place of each target, and its covariances' products with the vectors `x`.
    pub fn products(&self, x: &Rows, mut take: impl FnMut(usize, &[f64])) {
        let (matrix, zeros) = (self.matrix, || Rows::zeros(self.matrix.state(), x.width()));
        let part = |links: &Links, running: &Rows| {
            let mut decayed = running.clone();
            matrix.decay(links, &mut decayed);
            self.basis.times(&decayed)
        };
        let (mut past, mut taken) = (zeros(), 0);
        for visits in self.panel.visits.chunks((WAITING / (self.basis.count() * x.width())).max(1)) {
            let mut waiting = Vec::new();
            for between in visits.iter().map(|visit| self.between(visit)) {
                for step in &matrix.steps[std::mem::replace(&mut taken, between.next)..between.next] {
                    matrix.decay(&step.links, &mut past);
                    matrix.spread(&step.rows, 1.0, x.part(step.rows.clone()), &mut past);
                }
                waiting.push((part(&between.from_past, &past), between));
            }
            let (mut future, mut first) = (zeros(), matrix.steps.len());
            for (visit, (mut sums, between)) in visits.iter().zip(waiting).rev() {
                for nth in (between.next..std::mem::replace(&mut first, between.next)).rev() {
                    matrix.steps.get(nth + 1).inspect(|later| matrix.decay(&later.links, &mut future));
                    matrix.spread(
                        &matrix.steps[nth].rows,
                        1.0,
                        x.part(matrix.steps[nth].rows.clone()),
                        &mut future,
                    );
                }
                add(sums.entries_mut(), 1.0, part(&between.to_future, &future).entries());
                for batch in batches(&visit.rows) {
                    let products = self.coefficients(batch.clone()).times(&sums);
                    batch.enumerate().for_each(|(nth, target)| take(target, &products[nth]));
                }
            }
        }
    }

    /// The vectors of the state for a visit's targets, a column for each. If those are few, they are their own. Otherwise they are
    /// the basis.
    pub fn vectors(&self, visit: &Visit) -> (bool, Rows) {
        let is_few = visit.rows.len() < self.basis.count();
        let own = is_few.then(|| self.coefficients(visit.rows.clone()).times(&self.basis));
        (is_few, own.as_ref().unwrap_or(&self.basis).transposed())
    }

    /// `|U'c|^2` for each target in its panel's order, where `c` is its covariances with the rows.
    pub fn explained(&self) -> Vec<f64> {
        let (matrix, mut explained) = (self.matrix, vec![0.0; self.panel.rows.len()]);
        let (mut past, mut visits) = (Past::new(self), self.panel.visits.iter().peekable());
        // The products of the past's whitened covariances with each entry of the state.
        let mut earlier = Rows::zeros(past.used(), past.used());
        while visits.peek().is_some() {
            let (mut waiting, mut numbers) = (Vec::new(), 0);
            while let Some(visit) = visits.next_if(|_| numbers < WAITING + matrix.rows() * matrix.state()) {
                let (between, (is_few, vectors)) = (self.between(visit), self.vectors(visit));
                let [seen, surprises] = past.split(&between, vectors, |links, whitened| {
                    matrix.decay_both_ways(links, &mut earlier);
                    earlier.add_gram(1.0, whitened);
                });
                let forms = seen.transposed_times(&earlier.times(&seen));
                numbers += forms.entries().len() + surprises.entries().len();
                waiting.push((visit, between.next, is_few, forms, surprises));
            }
            let mut inverse = Inverse::new(self.filter);
            for (visit, next, is_few, mut forms, surprises) in waiting.into_iter().rev() {
                (next..inverse.step).for_each(|_| _ = inverse.retreat());
                forms.add_product(surprises.view().transposed(), &inverse.later.times(&surprises));
                if is_few {
                    visit
                        .rows
                        .clone()
                        .enumerate()
                        .for_each(|(nth, target)| explained[target] = forms[nth][nth]);
                    continue;
                }
                for batch in batches(&visit.rows) {
                    let coefficients = self.coefficients(batch.clone());
                    let products = coefficients.times(&forms);
                    batch
                        .enumerate()
                        .for_each(|(nth, it)| explained[it] = dot(&products[nth], &coefficients[nth]));
                }
            }
        }
        explained
    }
}

/// The filter, run on the covariances that each entry of the state has with the rows so far.
pub struct Past<'a> {
    filter: &'a Filter,
    /// How many steps it has taken.
    taken: usize,
    /// The mean that it has made of each. The last blocks have no columns, if no target has a part in them.
    means: Rows,
}

impl<'a> Past<'a> {
    pub fn new(&Kriging { filter, matrix, ref shared, .. }: &Kriging<'a>) -> Self {
        let is_used = |pattern| pattern == Pattern::Field || shared.iter().any(|it| it.0 == pattern);
        let blocks =
            matrix.terms.iter().filter(|term| is_used(term.pattern)).map(|term| matrix.block_of(term));
        let used = matrix.block(blocks.max().expect("every model has a field")).end;
        Self { filter, taken: 0, means: Rows::zeros(matrix.state(), used) }
    }

    /// How many entries of the state the targets have a part in.
    pub fn used(&self) -> usize {
        self.means.width()
    }

    /// Goes on to a visit, and gives `take` the links and the whitened covariances of each step on the way. For `vectors` of the
    /// state there, it returns them as the last step sees them, and as the future does: what the filter does not expect of them.
    pub fn split(
        &mut self,
        between: &Between,
        mut vectors: Rows,
        mut take: impl FnMut(&Links, &Rows),
    ) -> [Rows; 2] {
        let (matrix, used) = (&self.filter.matrix, self.used());
        for nth in std::mem::replace(&mut self.taken, between.next)..between.next {
            let step = &matrix.steps[nth];
            matrix.decay_both_ways(&step.links, &mut self.means);
            let mut values = Rows::zeros(step.rows.len(), used);
            for (row, station) in matrix.stations_at(&step.rows).enumerate() {
                values[row][station..].iter_mut().step_by(matrix.stations()).for_each(|value| *value = 1.0);
            }
            take(&step.links, &self.filter.advance(nth, values.entries(), &mut self.means));
        }
        let mut earlier = vectors.select(0..used);
        matrix.decay(&between.from_past, &mut earlier);
        let mut expected = self.means.times(&earlier);
        matrix.decay(&between.from_past, &mut expected);
        add(vectors.entries_mut(), -1.0, expected.entries());
        matrix.decay(&between.to_future, &mut vectors);
        [earlier, vectors]
    }
}

pub fn batches(rows: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(BATCH).map(|first| first..rows.end.min(first + BATCH))
}
