//! What the tasks of each round do. A round has a task for each region, or else one for each batch of vectors.
//!
//! A region's columns are never sent. They stay in a cache, and an heir that needs them makes them again, with the same bits.
//! A task that is sent no vectors makes none, so the rounds after a solution has converged cost nothing.

use std::sync::{Arc, OnceLock};

use check::{ModeSums, Moments, Sums};
use geometry::Panel;
use graph::class::Node;
use graph::{Failure, Regressed};
use itertools::Itertools;
use problem::setup::Setup;
use problem::{Source, Targets};
use tile::rows::Rows;
use tile::{Intact, Sealed};

use crate::aims::Effort;
use crate::columns::{Columns, places_in, union};
use crate::complete::Complete;
use crate::entries::variables;
use crate::exchange::{Made, Parcel, joined, pieces};
use crate::gaps::{self, Probes};
use crate::gradient::Parts;
use crate::ground::{Ground, Stream};
use crate::modes::InSpace;
use crate::solution::{Progress, Solution};
use crate::targets::Wanted;
use crate::variances::Explaining;
use crate::vectors::{Batches, Reaches};
use crate::windows::{self, Window};

/// One attempt on one node.
pub struct Run {
    pub setup: Arc<Setup>,
    pub panel: Arc<Sealed<Panel>>,
    pub source: Arc<Source>,
    pub predicts: bool,
    /// Unless it leaves out rows.
    targets: Option<Arc<Targets>>,
    wanted: OnceLock<Wanted>,
    effort: Effort,
    ground: OnceLock<Result<Ground, Failure>>,
    regions: Vec<OnceLock<Result<Region, Failure>>>,
}

struct Region {
    complete: Complete,
    /// Those of its gaps.
    windows: Vec<Window>,
    /// The variables of all its windows, of both kinds.
    variables: Vec<u32>,
    gaps: Vec<u32>,
    of_gaps: OnceLock<Result<Columns, Failure>>,
    of_map: OnceLock<Result<Vec<Window>, Failure>>,
}

/// The parcels of the [first round](Task::factor).
#[derive(Clone, Copy)]
pub enum Announced {
    Reaches,
    Traces,
}

/// What a [step of the solution](Task::refine) has after the residuals. Each takes as many parcels as there are regions.
#[derive(Clone, Copy)]
pub enum Refined {
    Solution = 1,
    OnGaps,
    Products,
    /// In a rough evaluation, those of the values' solution under each derivative.
    Images,
    /// This takes only one.
    Forms,
}

impl Intact for Run {
    fn is_intact(&self) -> bool {
        let regions = self.regions.iter().filter_map(OnceLock::get).flatten();
        let mut columns =
            regions.flat_map(|it| it.of_gaps.get().into_iter().flatten().chain([&it.complete.columns]));
        columns.all(Intact::is_intact)
            && self.ground.get().into_iter().flatten().all(Intact::is_intact)
            && self.panel.is_intact()
            && self.wanted.is_intact()
    }
}

impl Run {
    pub fn new(
        setup: Arc<Setup>,
        source: Arc<Source>,
        panel: Arc<Sealed<Panel>>,
        (regions, effort): (usize, Effort),
    ) -> Self {
        let regions = (0..regions).map(|_| OnceLock::new()).collect();
        Self {
            setup,
            panel,
            source,
            effort,
            predicts: false,
            targets: None,
            wanted: OnceLock::new(),
            ground: OnceLock::new(),
            regions,
        }
    }

    /// The same, but it predicts at some `targets`, or else leaves out each row.
    pub fn predicting(self, targets: Option<Arc<Targets>>) -> Self {
        Self { predicts: true, targets, ..self }
    }

    /// How many rows it predicts.
    pub fn predictions(&self) -> usize {
        let panel = self.targets.as_ref().and_then(|it| it.panel.as_ref()).unwrap_or(&self.panel);
        usize::from(self.predicts) * panel.rows.len()
    }

    pub fn wanted(&self, ground: &Ground) -> &Wanted {
        self.wanted.get_or_init(|| Wanted::new(ground, &self.panel, self.targets.clone()))
    }

    pub fn regions(&self) -> usize {
        self.regions.len()
    }

    pub fn ground(&self) -> Result<&Ground, Failure> {
        let new = || {
            Ground::new(
                self.setup.clone(),
                (&self.source.dataset.marked(), &self.panel),
                self.regions(),
                self.effort,
            )
        };
        kept(&self.ground, new)
    }
}

fn kept<T>(
    slot: &OnceLock<Result<T, Failure>>,
    new: impl FnOnce() -> Result<T, Failure>,
) -> Result<&T, Failure> {
    slot.get_or_init(new).as_ref().map_err(|&failure| failure)
}

fn of_modes(found: ModeSums) -> Sums {
    Sums { modes: Some(found.into()), ..Sums::default() }
}

fn moments(probes: &Rows, images: &Rows) -> Moments {
    let [g, z] = [probes, images].map(|all| all.transposed_tile(0..all.count()));
    Moments::of(&g, z, 0, 0)
}

/// One task of a round.
pub struct Task<'a> {
    pub run: &'a Run,
    pub ground: &'a Ground,
    /// Nothing in a rough evaluation.
    pub node: Option<&'a Node>,
    /// That of its region, or of its batch.
    pub number: usize,
    /// The vectors that the round works on.
    pub batches: Batches,
}

type Outcome = Result<Made, Failure>;

/// The tasks of a region.
impl Task<'_> {
    fn region(&self) -> Result<&Region, Failure> {
        kept(&self.run.regions[self.number], || {
            let (ground, cell) = (self.ground, self.ground.regions[self.number]);
            let mut makers = ground.correlations.each_ref().map(|it| it.maker());
            let own = windows::of_complete(ground, &mut makers[0], cell)?;
            let windows = windows::of_gaps(ground, &mut makers[0], cell)?;
            let complete = Complete::new(ground, &mut makers, &own)?;
            tracing::debug!(
                order = own.iter().map(|it| variables(&ground.cells, &it.pieces).len()).sum::<usize>()
                    / own.len(),
                "complete window"
            );
            self.keep(&complete.columns, &complete.sums)?;
            let each = windows
                .iter()
                .map(|it| [variables(&ground.cells, &it.pieces), windows::gaps_in(ground, it)])
                .collect_vec();
            let variables = union(each.iter().map(|it| &it[0]).chain([&complete.columns.reach]));
            Ok(Region {
                gaps: union(each.iter().map(|it| &it[1])),
                complete,
                windows,
                variables,
                of_gaps: OnceLock::new(),
                of_map: OnceLock::new(),
            })
        })
    }

    fn keep(&self, columns: &Columns, sums: &Sums) -> Result<(), Failure> {
        let Some(node) = self.node else { return Ok(()) };
        node.count_regression(Regressed { flops: sums.flops, ..Default::default() });
        node.memory.take(columns.bytes())
    }

    fn of_gaps(&self) -> Result<&Columns, Failure> {
        let region = self.region()?;
        kept(&region.of_gaps, || {
            let (columns, sums) = gaps::factor(self.ground, &region.windows, None)?;
            self.keep(&columns, &sums).map(|()| columns)
        })
    }

    /// In each mode, normal vectors with a row for each of some columns.
    fn probes(&self, stream: Stream, columns: &Columns) -> Vec<Rows> {
        let mut draw = self.ground.draw(stream, self.number);
        (0..columns.modes())
            .map(|_| Rows::from_fn(columns.count(), self.batches.vectors, |_, _| draw()))
            .collect()
    }

    /// The parcels of the columns' sums with those.
    fn coloured(&self, stream: Stream, columns: &Columns) -> Vec<Parcel> {
        self.batches.split(&columns.colour(&self.probes(stream, columns)))
    }

    /// Chooses its windows, and makes its columns of `U`.
    pub fn factor(&self) -> Outcome {
        let (Region { complete, variables, gaps, .. }, mut parts) =
            (self.region()?, Parts::zeros(self.ground));
        parts.traces.entries_mut().copy_from_slice(&complete.traces);
        let reaches = Reaches::parcel([&complete.columns.reach, variables, gaps]);
        Ok(Made { parcels: vec![reaches, parts.parcel()], sums: Some(complete.sums.clone()) })
    }

    /// `Ug`.
    pub fn draw(&self, stream: Stream) -> Outcome {
        Ok(self.coloured(stream, &self.region()?.complete.columns).into())
    }

    /// From `Sigma Ug`, and from `Ug` at the gaps: the images of `F`, its columns of `V` with their excess, and then `Vg`.
    pub fn check_complete(&self, products: Vec<Parcel>, at_gaps: &[Parcel]) -> Outcome {
        let Region { complete: Complete { columns, .. }, windows, variables, gaps, of_gaps, .. } =
            self.region()?;
        let products = self.batches.join(&{ products }, variables.len(), self.ground.grid.times());
        let (places, mut found) = (places_in(variables, &columns.reach).collect_vec(), ModeSums::default());
        let images =
            columns.whiten(&products.iter().map(|it| it.select(places.iter().copied())).collect_vec());
        for (probes, images) in self.probes(Stream::Complete, columns).iter().zip(images) {
            found.complete.add(&moments(probes, &images));
        }
        if gaps.is_empty() {
            return Ok(Made { parcels: Vec::new(), sums: Some(of_modes(found)) });
        }
        let at_gaps = (&gaps[..], self.batches.join(at_gaps, gaps.len(), 1).remove(0));
        let (columns, mut sums) =
            gaps::factor(self.ground, windows, Some(&Probes { products: (variables, products), at_gaps }))?;
        sums.add(&of_modes(found));
        let columns = kept(of_gaps, || self.keep(&columns, &sums).map(|()| columns))?;
        Ok(Made { parcels: self.coloured(Stream::Gaps, columns), sums: Some(sums) })
    }

    /// From `HVg`: the images of `G`.
    pub fn check_gaps(&self, products: &[Parcel]) -> Outcome {
        let (columns, mut found) = (self.of_gaps()?, ModeSums::default());
        if columns.count() > 0 {
            let images = columns.whiten(&self.batches.join(products, columns.reach.len(), 1));
            found.gaps = moments(&self.probes(Stream::Gaps, columns)[0], &images[0]);
        }
        Ok(Made { parcels: Vec::new(), sums: Some(of_modes(found)) })
    }

    /// `V` times the probes of the traces, from the `first` on.
    pub fn draw_gaps(&self, first: usize) -> Outcome {
        let columns = self.of_gaps()?;
        let all = self.ground.trace_probes(self.number, columns.count());
        let some = Rows::from_fn(all.count(), self.batches.vectors, |r, c| all[r][first + c]);
        Ok(self.batches.split(&columns.colour(&[some])).into())
    }

    /// Makes its columns of `V`, without a check.
    pub fn factor_gaps(&self) -> Outcome {
        let region = self.region()?;
        let (columns, sums) = gaps::factor(self.ground, &region.windows, None)?;
        kept(&region.of_gaps, || Ok(columns))?;
        Ok(Made { parcels: Vec::new(), sums: Some(sums) })
    }

    /// `UU'` times some values, or if they `are_gaps`, `VV'`. If they `inform`, they are the derivatives' images, and a last
    /// parcel has what they add to the information.
    pub fn solve(&self, values: Vec<Parcel>, Solving { are_gaps, inform }: Solving) -> Outcome {
        if values[0].is_empty() {
            return Ok(Made::default());
        }
        let (columns, sign) =
            if are_gaps { (self.of_gaps()?, -1.0) } else { (&self.region()?.complete.columns, 1.0) };
        let (values, mut parts) =
            (self.batches.join(&{ values }, columns.reach.len(), columns.modes()), Parts::zeros(self.ground));
        let all = columns.solve(&{ values }, |whitened| {
            if inform {
                parts.add_information(sign, whitened);
            }
        });
        Ok(self.batches.split(&all).into_iter().chain(inform.then(|| parts.parcel())).collect_vec().into())
    }
}

#[derive(Clone, Copy)]
pub struct Solving {
    pub are_gaps: bool,
    pub inform: bool,
}

/// The tasks of a batch.
impl Task<'_> {
    fn vectors(&self) -> usize {
        self.batches.range(self.number).len()
    }

    /// Of the widest batch, so that all are multiplied by the very same matrix.
    fn columns(&self) -> usize {
        self.batches.each * self.ground.grid.times()
    }

    /// The complete panel's matrix times some weights, and `epsilon` of Lemma 57.
    fn times(&self, weights: &Rows) -> Result<(Rows, f64), Failure> {
        let (Ground { modes, grid, correlations, sites, .. }, ground) = (self.ground, self.ground);
        let (product, errors) = ground.product(InSpace::Correlation, self.columns()).times(weights)?;
        let rounding = errors.magnified.max(correlations[0].covariance.entry_error(sites));
        let error = modes.length() * (errors.squares.sqrt() + grid.stations() as f64 * rounding)
            + ground.knots.gaps.error * (grid.gaps() as f64).sqrt();
        Ok((ground.add_noise(weights, product), error))
    }

    /// From `Ug`: for each region its product with the matrix, and then for each its entries at the gaps.
    pub fn multiply(&self, drawn: Vec<Parcel>, [columns, windows, gaps]: &[Reaches; 3]) -> Outcome {
        let weights = columns.weights(self.ground, &{ drawn }, self.vectors());
        let (product, operator) = self.times(&weights)?;
        let at_gaps = gaps.deal_gaps(&self.ground.at_gaps(&{ weights }));
        let parcels = windows.deal(self.ground, &product).into_iter().chain(at_gaps).collect();
        Ok(Made { parcels, sums: Some(of_modes(ModeSums { operator, ..ModeSums::default() })) })
    }

    /// Takes values at the gaps to the complete panel.
    pub fn spread(&self, fills: &[Parcel], [columns, _, gaps]: &[Reaches; 3]) -> Outcome {
        if fills.iter().all(Vec::is_empty) {
            return Ok(Made::default());
        }
        let grid = &self.ground.grid;
        let mut values = Rows::zeros(grid.stations(), self.vectors() * grid.times());
        self.ground.add_fills(1.0, &gaps.fills(self.ground, fills, self.vectors()), &mut values);
        Ok(columns.deal(self.ground, &values).into())
    }

    /// From such values `b`, and from `UU'b`: the values that `UU'` takes to `U (I - F) U'b`.
    pub fn correct(
        &self,
        fills: &[Parcel],
        solved: Vec<Parcel>,
        [columns, _, gaps]: &[Reaches; 3],
    ) -> Outcome {
        let (product, operator) = self.times(&columns.weights(self.ground, &{ solved }, self.vectors()))?;
        let mut values = product.negated();
        self.ground.add_fills(2.0, &gaps.fills(self.ground, fills, self.vectors()), &mut values);
        let sums = Some(of_modes(ModeSums { operator, ..ModeSums::default() }));
        Ok(Made { parcels: columns.deal(self.ground, &values), sums })
    }

    /// The entries of some weights at the gaps, added to any that were there `before`.
    pub fn pick(&self, solved: Vec<Parcel>, before: &[Parcel], [columns, _, gaps]: &[Reaches; 3]) -> Outcome {
        if solved[0].is_empty() {
            return Ok(Made::default());
        }
        let mut picked = self.ground.at_gaps(&columns.weights(self.ground, &{ solved }, self.vectors()));
        let before = joined(before, picked.entries().len());
        tile::rows::add(picked.entries_mut(), 1.0, &before);
        Ok(gaps.deal_gaps(&picked).into())
    }

    /// The forms of the traces' probes, from the `first` on, with each derivative.
    pub fn trace(&self, first: usize, solved: Vec<Parcel>, [columns, ..]: &[Reaches; 3]) -> Outcome {
        let x = columns.weights(self.ground, &{ solved }, self.vectors());
        let (mut parts, mut derivatives) = (Parts::zeros(self.ground), 0..);
        self.ground.differentiate(&x, self.columns(), |image| {
            let (forms, nth) = (self.ground.gram(&x, &image), derivatives.next().expect("it has no end"));
            self.batches
                .range(self.number)
                .enumerate()
                .for_each(|(own, probe)| parts.of_gaps[first + probe][nth] = forms[own][own]);
        })?;
        Ok(vec![parts.parcel()].into())
    }

    /// From `Ug`, and from what the gaps explain of it: the images of the rest under each derivative.
    pub fn differentiate(
        &self,
        drawn: &[Parcel],
        explained: &[Parcel],
        [columns, ..]: &[Reaches; 3],
    ) -> Outcome {
        let ground = self.ground;
        let [mut x, explained] = [drawn, explained].map(|it| columns.weights(ground, it, self.vectors()));
        tile::rows::add(x.entries_mut(), -1.0, { explained }.entries());
        Ok(columns.deal(ground, &self.images(&x, self.vectors(), |_| ())?).into())
    }

    /// Those of the first few `vectors` of a batch, side by side. `look` is shown each image of the whole batch.
    fn images(&self, x: &Rows, vectors: usize, mut look: impl FnMut(&Rows)) -> Result<Rows, Failure> {
        let (count, times) = (self.ground.derivatives.len(), self.ground.grid.times());
        let (mut images, mut first) = (Rows::zeros(x.count(), vectors * count * times), 0);
        self.ground.differentiate(x, self.columns(), |image| {
            look(&image);
            for (row, vector) in itertools::iproduct!(0..x.count(), 0..vectors) {
                images[row][vector * count * times + first..][..times]
                    .copy_from_slice(&image[row][vector * times..][..times]);
            }
            first += times;
        })?;
        Ok(images)
    }

    /// One step of the solution. From the one `before`, it adds the regions' solution for its residuals, and takes off their
    /// changes of the fills and their solution for those. If that has converged, or `is_last`, it is checked.
    pub fn refine(
        &self,
        before: Option<[Vec<Parcel>; 4]>,
        is_last: bool,
        [columns, _, gaps]: &[Reaches; 3],
    ) -> Outcome {
        let (ground, vectors, regions) = (self.ground, self.vectors(), self.run.regions());
        let solution = match before {
            None => Solution::first(ground),
            Some([solution, ..]) if solution[0].is_empty() => return Ok(Made::default()),
            Some([solution, for_residuals, fills, for_fills]) => {
                let Solution { mut weights, fills: mut all } = Solution::of_pieces(ground, &{ solution });
                for (sign, solved) in [(1.0, for_residuals), (-1.0, for_fills)] {
                    tile::rows::add(
                        weights.entries_mut(),
                        sign,
                        columns.weights(ground, &solved, vectors).entries(),
                    );
                }
                tile::rows::add(all.entries_mut(), -1.0, gaps.fills(ground, &fills, vectors).entries());
                Solution { weights, fills: all }
            }
        };
        let sums = match solution.judge(ground, self.run.predicts, is_last)? {
            Progress::Ended(sums) => *sums,
            Progress::Residuals(residuals) => {
                let mut parcels = columns.deal(ground, &residuals);
                parcels.extend(pieces(&solution.parcel(), regions));
                parcels.extend(pieces(ground.at_gaps(&solution.weights).entries(), regions));
                return Ok(parcels.into());
            }
        };
        let (x, mut parts, mut forms) = (&solution.weights, Parts::zeros(ground), Vec::new());
        let informs = usize::from(!ground.aims.is_checked);
        let images =
            self.images(x, informs, |image| forms.extend_from_slice(ground.gram(x, image).entries()))?;
        parts.forms.entries_mut().copy_from_slice(&forms);
        let products = self
            .run
            .predicts
            .then(|| crate::map::products(ground, self.run.wanted(ground), x))
            .transpose()?;
        let long = [&[], &[], &[], products.as_deref().unwrap_or_default(), images.entries()];
        let parcels = long.into_iter().flat_map(|it| pieces(it, regions)).chain([parts.parcel()]).collect();
        Ok(Made { parcels, sums: Some(sums) })
    }

    /// Hands out the images that one of the `steps` has made.
    pub fn deal_images(&self, steps: &[Vec<Parcel>], [columns, ..]: &[Reaches; 3]) -> Outcome {
        let mut images = Rows::zeros(self.ground.grid.stations(), self.columns());
        let many = images.entries().len();
        steps.iter().for_each(|step| tile::rows::add(images.entries_mut(), 1.0, &joined(step, many)));
        Ok(columns.deal(self.ground, &images).into())
    }
}

/// The tasks of a map.
impl Task<'_> {
    /// A region's windows, with all their variables and all their gaps.
    fn of_map(&self) -> Result<(&[Window], [Vec<u32>; 2]), Failure> {
        let ground = self.ground;
        let windows = kept(&self.region()?.of_map, || {
            let (mut maker, groups) =
                (ground.correlations[0].maker(), &self.run.wanted(ground).layout.groups[self.number]);
            let window = |(block, targets): &(usize, Vec<u32>)| {
                let outermost = self.run.wanted(ground).outermost(&ground.cells[*block].bounds, targets);
                windows::of_map(ground, &mut maker, *block, outermost)
            };
            groups.iter().map(window).collect()
        })?;
        let each = windows
            .iter()
            .map(|it| [variables(&ground.cells, &it.pieces), windows::gaps_in(ground, it)])
            .collect_vec();
        Ok((windows, [0, 1].map(|nth| union(each.iter().map(|it| &it[nth])))))
    }

    /// For a region: `Ug`, then `Vg`, and then the reaches of those windows.
    pub fn draw_for_map(&self) -> Outcome {
        let (mut made, columns, (_, [variables, gaps])) =
            (self.draw(Stream::MapComplete)?, self.of_gaps()?, self.of_map()?);
        made.parcels.extend(self.coloured(Stream::MapGaps, columns));
        made.parcels.push(Reaches::parcel([&[], &variables, &gaps]));
        Ok(made)
    }

    /// For a batch, from those: three parcels for each region. They have `Sigma Ug + EVg`, and `Ug` at the gaps and the targets.
    pub fn multiply_for_map(
        &self,
        [drawn, fills, reaches]: [Vec<Parcel>; 3],
        [columns, _, filled]: &[Reaches; 3],
    ) -> Outcome {
        let (ground, wanted) = (self.ground, self.run.wanted(self.ground));
        let (weights, [_, windows, gaps]) =
            (columns.weights(ground, &{ drawn }, self.vectors()), Reaches::of_parcels(&reaches));
        let mut values = self.times(&weights)?.0;
        ground.add_fills(1.0, &filled.fills(ground, &fills, self.vectors()), &mut values);
        let mut parcels = windows.deal(ground, &{ values });
        parcels.extend(gaps.deal_gaps(&ground.at_gaps(&weights)));
        let product = wanted.new.as_ref().map(|it| {
            ground.product_on(
                &it.far_field,
                InSpace::Correlation,
                wanted.columns_at_once(weights.count(), weights.width()),
            )
        });
        let products = wanted.products(&weights, product)?.0;
        let of_region =
            |region| wanted.of_region(region).flat_map(|target| &products[target]).copied().collect();
        Ok(parcels.into_iter().chain((0..self.run.regions()).map(of_region)).collect_vec().into())
    }

    /// For a region, from those: what the rows explain of each target, and its bound.
    pub fn explain(&self, [values, at_gaps, at_targets]: [Vec<Parcel>; 3]) -> Outcome {
        let (ground, wanted, (windows, [variables, gaps])) =
            (self.ground, self.run.wanted(self.ground), self.of_map()?);
        let probes = &Probes {
            products: (&variables, self.batches.join(&{ values }, variables.len(), ground.grid.times())),
            at_gaps: (&gaps, self.batches.join(&at_gaps, gaps.len(), 1).remove(0)),
        };
        let products = &self.batches.join(&at_targets, wanted.of_region(self.number).count(), 1)[0];
        // The probes would not see every fault in a variance, so it is worked out twice.
        let [first, second] = ground.correlations.each_ref().map(|entries| {
            Explaining { ground, wanted, probes }.of_region(entries, (self.number, windows), products)
        });
        let (first, second) = (first?, second?);
        if first.iter().map(|it| it.to_bits()).eq(second.iter().map(|it| it.to_bits())) {
            Ok(vec![first].into())
        } else {
            Err(Failure::Damaged)
        }
    }

    /// Puts those of all regions in the targets' order.
    pub fn explained(&self, parcels: &[Parcel]) -> Parcel {
        let wanted = self.run.wanted(self.ground);
        let mut all = vec![[0.0; 2]; wanted.count()];
        for (region, parcel) in parcels.iter().enumerate() {
            wanted.of_region(region).zip(parcel.as_chunks().0).for_each(|(target, &pair)| all[target] = pair);
        }
        all.into_flattened()
    }
}
