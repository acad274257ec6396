//! What the rows explain of each target, from the window of the block that it is nearest to (Lemma 60).

use check::{NORM_MARGIN, PROBES};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Dense, Original, PANEL};

use crate::ROUNDOFF;
use crate::columns::places_in;
use crate::entries::{Entries, variables};
use crate::gaps::{Probes, solved};
use crate::ground::Ground;
use crate::local::Local;
use crate::targets::{Layout, Wanted};
use crate::windows::{Window, gaps_in};

/// The targets that are worked on at once, times the gaps and the variables of their window.
const AT_ONCE: usize = 1 << 23;

#[derive(Clone, Copy)]
pub struct Explaining<'a> {
    pub ground: &'a Ground,
    pub wanted: &'a Wanted,
    /// Their products have had `EVg` added.
    pub probes: &'a Probes<'a>,
}

impl Explaining<'_> {
    /// For each target of a region, given its `products` with the probes: `c' inv(Sigma) c`, and a bound on the error of that.
    pub fn of_region(
        &self,
        entries: &Entries,
        (region, windows): (usize, &[Window]),
        products: &Rows,
    ) -> Result<Vec<f64>, Failure> {
        let (mut maker, mut all) = (entries.maker(), Vec::new());
        for (window, (_, targets)) in windows.iter().zip(&self.wanted.layout.groups[region]) {
            let (correlations, gaps) = (maker.among(&window.pieces), gaps_in(self.ground, window));
            let [own, outer] = [&window.pieces[..], &window.pieces[..window.outer]]
                .map(|it| variables(&self.ground.cells, it));
            let local = Local::new(self.ground, (own, outer.len()), &correlations, &gaps);
            graph::note_scratch(size_of::<f64>() * (2 * gaps.len().pow(2) + 4 * AT_ONCE));
            for some in targets.chunks(AT_ONCE / (gaps.len() + correlations.width())) {
                let products = products.select(all.len() / 2..all.len() / 2 + some.len());
                all.extend(self.of_targets((window, &local, &gaps), some, products)?.as_flattened());
            }
        }
        Ok(all)
    }

    /// Of the sites of some `stations` of the targets with the window's variables, a row for each.
    fn correlations(&self, (window, local): (&Window, &Local), stations: &[u32]) -> Option<Rows> {
        let own = self.wanted.new.as_ref()?.targets.sites.select(stations);
        let fill = |nth: usize, panel: &mut [[f64; PANEL]]| {
            let some = nth * PANEL..own.len().min((nth + 1) * PANEL);
            panel.copy_from_slice(&self.ground.correlations[0].with_sites(&window.pieces, (&own, some)));
        };
        Some(Rows::of_dense(&Dense::from_panels(own.len(), local.variables.len(), fill)))
    }

    fn of_targets(
        &self,
        (window, local, gaps): (&Window, &Local, &[u32]),
        targets: &[u32],
        products: Rows,
    ) -> Result<Vec<[f64; 2]>, Failure> {
        let (Self { ground: Ground { modes, .. }, wanted, probes }, order) = (*self, local.variables.len());
        let (Layout { field, own, visits, places, .. }, station_of) =
            (&*wanted.layout, |&it: &u32| wanted.panel.station_of[it as usize]);
        let stations = targets.iter().map(station_of).dedup_with_count().collect_vec();
        let correlations = self.correlations((window, local), &stations.iter().map(|it| it.1).collect_vec());
        let in_window = |&(_, station): &(usize, u32)| {
            local.variables.iter().rposition(|&it| Some(it) == places[station as usize])
        };
        let (in_window, reach) = (
            stations.iter().map(in_window).collect_vec(),
            places_in(probes.products.0, &local.variables).collect_vec(),
        );
        // A window without gaps has one that nothing depends on.
        let count = gaps.len().max(1);
        let mut among_gaps = Rows::from_fn(count, count, |_, _| f64::from(gaps.is_empty()));
        let (mut of_probes, mut on_gaps) = (Rows::zeros(count, PROBES), Rows::zeros(targets.len(), count));
        add(
            of_probes.entries_mut(),
            -1.0,
            probes.at_gaps.1.select(places_in(probes.at_gaps.0, gaps)).entries(),
        );
        let (mut explained, mut images) = (vec![0.0; targets.len()], products.negated());
        for (mode, &value) in modes.values.iter().enumerate() {
            let factor = local.factor(value, order)?;
            let probed = solved(factor.whole(), &probes.products.1[mode].select(reach.iter().copied()));
            let of_field = correlations
                .as_ref()
                .map(|it| (it, solved(factor.whole(), &it.transposed()).transposed(), it.times(&probed)));
            let inverse = local.inverse(factor.whole());
            let weights = local.weights(mode);
            let at_gaps = |row: &[f64], first: usize| {
                local
                    .gaps
                    .iter()
                    .zip(&weights)
                    .map(|(gap, weight)| weight * row[gap[0] - first])
                    .collect_vec()
            };
            let mut rows = targets.iter().map(|&it| visits[it as usize] as usize).enumerate();
            for (nth, (&(count, _), place)) in stations.iter().zip(&in_window).enumerate() {
                let of_field = of_field.as_ref().map(|(all, solved, probed)| {
                    let crossed = place.map_or(0.0, |place| solved[nth][place]);
                    (dot(&all[nth], &solved[nth]), crossed, &probed[nth], at_gaps(&solved[nth], 0))
                });
                let of_own = place.map(|place| {
                    let row = &inverse[place - local.inner];
                    (row[place - local.inner], &probed[place], at_gaps(row, local.inner))
                });
                for (row, visit) in rows.by_ref().take(count) {
                    let (field, own) = (field[visit][mode], own[visit][mode]);
                    let mut take = |weight: f64, form: f64, probed: &[f64], spread: &[f64]| {
                        explained[row] += weight * form;
                        add(&mut images[row], weight, probed);
                        add(&mut on_gaps[row], weight, spread);
                    };
                    of_field.iter().for_each(|(form, crossed, probed, spread)| {
                        take(field, field * form + 2.0 * own * crossed, probed, spread)
                    });
                    of_own.iter().for_each(|(form, probed, spread)| take(own, own * form, probed, spread));
                }
            }
            for (gap, (&[place, _], &weight)) in local.gaps.iter().zip(&weights).enumerate() {
                add(&mut of_probes[gap], weight, &probed[place]);
            }
            let (times, vectors) = (modes.values.len(), &modes.vectors);
            let in_time = Rows::from_fn(times, times, |r, c| vectors[r][mode] * vectors[c][mode]);
            if !gaps.is_empty() {
                local.add_inverses(&[inverse], &[in_time], &mut among_gaps);
            }
        }

        among_gaps.mirror();
        let mut factor = among_gaps.transposed_tile(0..count);
        factor.cholesky().map_err(|_| Failure::Crowded)?;
        let factor = Original::verbatim(factor);
        let [whitened, of_probes] = [on_gaps.transposed(), of_probes].map(|columns| {
            let mut rows = columns.transposed_tile(0..count);
            rows.solve_transposed(factor.whole());
            Rows::of_dense(&rows)
        });
        images.add_product(whitened.view(), &of_probes.transposed().negated());
        let trace: f64 = (0..order)
            .map(|it| 1.0 + modes.values[modes.values.len() - 1] * local.correlations[it][it])
            .sum();
        let of_target = |(row, complete): (usize, f64)| {
            let excess = 2.0 * NORM_MARGIN.powi(2) * dot(&images[row], &images[row]) / PROBES as f64;
            [
                complete - dot(&whitened[row], &whitened[row]),
                excess + order as f64 * ROUNDOFF * trace * complete,
            ]
        };
        Ok(explained.into_iter().enumerate().map(of_target).collect())
    }
}
