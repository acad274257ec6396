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

    /// Each target's products with a batch `x`. New sites need a `product` on their far field, whose errors it gives too.
    pub fn products(&self, x: &Rows, product: Option<Product>) -> Result<(Rows, Errors), Failure> {
        let multiply = |product: Product| {
            let mut all = Rows::zeros(x.count() + self.panel.stations.len(), x.width());
            all.part_mut(0..x.count()).copy_from_slice(x.entries());
            product.times(&all)
        };
        let (fields, errors) = product.map(multiply).transpose()?.unzip();
        let Layout { field, own, visits, places, .. } = &*self.layout;
        let entry = |target: usize, vector: usize| {
            let (visit, station) = (visits[target] as usize, self.panel.station_of[target] as usize);
            let along = |weights: &[f64], row: &[f64]| dot(weights, &row[vector * weights.len()..]);
            fields.as_ref().map_or(0.0, |all| along(&field[visit], &all[x.count() + station]))
                + places[station].map_or(0.0, |place| along(&own[visit], &x[place as usize]))
        };
        Ok((Rows::from_fn(self.count(), x.width() / field.width(), entry), errors.unwrap_or_default()))
    }
}
