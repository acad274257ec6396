//! The boxes that a group of targets is regressed on. They cover all the data.
//!
//! Boxes start small near the targets and large far away. Where noise dominates, even the nearest hold many stations.
//! They are then cut, and take more of their stations, where the last regression leant on them most. So they find the
//! rim of a gap, or average out noise, by themselves.

use std::collections::BinaryHeap;

use covariance::Covariance;
use geometry::Bounds;

use super::stations::{AXES, Cell, Stations};

/// At first a box is cut until its diagonal is at most this many times its distance from the targets,
const OPENING: f64 = 1.5;
/// or until the field's detail at twice its size has at most this share of the error variance of its mean.
const UNSEEN: f64 = 0.25;
/// Each refinement multiplies the predictors by this,
const GROWTH: f64 = 1.5;
/// and the stations that they take by at most this.
const SAMPLE_GROWTH: usize = 3;
/// A box that takes this many stations is given slopes before it is cut.
const FOR_SLOPES: usize = 4;
/// A half is taken to gain this many times less than its box: it has half the stations, and is smaller.
const HALVING: f64 = 8.0;
/// A box has a slope along each side that is at least this share of its longest.
const THINNEST: f64 = 0.1;
/// The share of a target's standard error that quadratures may miss.
pub(super) const MISSED: f64 = 1e-3;
/// Generating an entry takes about as long as this many flops.
pub(super) const ENTRY_FLOPS: f64 = 50.0;

/// One box, and what is taken from it.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    pub cell: Cell,
    /// How many of its stations are taken.
    pub samples: usize,
    /// The axes along which their slope is a predictor, beside their mean.
    pub slopes: [bool; AXES],
    /// The standard deviation that a quadrature may miss of each predictor.
    pub tolerance: f64,
}

impl Piece {
    fn new(cell: Cell, samples: usize) -> Self {
        Self { cell, samples, slopes: [false; AXES], tolerance: 0.0 }
    }

    fn with_slopes(self, bounds: &Bounds<AXES>) -> Self {
        let longest = bounds.sides().into_iter().fold(0.0, f64::max);
        Self { slopes: bounds.sides().map(|side| side > THINNEST * longest), ..self }
    }

    pub fn has_slopes(&self) -> bool {
        self.slopes.contains(&true)
    }

    /// The most predictors that it gives.
    fn predictors(&self) -> usize {
        self.samples.min(1 + self.slopes.iter().filter(|&&it| it).count())
    }
}

/// What a regression says of one piece.
#[derive(Clone, Copy)]
pub(super) struct Use {
    /// About what it adds to the targets' variances by being coarse: the sum of their shares.
    pub gain: f64,
    /// How many stations it should take, if their noise is not to matter.
    pub samples: f64,
    /// See [`Piece::tolerance`].
    pub tolerance: f64,
}

/// In the order of the stations.
#[derive(Clone)]
pub(super) struct Cover(pub Vec<Piece>);

impl Cover {
    /// Every station by itself.
    pub fn all(stations: &Stations) -> Self {
        Self::cut(stations, usize::MAX, |_, _| None).expect("there is no limit")
    }

    /// The first choice for targets within `bounds`, unless it has more than the `most` predictors. The stations that
    /// are `left_out`, in rising order, are pieces by themselves.
    pub fn around(
        (stations, covariance): (&Stations, &Covariance),
        bounds: &Bounds<AXES>,
        left_out: &[usize],
        most: usize,
    ) -> Option<Self> {
        Self::cut(stations, most, |cell, own| {
            let next_left_out = left_out.get(left_out.partition_point(|&it| it < cell.range().start));
            if next_left_out.is_some_and(|it| cell.range().contains(it)) {
                None
            } else if own.diagonal() <= OPENING * own.squared_gap(bounds).sqrt() {
                Some(Piece::new(cell, 1))
            } else if roughness(covariance, 2.0 * own.diagonal()) * stations.total_precision(cell) > UNSEEN {
                None
            } else if left_out.is_empty() {
                // A guess: the variance is that of the mean of ten such boxes.
                let tolerance = MISSED / 2.0 / (10.0 * stations.total_precision(cell)).sqrt();
                Some(Piece { tolerance, ..Piece::new(cell, cell.count()).with_slopes(own) })
            } else {
                // Here a measurement's own noise is nearly all of its variance, so little averaging is needed.
                Some(Piece::new(cell, 1))
            }
        })
    }

    /// Cuts every box of several stations for which there is no `piece`.
    fn cut(
        stations: &Stations,
        most: usize,
        piece: impl Fn(Cell, &Bounds<AXES>) -> Option<Piece>,
    ) -> Option<Self> {
        let (mut open, mut pieces, mut room) = (vec![stations.whole()], Vec::new(), most);
        while let Some(cell) = open.pop() {
            let bounds = stations.bounds(cell);
            match if cell.count() > 1 { piece(cell, &bounds) } else { Some(Piece::new(cell, 1)) } {
                Some(piece) => {
                    room = room.checked_sub(piece.predictors())?;
                    pieces.push(piece);
                }
                None => open.extend(stations.halves(cell, &bounds).into_iter().rev()),
            }
        }
        Some(Self(pieces))
    }

    /// Without the pieces that have only stations which are `passed_over`. Those are in rising order.
    pub fn without(mut self, passed_over: &[usize]) -> Self {
        let before = |station: usize| passed_over.partition_point(|&it| it < station);
        self.0.retain(|Piece { cell, .. }| {
            before(cell.range().end) - before(cell.range().start) < cell.count()
        });
        self
    }

    /// The most predictors that it gives.
    pub fn predictors(&self) -> usize {
        self.0.iter().map(Piece::predictors).sum()
    }

    /// How many stations it takes.
    pub fn samples(&self) -> usize {
        self.0.iter().map(|piece| piece.samples).sum()
    }

    /// Halves the stations that it takes, unless they are few already.
    pub fn thin(&mut self) -> bool {
        let is_thick = self.samples() > 2 * self.predictors();
        if is_thick {
            self.0.iter_mut().for_each(|piece| piece.samples = (piece.samples / 2).max(piece.predictors()));
        }
        is_thick
    }

    /// The next choice. Nothing if every station is a predictor already.
    pub fn refined(&self, stations: &Stations, uses: &[Use]) -> Option<Self> {
        if self.0.iter().all(|piece| piece.cell.count() == 1) {
            return None;
        }
        let mut wanted = Vec::from_iter(self.0.iter().zip(uses).map(|(&piece, &it)| Wanted::new(piece, it)));
        let mut count: usize = wanted.iter().map(|it| it.piece.predictors()).sum();
        let goal = (GROWTH * self.predictors() as f64).ceil() as usize;
        // Positive floats are ordered as their bits are.
        let entry = |it: &Wanted, index: usize| (it.usage.gain.to_bits(), index);
        let mut open: BinaryHeap<_> = wanted.iter().zip(0..).map(|(it, index)| entry(it, index)).collect();
        while let Some((_, index)) = open.pop().filter(|_| count < goal) {
            let Some((first, second)) = wanted[index].finer(stations) else { continue };
            count = count + first.piece.predictors()
                - std::mem::replace(&mut wanted[index], first).piece.predictors();
            open.push(entry(&first, index));
            if let Some(second) = second {
                count += second.piece.predictors();
                open.push(entry(&second, wanted.len()));
                wanted.push(second);
            }
        }
        wanted.sort_unstable_by_key(|it| it.piece.cell);
        let taking = |share: f64| {
            let taken = |&Wanted { piece, usage }: &Wanted| Piece {
                samples: ((share * usage.samples) as usize).clamp(piece.predictors(), piece.cell.count()),
                ..piece
            };
            Self(wanted.iter().map(taken).collect())
        };
        let shares = std::iter::successors(Some(1.0), |share| Some(share * 0.7));
        shares.map(taking).find(|next| next.samples() <= SAMPLE_GROWTH * self.samples() + count)
    }
}

/// A piece that takes all the stations that its use asks for.
#[derive(Clone, Copy)]
struct Wanted {
    piece: Piece,
    usage: Use,
}

impl Wanted {
    fn new(piece: Piece, usage: Use) -> Self {
        let samples = (usage.samples as usize).clamp(1, piece.cell.count());
        Self { piece: Piece { samples, tolerance: usage.tolerance, ..piece }, usage }
    }

    /// The same with slopes, or else its halves. Nothing for a single station.
    fn finer(self, stations: &Stations) -> Option<(Self, Option<Self>)> {
        let (piece, usage) = (self.piece, Use { gain: self.usage.gain / HALVING, ..self.usage });
        if piece.cell.count() == 1 {
            return None;
        }
        let bounds = stations.bounds(piece.cell);
        if !piece.has_slopes() && piece.samples >= FOR_SLOPES && bounds.diagonal() > 0.0 {
            return Some((Self::new(piece.with_slopes(&bounds), usage), None));
        }
        let [low, high] = stations.halves(piece.cell, &bounds).map(|cell| {
            let (half, share) = (Piece::new(cell, 1), cell.count() as f64 / piece.cell.count() as f64);
            let half = if piece.has_slopes() { half.with_slopes(&stations.bounds(cell)) } else { half };
            Self::new(half, Use { samples: share * usage.samples, ..usage })
        });
        Some((low, Some(high)))
    }
}

/// The variance of the field's detail at the scale of this `step`: that of a fourth difference, with weights of length 1.
pub(super) fn roughness(covariance: &Covariance, step: f64) -> f64 {
    let at = |lag: f64| covariance.at_squared_distance((lag * step).powi(2));
    let sum = 70.0 * at(0.0) - 112.0 * at(1.0) + 56.0 * at(2.0) - 16.0 * at(3.0) + 2.0 * at(4.0);
    // Below this it is rounding.
    (sum / 70.0).max(1e-13 * at(0.0))
}

/// Of a regression whose predictors are sums over so many `nodes`.
pub(super) fn flops(predictors: usize, nodes: usize, targets: usize) -> f64 {
    let [k, s, m] = [predictors, nodes, targets].map(|count| count as f64);
    k * k * (k / 3.0 + 2.0 * m) + ENTRY_FLOPS * s * (s / 2.0 + m)
}
