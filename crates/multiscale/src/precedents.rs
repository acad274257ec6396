//! What one node's tasks share during an attempt that has [precedents](problem::precedents).

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use covariance::Covariance;
use operator::Entries;
use problem::precedents::{Combination, Precedent, Sheet, Shelf, Unlimited};
use problem::predictors::Source;
use problem::setup::Setup;
use rustc_hash::FxHashMap;
use tile::Sealed;

use super::basis::Basis;
use super::matrix::Matrix;
use super::shape::Shape;
use super::sheets::{self, Index, Mixture, Numbers};

/// The sheets of one part, from its index on.
pub(super) type Sheets = Vec<Arc<Sheet>>;

pub(super) struct Precedents {
    pub combination: Arc<Sealed<Combination>>,
    pub shelf: Arc<dyn Shelf>,
    /// Those of a part's sheets, but for the part.
    names: Vec<u64>,
    basis: Arc<Basis>,
    shape: Shape,
    /// Of the point, scaled.
    sill_and_noise: [f64; 2],
    matrices: Vec<OnceLock<Matrix>>,
    /// By part: those of the shared levels that the shelf lacked, until they are read.
    restored: Mutex<FxHashMap<usize, Sheets>>,
    /// Room for the quads of a part, which one task leaves to the next.
    rooms: Mutex<Vec<Vec<Numbers>>>,
}

impl Precedents {
    /// Nothing if the attempt makes its own covariances.
    pub fn of(setup: &Setup, basis: &Arc<Basis>, shape: Shape) -> Option<Self> {
        let combination = setup.combination.clone()?;
        let Source::Kept { predictors, influence, .. } = &setup.predictors else {
            panic!("only kept predictors fix the basis")
        };
        assert!(setup.gradient.is_empty() && !basis.order.sites.has_own_noise() && basis.scales.is_none());
        let Combination { precedents, rounding, .. } = &**combination;
        let of_basis = (predictors.checksum(), influence, setup.weights_last, shape.n, shape.levels);
        // The first precedent sets the steps.
        let mut names = vec![tile::checksum_of(&(of_basis, shape.tiling.tile, rounding, &precedents[0]))];
        precedents.iter().for_each(|it| names.push(tile::checksum_of(&(names.last(), it))));
        let model = setup.covariance.model();
        Some(Self {
            shelf: setup.shelf.clone().unwrap_or_else(|| Arc::new(Unlimited::default())),
            names,
            basis: basis.clone(),
            shape,
            sill_and_noise: [model.sill(), model.nugget()],
            matrices: precedents.iter().map(|_| OnceLock::new()).collect(),
            restored: Mutex::default(),
            rooms: Mutex::default(),
            combination,
        })
    }

    /// How many of them were set before this attempt.
    pub fn earlier(&self) -> usize {
        self.matrices.len() - usize::from(self.combination.sets_the_last)
    }

    /// Whether the point's correlation function is the last one's.
    pub fn takes_only_the_last(&self) -> bool {
        matches!(&self.combination.coefficients[..], [others @ .., 1.0] if others.iter().all(|&it| it == 0.0))
    }

    /// The centred matrix of the `nth`, with a variance of 1 and no nugget.
    pub fn matrix(&self, nth: usize) -> &Matrix {
        self.matrices[nth].get_or_init(|| {
            let Precedent { model, expansions, .. } = &self.combination.precedents[nth];
            let field = Covariance::new(&model.with("variance", 1.0).with("nugget", 0.0));
            let covariance = Arc::new(field.centred().expect("only such a family has precedents"));
            let entries = Entries { order: self.basis.order.clone(), covariance };
            Matrix::new(self.basis.clone(), entries, &self.shape, [*expansions, self.noise(nth)])
        })
    }

    /// The nugget that goes with that.
    pub fn noise(&self, nth: usize) -> f64 {
        let model = &self.combination.precedents[nth].model;
        model.nugget() / model.sill()
    }

    /// The matrix of the one that this attempt sets, if any.
    pub fn newest(&self) -> Option<&Matrix> {
        self.combination.sets_the_last.then(|| self.matrix(self.earlier()))
    }

    /// Those of the others that have been set up.
    pub fn earlier_matrices(&self) -> impl Iterator<Item = &Matrix> {
        self.matrices[..self.earlier()].iter().filter_map(OnceLock::get)
    }

    pub fn mixture(&self) -> Mixture {
        Mixture::new(&self.combination, self.sill_and_noise, self.shape.levels)
    }

    /// Those of a part's sheets.
    pub fn names(&self, part: usize) -> Vec<u64> {
        self.names.iter().map(|&name| tile::checksum(&[name, part as u64])).collect()
    }

    /// How many of some `sheets` are the first of a part, in this basis, and have kept their seals. An index alone is of no use.
    pub fn valid(&self, part: usize, sheets: &[Arc<Sheet>]) -> usize {
        let is_valid = |&(nth, name): &(usize, u64)| {
            let before = nth.checked_sub(1).map(|before| &*sheets[before]);
            sheets.get(nth).is_some_and(|sheet| sheets::follows(sheet, name, before))
        };
        let count = self.names(part).into_iter().enumerate().take_while(is_valid).count();
        if count > 1 && Index::of(&sheets[0]).is_in(&self.basis) { count } else { 0 }
    }

    /// Just those.
    pub fn first_of(&self, part: usize, mut sheets: Sheets) -> Sheets {
        sheets.truncate(self.valid(part, &sheets));
        sheets
    }

    pub fn restored(&self) -> MutexGuard<'_, FxHashMap<usize, Sheets>> {
        self.restored.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn rooms(&self) -> MutexGuard<'_, Vec<Vec<Numbers>>> {
        self.rooms.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
