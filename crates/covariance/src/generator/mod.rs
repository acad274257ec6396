//! A model's covariance, from a table of polynomials that fills as it is used.

mod diagonal;
mod directed;
mod fourth;
mod kernel;
mod precise;
mod profile;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use diagonal::Diagonal;
pub use diagonal::{NoiseLevels, NoiseSample, StationNoise};
use directed::Directed;
use geometry::{PARTS, Sites};
use kernel::{Column, Columns, Evaluator, Kernel, Rows, Table};
pub use precise::{Draw, Draws, Precise, Sample, Sampler, Sampling, Urn};
pub(crate) use profile::Profile;
use tile::{Dense, Intact, PANEL, Sealed, Twofold, checksum_of};

use crate::family::Curve;
use crate::octave::{OCTAVE_SHIFT, Octave, ROUNDOFF, SUM_ROUNDINGS};
use crate::{BranchCut, Model, Nuggets, Role, SERIES_TERMS, Scale};

/// One for each exponent of a double.
const OCTAVES: usize = 1 << 11;

/// An entry of a [centred](Covariance::centred) covariance is off by this many roundoffs of itself, and by one more for each
/// roundoff of the squared distance (Lemma 27 of `docs/method.md`).
const CENTRED_ROUNDINGS: f64 = 8.0;

/// The [swing](Covariance::swing) is taken at this many distances, each half of the last.
const SWING_HALVINGS: i32 = 24;

/// `None` where a table would not be accurate enough.
type Tabulated = Option<Sealed<Box<Octave>>>;

/// A generated entry is off by at most `relative` times its own size, plus `absolute`.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the sentence above defines both")]
pub struct Accuracy {
    pub relative: f64,
    pub absolute: f64,
}

/// One model's covariance, to a few units in the last place of its variance, or a [derivative](Self::derivative).
///
/// An entry is a pure function of the squared distance. So the matrix is exactly symmetric, and has
/// the same bits whichever node, CPU or tile an entry is generated on.
pub struct Covariance {
    model: Model,
    /// One for each field that has a part in it. It is their sum.
    profiles: Vec<Profile>,
    directed: Option<Box<Directed>>,
    /// Its value for a measurement with itself, without any known noise.
    diagonal: f64,
    own: Diagonal,
    /// The model's, kept at hand.
    nuggets: Nuggets,
    /// Likewise.
    scale: Scale,
    /// The model's, kept at hand. Zero once it has been [subtracted](Self::centred).
    sill: f64,
    is_derivative: bool,
    /// Its value where all correlations vanish.
    far_away: f64,
    octaves: Box<[OnceLock<Tabulated>; OCTAVES]>,
    table: Table,
    /// By the parts of a site that are used.
    kernels: [Kernel; PARTS + 1],
    evaluator: Evaluator,
    precise: OnceLock<Option<Arc<Precise>>>,
    /// Of all its numbers but the tables.
    seal: u64,
}

impl Intact for Covariance {
    fn is_intact(&self) -> bool {
        self.checksum() == self.seal
            && self.octaves.is_intact()
            && self.table.agrees_with(|exponent| self.octave(exponent))
            && self.directed.as_ref().is_none_or(|it| it.slope.is_intact())
            && self.precise.is_intact()
    }
}

impl Covariance {
    /// Prepares the model for parameters that have passed [`Model::validate`].
    pub fn new(model: &Model) -> Self {
        Self::scaled(model, 1.0)
    }

    /// The same for `factor` times the matrix, with its known noise.
    pub fn scaled(model: &Model, factor: f64) -> Self {
        let model = model.scaled(factor);
        Self {
            own: Diagonal::Known(factor),
            ..Self::of(model, model.fields().map(Profile::covariance).collect())
        }
        .sealed()
    }

    /// The covariance less the model's sill, which between different measurements is minus the variogram. Between near sites
    /// that is far smaller than the covariance, and so is its [error](Self::accuracy).
    ///
    /// Nothing for a derivative, or if the family has no values in double-double to take the difference from.
    pub fn centred(&self) -> Option<Self> {
        let centred = || Self::of(self.model, self.model.fields().map(Profile::centred).collect());
        (self.model.family().expansions().is_some() && !self.is_derivative)
            .then(|| Self { own: self.own.clone(), sill: 0.0, ..centred() }.sealed())
    }

    /// What [`Self::centred`] has subtracted from every entry. Otherwise zero.
    pub fn subtracted(&self) -> Twofold {
        self.profiles.iter().map(|profile| -profile.far_away()).sum()
    }

    /// Of the entries among these sites. Unless it is [centred](Self::centred), that is just [`Self::entry_error`].
    pub fn accuracy(&self, sites: &Sites) -> Accuracy {
        if !self.profiles[0].is_centred {
            return Accuracy { relative: 0.0, absolute: self.entry_error(sites) };
        }
        let sums = (self.profiles.len() - 1) as f64;
        Accuracy {
            relative: (CENTRED_ROUNDINGS + sites.distance_roundings() + sums * SUM_ROUNDINGS) * ROUNDOFF,
            absolute: 2.0 * Precise::FULL_ACCURACY * self.model.sill() + self.placement_error(sites),
        }
    }

    /// The derivative of the model's covariance by the parameter at `index` in [`Model::parameters`].
    ///
    /// Every method then gives that derivative in place of the covariance. [`Self::derivative_error`] says how accurately.
    pub fn derivative(&self, index: usize) -> Self {
        self.derivative_times(index, 1.0)
    }

    /// As [`Self::derivative`], but times the parameter's [unit](Model::unit). So entries are about as large as those of
    /// the covariance, and one tolerance suits both.
    pub fn relative_derivative(&self, index: usize) -> Self {
        self.derivative_times(index, self.model.unit(index))
    }

    fn derivative_times(&self, index: usize, unit: f64) -> Self {
        let (model, kind) = (self.model, self.model.kind_of(index));
        // Every nugget has the profile of the first. So have effects that are a noise of the stations.
        let is_noise =
            kind.is_some() || matches!(self.own, Diagonal::Stations(_)) && model.block_of(index) == Some(0);
        let (field, place) = model.field_of(if is_noise { model.nuggets()[0] } else { index });
        let profile = match model.fields().nth(field) {
            Some(field) => Profile::derivative(field, place, unit),
            None => Profile::zero(model.fields().next().expect("a model has a field")),
        };
        let directed = Directed::new(model, index, unit).map(Box::new);
        let own = match (&self.own, kind) {
            (Diagonal::Stations(noise), Some(kind)) => Diagonal::Slopes(noise.clone(), kind),
            (_, Some(kind)) if model.kinds() > 1 => Diagonal::Kind(kind),
            (&Diagonal::Known(factor), _) if let Role::Scale(term) = model.role(index) => {
                Diagonal::Scale(factor, term)
            }
            _ => Diagonal::Constant,
        };
        Self { directed, own, is_derivative: true, ..Self::of(model, vec![profile]) }.sealed()
    }

    /// Whether it was made by [`Self::derivative`].
    pub fn is_derivative(&self) -> bool {
        self.is_derivative
    }

    /// Whether it is a derivative that is zero off the diagonal, as that by the nugget is.
    pub fn is_diagonal(&self) -> bool {
        self.is_derivative
            && self.directed.is_none()
            && self.profiles.iter().all(|profile| profile.factor == 0.0)
    }

    /// That of its model. The entries are those of values that have been divided by it.
    pub fn scale(&self) -> &Scale {
        &self.scale
    }

    /// The model that it was prepared for.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// Its model's covariance in double-double, if the family has that. For a derivative it is that derivative, to a sixteenth of its
    /// [error](Self::derivative_error) in double, or nothing if it is [directed](Self::is_directed).
    pub fn precise(&self) -> Option<&Arc<Precise>> {
        let make = || match self.is_derivative {
            true => Precise::of(&self.model, self.profiles.clone()).filter(|_| self.directed.is_none()),
            false => Precise::new(&self.model),
        };
        self.precise.get_or_init(|| make().map(Arc::new)).as_ref()
    }

    /// A bound on the error of every entry of the covariance among these sites, the rounding of their distances
    /// and of the diagonal included. The diagonal is held against the [precise noise](Self::precise_noise).
    pub fn entry_error(&self, sites: &Sites) -> f64 {
        let (model, roundings) = (self.model(), sites.distance_roundings());
        let of_field =
            |field: Model| field.variance() * field.family().table_accuracy(field.shape(), roundings);
        let sums = (model.fields().count() - 1) as f64;
        let between =
            model.fields().map(of_field).sum::<f64>() + sums * SUM_ROUNDINGS * ROUNDOFF * model.sill();
        let rounded =
            if sites.has_own_noise() { (3.0 + sums) * self.sill } else { (1.0 + sums) * self.diagonal };
        (between + self.placement_error(sites)).max(ROUNDOFF * rounded)
    }

    /// For a [derivative](Self::derivative), a bound on the error of every entry. It takes the sites as exactly placed.
    pub fn derivative_error(&self, sites: &Sites) -> f64 {
        let of_field = |profile: &Profile| {
            profile.factor.abs()
                * profile.model.family().derivative_accuracy(&profile.scaled(), sites.distance_roundings())
        };
        // Summing two tables rounds their coefficients again, which costs less than making them did.
        let tables = self.profiles.len() as f64 * self.profiles.iter().map(of_field).sum::<f64>();
        tables + self.directed.as_ref().map_or(0.0, |directed| directed.error(sites))
    }

    /// The part of [`Self::entry_error`] which comes from the [blur](Sites::blur) of the sites. No precision takes it away.
    pub fn placement_error(&self, sites: &Sites) -> f64 {
        self.model.placement_error(sites)
    }

    /// If this is a mixture of Gaussians `exp(-rate * distance^2)`, a bound on the total weight, in size, of those
    /// whose rates lie between these two.
    pub fn gaussian_weight(&self, rates: [f64; 2]) -> Option<f64> {
        let of_field = |profile: &Profile| {
            let Profile { model, factor, .. } = profile;
            let in_ranges = rates.map(|rate| rate * model.range() * model.range());
            Some(factor.abs() * model.family().gaussian_weight(&profile.scaled(), in_ranges)?)
        };
        let directed = |it: &Directed| {
            let fields = self.model.fields().map(|field| of_field(&Profile::covariance(field)));
            Some(it.size() * fields.sum::<Option<f64>>()?)
        };
        Some(
            self.profiles.iter().map(of_field).sum::<Option<f64>>()?
                + self.directed.as_deref().map_or(Some(0.0), directed)?,
        )
    }

    /// About the most by which two of its entries off the diagonal differ, among sites that are at most `diameter` apart.
    pub fn swing(&self, diameter: f64) -> f64 {
        let distances = (0..SWING_HALVINGS).map(|halvings| libm::scalbn(diameter, -halvings));
        let swing = |it: &Self| {
            let change = |distance: f64| {
                (it.at_squared_distance(distance * distance) - it.at_squared_distance(0.0)).abs()
            };
            distances.clone().map(change).fold(0.0, f64::max)
        };
        swing(self) + self.directed.as_ref().map_or(0.0, |it| it.size() * swing(&it.slope))
    }

    /// Whether it depends on the direction between two sites, as a derivative by a parameter of the metric does. Some of
    /// its [Gaussians](Self::gaussian_weight) are then multiplied by their rate and by a quadratic form in the gaps
    /// between the sites, which is no larger than the squared distance.
    pub fn is_directed(&self) -> bool {
        self.directed.is_some()
    }

    /// What the [family says](crate::Family::branch_cut) of the covariance: bounds that add up to one on it, each with the range by
    /// which its `t` is measured. Nothing if it is [directed](Self::is_directed).
    pub fn branch_cut(&self) -> Option<Vec<(BranchCut, f64)>> {
        let mut all = Vec::new();
        for profile @ Profile { model, factor, .. } in self.profiles.iter().filter(|it| it.factor != 0.0) {
            let times = |cut: BranchCut| BranchCut {
                imaginary: factor.abs() * cut.imaginary,
                size: factor.abs() * cut.size,
                ..cut
            };
            all.extend(
                model
                    .family()
                    .branch_cut(&profile.scaled())?
                    .into_iter()
                    .map(|cut| (times(cut), model.range())),
            );
        }
        self.directed.is_none().then_some(all)
    }

    /// Its Taylor series in `x` at a squared distance times `1 + x`, if the [family has that](crate::Family::series). It lacks any
    /// [directed](Self::is_directed) part.
    pub fn series(&self, squared_distance: f64) -> Option<[Twofold; SERIES_TERMS]> {
        self.profiles.iter().try_fold([Twofold::ZERO; SERIES_TERMS], |sum, profile| {
            profile.series(squared_distance).map(|own| std::array::from_fn(|k| sum[k] + own[k]))
        })
    }

    /// The most by which a coefficient of that series is off (Lemma 38).
    pub fn series_error(&self) -> f64 {
        let of_curve = |profile: &Profile| match profile.curve {
            Curve::Correlation => Precise::FULL_ACCURACY,
            Curve::Slope => 2.0 * SERIES_TERMS as f64 * Precise::FULL_ACCURACY,
            Curve::ByShape(_) => profile.model.family().derivative_accuracy(&profile.scaled(), 0.0) / 16.0,
        };
        self.profiles.iter().map(|profile| profile.factor.abs() * of_curve(profile)).sum()
    }

    fn of(model: Model, profiles: Vec<Profile>) -> Self {
        let ranges = || profiles.iter().map(|profile| profile.model.range());
        let middle = ranges().reduce(|a, b| a.sqrt() * b.sqrt()).expect("there is a field");
        let reach = profiles.iter().zip(ranges()).map(|(it, range)| it.reach() * (range / middle).powi(2));
        Self {
            model,
            directed: None,
            diagonal: profiles.iter().map(|profile| profile.diagonal).sum(),
            own: Diagonal::Constant,
            nuggets: model.nugget_values(),
            scale: model.scale(),
            sill: model.sill(),
            is_derivative: false,
            far_away: profiles.iter().map(Profile::far_away).sum(),
            octaves: Box::new([const { OnceLock::new() }; OCTAVES]),
            table: Table::new(middle, reach.fold(0.0, f64::max)),
            profiles,
            evaluator: Evaluator::new(tile::arithmetic()),
            kernels: std::array::from_fn(|used| Kernel::new(tile::arithmetic(), used)),
            precise: OnceLock::new(),
            seal: 0,
        }
        .sealed()
    }

    fn checksum(&self) -> u64 {
        let Self { model, profiles, diagonal, own, nuggets, scale, sill, far_away, .. } = self;
        checksum_of(&(
            model,
            profiles,
            diagonal,
            own,
            nuggets,
            scale,
            sill,
            far_away,
            self.directed.as_ref().map(|it| (it.weights, it.rest)),
        ))
    }

    fn sealed(self) -> Self {
        Self { seal: self.checksum(), ..self }
    }

    /// The covariance of two different measurements, so without the nugget. It lacks any [directed](Self::is_directed) part.
    #[inline(always)]
    pub fn at_squared_distance(&self, squared_distance: f64) -> f64 {
        match self.octave((squared_distance.to_bits() >> OCTAVE_SHIFT) as usize) {
            Some(octave) => octave.at(squared_distance),
            None => self.profiles.iter().map(|profile| profile.at(squared_distance)).sum(),
        }
    }

    /// Replaces squared distances by [their covariances](Self::at_squared_distance).
    pub fn at_squared_distances(&self, panel: &mut [[f64; PANEL]]) {
        self.evaluator.at_squares(self, panel);
    }

    /// A block of the covariance matrix, with the nugget wherever the row's index is the column's.
    pub fn tile(&self, sites: &Sites, rows: Range<usize>, cols: Range<usize>) -> Dense {
        Dense::from_panels(rows.len(), cols.len(), self.panels(sites, rows, cols))
    }

    /// Writes any panel of such a [tile](Self::tile), for a reader that does not need to keep it.
    #[inline]
    pub fn panels(
        &self,
        sites: &Sites,
        rows: Range<usize>,
        cols: Range<usize>,
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let fill = self.panels_between((sites, rows.clone()), (sites, cols.clone()));
        move |p, panel| {
            fill(p, panel);
            let first = rows.start + p * PANEL;
            self.add_nugget(sites, first..rows.end.min(first + PANEL), cols.clone(), panel);
        }
    }

    /// One whole panel from this row and column on, for a reader that wants only a few columns at a time.
    pub fn panel(&self, sites: &Sites, row: usize, column: usize, panel: &mut [[f64; PANEL]]) {
        let (mut rows, cols) = ([&[0.0; PANEL]; PARTS], column..column + panel.len());
        for (lanes, part) in rows.iter_mut().zip(sites.parts_in(row..row + PANEL)) {
            *lanes = part.first_chunk().expect("the panel is whole");
        }
        let columns = sites.parts_in(cols.clone());
        if sites.has_fourth() {
            self.fill_in_four((sites, row..row + PANEL), (sites, column), panel);
        } else {
            self.fill(sites.parts_used(), &rows, &columns, panel);
        }
        self.add_nugget(sites, row..row + PANEL, cols, panel);
    }

    fn add_nugget(&self, sites: &Sites, rows: Range<usize>, cols: Range<usize>, panel: &mut [[f64; PANEL]]) {
        for index in rows.start.max(cols.start)..rows.end.min(cols.end) {
            panel[index - cols.start][index - rows.start] = self.diagonal_at(sites, index);
        }
    }

    /// The covariances between two sets of sites, with no nugget, as prediction needs them.
    pub fn between(&self, rows: (&Sites, Range<usize>), cols: (&Sites, Range<usize>)) -> Dense {
        Dense::from_panels(rows.1.len(), cols.1.len(), self.panels_between(rows, cols))
    }

    /// Writes any panel of [those](Self::between).
    #[inline]
    pub fn panels_between(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, cols): (&Sites, Range<usize>),
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let (row_parts, columns) = (row_sites.parts_in(rows.clone()), col_sites.parts_in(cols.clone()));
        let fill =
            self.panels_of_parts(row_parts, columns, row_sites.parts_used().max(col_sites.parts_used()));
        let has_kernel = !row_sites.has_fourth() && !col_sites.has_fourth();
        move |index, panel| {
            geometry::checkpoint();
            match has_kernel {
                true => fill(index, panel),
                false => self.fill_in_four(
                    (row_sites, rows.start + index * PANEL..rows.end),
                    (col_sites, cols.start),
                    panel,
                ),
            }
        }
    }

    /// Writes any panel of the covariances between two sets of points, with no nugget. They are given as the
    /// [parts](Sites::parts) of sites are. Parts from `parts_used` on must be zero.
    #[inline]
    pub fn panels_of_parts(
        &self,
        row_parts: [&[f64]; PARTS],
        columns: [&[f64]; PARTS],
        parts_used: usize,
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let rows = row_parts[0].len();
        move |index, panel| {
            let (first, last) = (index * PANEL, rows - 1);
            if first + PANEL <= rows {
                let whole = row_parts.map(|part| &part.as_chunks().0[index]);
                return self.fill(parts_used, &whole, &columns, panel);
            }
            // Padding repeats the last site, so that it asks for no octave of its own.
            let padded: [_; PARTS] =
                row_parts.map(|part| std::array::from_fn(|lane| part[last.min(first + lane)]));
            self.fill(parts_used, &padded.each_ref(), &columns, panel);
        }
    }

    #[inline(always)]
    fn fill(&self, parts_used: usize, rows: &Rows, columns: &Columns, panel: &mut [Column]) {
        match self.directed.as_ref().and_then(|directed| directed.rest) {
            Some(_) => panel.fill([0.0; PANEL]),
            None => self.kernels[parts_used].fill(self, rows, columns, panel),
        }
        if let Some(directed) = &self.directed {
            directed.add(parts_used, rows, columns, panel);
        }
    }

    #[inline(always)]
    fn octave(&self, exponent: usize) -> Option<&Octave> {
        let exponent = exponent % OCTAVES;
        let make = || tile::made_twice(|| self.tabulate(exponent).map(Sealed::from).ok_or(())).ok();
        Some(self.octaves[exponent].get_or_init(make).as_ref()?)
    }

    /// The octave of squared distances whose biased exponent is `exponent`.
    fn tabulate(&self, exponent: usize) -> Option<Box<Octave>> {
        geometry::checkpoint();
        let mut sum = self.profiles[0].tabulate(exponent)?;
        for profile in &self.profiles[1..] {
            sum.add(&*profile.tabulate(exponent)?);
        }
        Some(sum)
    }
}
