//! What is predicted: the field at new sites and times, or each row from the others (Lemma 60).
//!
//! Either way a *target* is a vector `c` on the complete panel. In each mode it is a multiple of a site's correlations with the
//! stations, plus a multiple of one station's unit vector. For a new site those are its covariances with the rows. For a
//! row that is left out, `c` is that row's unit vector.

use std::sync::Arc;

use covariance::Pattern;
use farfield::Errors;
use geometry::{Bounds, Panel, Sites};
use graph::Failure;
use itertools::Itertools;
use problem::Targets;
use tile::rows::{Rows, dot};
use tile::{Intact, PANEL, Sealed};

use crate::ground::Ground;
use crate::modes::lag;
use crate::product::{FarField, Product};

/// The targets that are nearest to a block of at most so many stations share its window.
const BLOCK: usize = 128;
/// The far field may always take so many columns at once, and so many numbers.
const AT_ONCE: (usize, usize) = (16, 1 << 21);

/// Targets are numbered by their places in their panel's order.
pub struct Wanted {
    pub panel: Arc<Sealed<Panel>>,
    /// Nothing if rows are left out.
    pub new: Option<NewSites>,
    pub layout: Sealed<Layout>,
}

pub struct NewSites {
    pub targets: Arc<Targets>,
    /// Of the stations, and then of the new sites.
    pub far_field: FarField,
}

#[derive(serde::Serialize)]
pub struct Layout {
    /// A row for each of their visits: the multiples of the correlations in each mode.
    pub field: Rows,
    /// Likewise those of the unit vector.
    pub own: Rows,
    /// That of each target.
    pub visits: Vec<u32>,
    /// For each of their stations, the place of the data's that it is, if any.
    pub places: Vec<Option<u32>>,
    /// For each region, its blocks with their targets. Those of one station are together.
    pub groups: Vec<Vec<(usize, Vec<u32>)>>,
}

impl Intact for Wanted {
    fn is_intact(&self) -> bool {
        self.layout.is_intact() && self.new.iter().all(|it| it.far_field.tree.is_intact())
    }
}

impl Wanted {
    /// Without `targets`, the rows of the data's `panel` are left out.
    pub fn new(ground: &Ground, panel: &Arc<Sealed<Panel>>, targets: Option<Arc<Targets>>) -> Self {
        let (Ground { grid, cells, modes, .. }, model) = (ground, ground.model());
        let panel = targets.as_ref().and_then(|it| it.panel.clone()).unwrap_or_else(|| panel.clone());
        let terms = model.terms();
        let [field, own] = [true, false].map(|is_field| {
            let entry = |visit: usize, time: usize| {
                let lag = |term| lag(model, term, panel.visits[visit].moment, grid.moments[time]);
                let some = terms.iter().filter(|term| (term.pattern == Pattern::Field) == is_field);
                match targets {
                    Some(_) => {
                        some.filter_map(|it| Some(model.values()[it.variance] * libm::exp(-lag(it)?))).sum()
                    }
                    None => f64::from(!is_field && visit == time),
                }
            };
            Rows::from_fn(panel.visits.len(), grid.times(), entry).times(&modes.vectors)
        });
        // Each of the data's stations has a site of its own, so they have one number.
        let places = panel
            .stations
            .iter()
            .map(|station| grid.places.get(station.site as usize).copied())
            .collect_vec();
        let nearest = |station: usize| {
            let gap = |cell: usize| match (places[station], &targets) {
                (None, Some(new)) => {
                    cells[cell].bounds.squared_gap(&Bounds::of([new.sites.point(station)].into_iter()))
                }
                (place, _) => {
                    f64::from(place.is_none_or(|it| !cells[cell].stations.contains(&(it as usize))))
                }
            };
            cells.nearest(cells.root(), BLOCK, &gap, (f64::INFINITY, cells.root())).1
        };
        let blocks = (0..panel.stations.len()).map(nearest).collect_vec();
        let key = |&target: &u32| {
            let station = panel.station_of[target as usize];
            (blocks[station as usize], station)
        };
        let mut groups = vec![Vec::new(); ground.regions.len()];
        for (block, own) in &(0..panel.rows.len() as u32).sorted_by_key(key).chunk_by(|it| key(it).0) {
            groups[ground.regions.partition_point(|&region| region < block)].push((block, own.collect()));
        }
        let visits = panel
            .visits
            .iter()
            .zip(0..)
            .flat_map(|(visit, nth)| visit.rows.clone().map(move |_| nth))
            .collect();
        let new = targets.map(|targets| NewSites {
            far_field: FarField::new(&ground.sites.followed_by(&targets.sites).with_noise(None)),
            targets,
        });
        Self { layout: Layout { field, own, visits, places, groups }.into(), panel, new }
    }

    pub fn count(&self) -> usize {
        self.panel.rows.len()
    }

    /// Those of a region, group after group.
    pub fn of_region(&self, region: usize) -> impl Iterator<Item = usize> {
        self.layout.groups[region].iter().flat_map(|group| &group.1).map(|&target| target as usize)
    }

    /// At most a panel of the sites of some `targets`: each the furthest from their `block`, and from those before it.
    pub fn outermost(&self, block: &Bounds, targets: &[u32]) -> Option<Sites> {
        let (sites, mut chosen) = (&self.new.as_ref()?.targets.sites, Vec::new());
        let gap = |station: u32| {
            (station, block.squared_gap(&Bounds::of([sites.point(station as usize)].into_iter())))
        };
        let mut left =
            targets.iter().map(|&it| self.panel.station_of[it as usize]).dedup().map(gap).collect_vec();
        left.iter_mut().for_each(|it| it.1 += block.diagonal().powi(2));
        while let Some(next) =
            left.iter().position_max_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| chosen.len() < PANEL)
        {
            let station = left.swap_remove(next).0;
            left.iter_mut()
                .for_each(|it| it.1 = it.1.min(sites.squared_distance(it.0 as usize, station as usize)));
            chosen.push(station);
        }
        Some(sites.select(&chosen))
    }

    /// How many of a batch's `columns` go through the far field at once. Each has a row for every new site too.
    pub fn columns_at_once(&self, stations: usize, columns: usize) -> usize {
        let numbers = (2 * stations * columns).max(AT_ONCE.1);
        (numbers / (stations + self.panel.stations.len())).max(AT_ONCE.0).min(columns)
    }

    /// Each target's products with a batch `x`. New sites need a `product` on their far field, for the
    /// [columns that go at once](Self::columns_at_once). Of its errors this gives the norms, and what each column was moved by.
    pub fn products(&self, x: &Rows, product: Option<Product>) -> Result<(Rows, Errors), Failure> {
        let Layout { field, own, visits, places, .. } = &*self.layout;
        let (modes, mut errors) = (field.width(), Errors::default());
        let place_of = |target: usize| (visits[target] as usize, self.panel.station_of[target] as usize);
        let mut all = Rows::from_fn(self.count(), x.width() / modes, |target, vector| {
            let (visit, station) = place_of(target);
            places[station].map_or(0.0, |place| dot(&own[visit], &x[place as usize][vector * modes..]))
        });
        let Some(product) = product else { return Ok((all, errors)) };
        let at_once = self.columns_at_once(x.count(), x.width());
        for first in (0..x.width()).step_by(at_once) {
            let end = x.width().min(first + at_once);
            let mut some = Rows::zeros(x.count() + self.panel.stations.len(), end - first);
            (0..x.count()).for_each(|row| some[row].copy_from_slice(&x[row][first..end]));
            let (fields, of_these) = product.times(&some)?;
            errors.norms = errors.norms.max(of_these.norms);
            errors.moved.extend(of_these.moved.iter().take(end - first));
            for (target, vector) in itertools::iproduct!(0..self.count(), first / modes..end.div_ceil(modes))
            {
                let ((visit, station), start) = (place_of(target), vector * modes);
                let (from, to) = (first.max(start), end.min(start + modes));
                all[target][vector] += dot(
                    &field[visit][from - start..to - start],
                    &fields[x.count() + station][from - first..],
                );
            }
        }
        Ok((all, errors))
    }
}
