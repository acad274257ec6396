//! A problem whose rows are in their [stored form](geometry::stored). What takes a pass over them all is a survey of its pieces.

use std::ops::Range;
use std::sync::Arc;

use covariance::{
    AllRows, Design, Logs, Mean, MeanError, NoiseSample, Noises, Products, Terms, Untransformed, ValueGroups,
};
use farfield::Frame;
use geometry::Paged;
use geometry::stored::{CHUNK, Form, Life, Rows, Survey};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Intact, Twofold};

use crate::effects::Counted;

/// What only such a problem has.
pub struct Stored {
    /// Its rows.
    pub form: Form,
    /// Each row's value, as [`Form::along_rows`] lists them.
    pub values: Paged<f64>,
    /// The sites of each span, and the frame round them.
    pub frames: Paged<(Range<usize>, Frame)>,
}

impl Intact for Stored {
    fn is_intact(&self) -> bool {
        self.form.is_intact() && self.values.is_intact() && self.frames.is_intact()
    }
}

/// Where the rows of some runs of sites are in the uploaded file.
pub struct InFile {
    /// Each row's number there, in the order of the sites. To read one is to fetch them all.
    rows: Paged<u32>,
    /// Where the rows of each run start among those, and where the last one's end.
    starts: Paged<usize>,
    run: usize,
}

impl InFile {
    /// For runs of this many sites, which is a power of two.
    pub fn new(form: &Form, run: usize) -> Self {
        let (own, count) = (form.clone(), form.rows());
        let rows = Paged::lazy(count, count.next_power_of_two(), move |_| own.in_file());
        Self { rows, starts: form.survey(Starts(run)).into(), run }
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Those of one run. Only reading one fetches anything.
    pub fn of_run(&self, sites: Range<usize>) -> impl ExactSizeIterator<Item = u32> {
        let nth = sites.start / self.run;
        (self.starts[nth]..self.starts[nth + 1]).map(|row| self.rows[row])
    }
}

impl Intact for InFile {
    fn is_intact(&self) -> bool {
        self.rows.is_intact() && self.starts.is_intact()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Starts(usize);

impl Survey for Starts {
    /// Some runs, each with some of its rows.
    type Part = Vec<[usize; 2]>;
    type Total = Vec<usize>;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Self::Part {
        let step = self.0.min(CHUNK);
        let count = |first: usize| {
            let (chunk, last) = (form.chunk(first / CHUNK), sites.end.min(first + step) - 1);
            [first / self.0, chunk.of_site(last % CHUNK).end - chunk.of_site(first % CHUNK).start]
        };
        sites.clone().step_by(step).map(count).collect()
    }

    fn total(&self, form: &Form, parts: Vec<Self::Part>) -> Vec<usize> {
        let (mut starts, mut end) = (vec![0; form.sites.div_ceil(self.0) + 1], 0);
        for [run, rows] in parts.into_iter().flatten() {
            end += rows;
            starts[run + 1] = end;
        }
        starts
    }
}

/// The design of a mean. Each page of its vectors is made when it is first read.
pub(crate) fn design(form: &Form, mean: &Mean) -> Result<Design, MeanError> {
    let intercept = mean.intercept;
    let vector = |weights: Vec<f64>| form.along_rows(move |rows| terms(intercept, rows).combined(&weights));
    mean.validate(form.rows())?;
    Design::of_rows(mean, &Surveyed { form, intercept }, vector)
}

/// The values, ready to be transformed, with the basis of a `plain` design.
pub(crate) fn untransformed(form: &Form, values: Paged<f64>, plain: Arc<Design>) -> Untransformed {
    let groups = form.survey(AllValues(plain.mean().clone()));
    Untransformed::of_groups(values, plain, groups)
}

/// Names a design of a stored form, so that the home of a piece can make it too.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Vectors {
    mean: Mean,
    shift: Option<f64>,
    has_slopes: bool,
    has_levels: bool,
}

impl Vectors {
    pub fn of(design: &Design) -> Self {
        let has_slopes = design.vectors().len() > 1 + design.regressors();
        Self {
            mean: design.mean().clone(),
            shift: design.logs().map(Logs::shift),
            has_slopes,
            has_levels: design.blocks().0[0] > 0,
        }
    }

    pub fn design(&self, form: &Form) -> Design {
        let make = || {
            let mut design = design(form, &self.mean)?;
            if let Some(shift) = self.shift {
                let given = untransformed(form, form.along_rows(Rows::values), design.into());
                design = Logs::new(given.into(), shift)?.design(self.has_slopes);
            }
            Counted::of_stored(form, self.has_levels).map(|effects| effects.added_to(design))
        };
        make().expect("it has been made before")
    }
}

fn terms(intercept: bool, rows: &Rows) -> Terms {
    Terms::new(intercept, rows.covariates(), rows.values(), rows.noise())
}

fn chunks(form: &Form, sites: Range<usize>) -> impl Iterator<Item = Rows> {
    sites.step_by(CHUNK).map(|first| form.chunk(first / CHUNK))
}

struct Surveyed<'a> {
    form: &'a Form,
    intercept: bool,
}

impl AllRows for Surveyed<'_> {
    fn products(&self, asked: &Products) -> Vec<Twofold> {
        self.form.survey(AllProducts(self.intercept, asked.clone()))
    }

    fn noises(&self) -> Noises {
        self.form.store.recipe.marks.noise.as_ref().map(|_| self.form.survey(AllNoises)).unwrap_or_default()
    }
}

/// With or without an intercept.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllProducts(bool, Products);

impl Survey for AllProducts {
    type Part = Vec<Twofold>;
    type Total = Vec<Twofold>;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Self::Part {
        self.total(form, chunks(form, sites).map(|rows| terms(self.0, &rows).products(&self.1)).collect())
    }

    fn total(&self, _: &Form, parts: Vec<Self::Part>) -> Self::Total {
        (0..parts[0].len()).map(|nth| parts.iter().map(|part| part[nth]).sum()).collect()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllNoises;

impl Survey for AllNoises {
    type Part = Noises;
    type Total = Noises;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Noises {
        self.total(form, chunks(form, sites).map(|rows| terms(false, &rows).noises()).collect())
    }

    fn total(&self, _: &Form, parts: Vec<Noises>) -> Noises {
        parts.into_iter().fold(Noises::default(), Noises::joined)
    }
}

/// The known noise and the kinds of sites that are not stations.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownNoise;

impl Survey for KnownNoise {
    type Part = NoiseSample;
    type Total = NoiseSample;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> NoiseSample {
        NoiseSample::of_known(&form.unpadded_sites(), sites, &Default::default())
    }

    fn total(&self, _: &Form, parts: Vec<NoiseSample>) -> NoiseSample {
        parts.into_iter().reduce(NoiseSample::joined).expect("there is a piece")
    }
}

/// The values that the groups are drawn from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SomeValues;

impl Survey for SomeValues {
    type Part = Vec<f64>;
    type Total = ValueGroups;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Vec<f64> {
        let sample =
            |rows: Rows| ValueGroups::sample(form.rows(), rows.in_file().into_iter().zip(rows.values()));
        chunks(form, sites).map(sample).concat()
    }

    fn total(&self, _: &Form, parts: Vec<Vec<f64>>) -> ValueGroups {
        ValueGroups::new(parts.concat())
    }
}

/// The groups of the values, with the sums of the basis of a mean that the rows are known to support.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllValues(pub Mean);

impl Survey for AllValues {
    type Part = ValueGroups;
    type Total = ValueGroups;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> ValueGroups {
        let (mut groups, design) =
            (form.survey(SomeValues), design(form, &self.0).expect("it has been made before"));
        for nth in sites.step_by(CHUNK).map(|first| first / CHUNK) {
            let rows = form.chunk(nth);
            groups.add(
                itertools::izip!(rows.in_file(), rows.values(), form.rows_of_chunk(nth)),
                design.basis_vectors(),
            );
        }
        groups
    }

    fn total(&self, _: &Form, parts: Vec<ValueGroups>) -> ValueGroups {
        parts.into_iter().reduce(ValueGroups::joined).expect("there is a piece")
    }
}
