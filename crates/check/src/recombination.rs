//! The combinations of the data's vectors that the far field multiplies in their place (Lemma 72).
//!
//! With random effects, some directions are small differences of large vectors. The far field's errors are known only vector by vector,
//! so its bound would lose that cancellation. It therefore multiplies those directions themselves, as a first fit gives them.

use serde::{Deserialize, Serialize};
use tile::rows::dot;

use super::Direction;

/// Each one that is replaced costs a pass over the vectors, whenever the far field reads them.
const MOST_REPLACED: usize = 64;
/// Their weights go to every node.
const MOST_WEIGHTS: usize = 16_384;
/// The squared reaches of the directions that are not replaced may add up to this, for each site. A plain residual has about 1.
const USUAL_REACH: f64 = 2.0;

/// A triangular change of the data's vectors. The default changes none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recombination {
    /// Some vectors, each with the weights of the others that are added to it. Those of one have none of the vectors that are listed
    /// before it.
    added: Vec<(usize, Vec<f64>)>,
}

impl Recombination {
    /// For the directions of a [regression](super::Grams::regress) on so many `sites`. It takes those that cancel the most.
    pub fn new(residual: &Direction, basis: &[Direction], sites: usize) -> Self {
        let reach = |along: &Direction| along.reach.whitened.powi(2);
        let mut all = Vec::from_iter([residual].into_iter().chain(basis).enumerate());
        all.sort_by(|a, b| reach(a.1).total_cmp(&reach(b.1)));
        let mut total = 0.0;
        let left = all.iter().take_while(|(_, along)| {
            total += reach(along);
            total <= USUAL_REACH * sites as f64
        });
        let most = MOST_REPLACED.min(MOST_WEIGHTS / residual.weights.len());
        all.drain(..left.count().max(all.len().saturating_sub(most)));
        // The residual has all the others in it, and a direction of the basis has those before it.
        all.sort_by_key(|&(vector, _)| std::cmp::Reverse(vector.wrapping_sub(1)));
        let of_others = |(vector, along): (usize, &Direction)| {
            let mut weights =
                Vec::from_iter(along.weights.iter().map(|weight| weight / along.weights[vector]));
            weights[vector] = 0.0;
            (vector, weights)
        };
        Self { added: all.into_iter().map(of_others).collect() }
    }

    /// Whether it changes no vector.
    pub fn is_empty(&self) -> bool {
        self.added.is_empty()
    }

    /// As a list of numbers that says its own length.
    pub fn to_numbers(&self) -> Vec<f64> {
        let each = self
            .added
            .iter()
            .flat_map(|(vector, weights)| [*vector as f64].into_iter().chain(weights.iter().copied()));
        [self.added.len() as f64].into_iter().chain(each).collect()
    }

    /// From the start of such `numbers`, for so many of the data's `vectors`. With it come the numbers that follow.
    pub fn from_numbers(numbers: &[f64], vectors: usize) -> (Self, &[f64]) {
        let (own, rest) = numbers[1..].split_at(numbers[0] as usize * (1 + vectors));
        (Self { added: own.chunks(1 + vectors).map(|it| (it[0] as usize, it[1..].to_vec())).collect() }, rest)
    }

    /// Changes the vectors' entries at one site, which are the first of this `row`.
    #[inline]
    pub fn apply(&self, row: &mut [f64]) {
        for (vector, weights) in &self.added {
            row[*vector] += dot(weights, row);
        }
    }

    /// Changes them back, or any numbers that are linear in them.
    pub fn undo(&self, row: &mut [f64]) {
        for (vector, weights) in self.added.iter().rev() {
            row[*vector] -= dot(weights, row);
        }
    }

    /// The same for each column of a `matrix` that has a row of this `width` for each vector.
    pub fn undo_columns(&self, matrix: &mut [f64], width: usize) {
        for c in 0..if self.is_empty() { 0 } else { width } {
            let mut column = Vec::from_iter(matrix[c..].iter().step_by(width).copied());
            self.undo(&mut column);
            matrix[c..].iter_mut().step_by(width).zip(column).for_each(|(entry, undone)| *entry = undone);
        }
    }

    /// From the squared lengths of the changed vectors to bounds on those of the given ones.
    pub fn undo_squares(&self, squares: &mut [f64]) {
        for (vector, weights) in self.added.iter().rev() {
            let of_others: f64 =
                weights.iter().zip(&*squares).map(|(by, square)| by.abs() * square.sqrt()).sum();
            squares[*vector] = (squares[*vector].sqrt() + of_others).powi(2);
        }
    }

    /// The weights on the changed vectors of a combination that has these on the given ones.
    pub fn weights(&self, given: &[f64]) -> Vec<f64> {
        let mut weights = given.to_vec();
        for (vector, added) in &self.added {
            let own = weights[*vector];
            weights.iter_mut().zip(added).for_each(|(weight, its)| *weight -= own * its);
        }
        weights
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_combination_is_the_same_on_the_changed_vectors() {
        let added = vec![
            (0, vec![0.0, 2.0, -3.0, 5.0]),
            (3, vec![0.0, 4.0, 1.0, 0.0]),
            (2, vec![0.0, -7.0, 0.0, 0.0]),
        ];
        let numbers = [Recombination { added }.to_numbers(), vec![9.0]].concat();
        let (change, rest) = Recombination::from_numbers(&numbers, 4);
        assert_eq!(rest, [9.0]);

        let (given, weights) = ([3.0, -1.0, 4.0, 2.0, 8.0], [2.0, 7.0, 1.0, -8.0]);
        let mut row = given;
        change.apply(&mut row);
        assert_eq!(row, [-1.0, -1.0, 11.0, 2.0, 8.0]);
        assert_eq!(dot(&change.weights(&weights), &row), dot(&weights, &given));
        let mut squares = row.map(|entry| entry * entry);
        change.undo_squares(&mut squares);
        assert!(squares.iter().zip(given).all(|(square, entry)| *square >= entry * entry));
        change.undo(&mut row);
        assert_eq!(row, given);
    }
}
