//! The graph is well formed on any gang, and gives the same factor on all.

mod common;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use common::{Trial, assert_well_formed, attempt, evaluation, far_field, lattice, problem};
use covariance::Model;
use covariance::simulate::Case;
use geometry::Dataset;
use itertools::{Itertools, izip};
use likelihood::graph::{Class, Tile};
use likelihood::{Attempt, Ceiling, Mode, Problem, Refusal, Verdict};
use ptg::Graph;

#[test]
fn every_input_is_made_once_and_ranks_before_its_reader() {
    for (n, nodes) in [(1, 1), (1, 5), (3, 40), (50, 1), (50, 7), (50, 16), (61, 23), (130, 12)] {
        assert_well_formed(&lattice(n), &attempt(Case::Medium.model(), Mode::Mixed, 2), nodes);
    }
}

/// For each node of a gang with 12,500 sites each, on a strip: its tiles, the other nodes' tiles that it asks about whatever
/// the numbers are, and those nodes.
fn counts_on_a_strip(nodes: usize) -> [Vec<usize>; 3] {
    let sites = 12_500 * nodes;
    let row =
        |site: usize| format!("{:.6},{},1\n", (site as f64 * 0.618_033_988_75).fract(), site as f64 / 5e4);
    let csv = format!("x,y,value\n{}", (0..sites).map(row).collect::<String>());
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
    let graph = evaluation(&problem, &Attempt::first(far_field(Case::Medium.model()), sites), nodes).graph();
    let asked = |tile: Tile| {
        // The others read more only if the total, or the list at their gate, says so.
        let steps = match tile.class {
            _ if tile.is_second() => 1,
            Class::Form | Class::Remeasured => 1,
            // There is one of these, and it adds up a few numbers from each span.
            Class::Tolerances => 0,
            Class::Probes | Class::PatchCheck => graph.gate(tile) + 1,
            _ => graph.steps(tile),
        };
        (0..steps).flat_map(|step| graph.inputs(tile, step)).collect_vec()
    };
    let of_node = |node: usize| {
        let inputs = graph.tiles(node).flat_map(asked).unique();
        let owners = inputs.map(|input| graph.home(input).node).filter(|&owner| owner != node).collect_vec();
        [graph.tiles(node).count(), owners.len(), owners.iter().unique().count()]
    };
    let tiles = (0..nodes).flat_map(|node| graph.tiles(node));
    let sums = tiles.filter(|tile| tile.class == Class::Tolerances && !tile.is_second()).collect_vec();
    let [sum] = sums[..] else { panic!("{sums:?}") };
    let read = (0..graph.steps(sum)).flat_map(|step| graph.inputs(sum, step)).unique().count();
    assert!(4 * read <= 13 * nodes, "{read} for {nodes} nodes");
    let all = (0..nodes).map(of_node).collect_vec();
    [0, 1, 2].map(|nth| all.iter().map(|counts| counts[nth]).sorted().collect())
}

/// Beside the tolerances, two nodes hear from all: they add up a few numbers from each. The others' partners grow with the depth of the far
/// field's tree.
#[test]
fn a_nodes_part_of_the_graph_hardly_grows_when_sites_and_nodes_quadruple() {
    for (nth, few, many, percent) in
        izip!(0.., counts_on_a_strip(32), counts_on_a_strip(128), [110, 130, 160])
    {
        // The hosts of upper levels get fewer spans. They are about half of a gang, so the median of the tiles jumps.
        // The fullest node's tiles are held in its place.
        let held = [&few, &many].map(|all| all[if nth == 0 { all.len() - 1 } else { all.len() / 2 }]);
        assert!(100 * held[1] <= percent * held[0], "{held:?}");
        let mean = |counts: &[usize]| counts.iter().sum::<usize>() / counts.len();
        let [few, many] =
            [few, many].map(|all| [mean(&all[..all.len() - 2]), all[all.len() * 3 / 4], all[all.len() - 3]]);
        assert!(few.iter().zip(many).all(|(few, many)| 100 * many <= percent * few), "{few:?}, {many:?}");
    }
}

#[test]
fn the_factor_has_the_same_bits_on_any_gang() {
    has_the_same_bits(1_500, 64);
}

#[test]
fn and_so_does_one_that_is_sparse() {
    has_the_same_bits(5_000, 64);
}

#[test]
fn and_so_does_one_in_double() {
    let problem = problem(Case::Medium, 1_000);
    let attempt = attempt(Case::Medium.model(), Mode::Double, 32);
    let checksums = [1, 7, 16, 45].map(|nodes| Trial::on(nodes).answer(&problem, attempt.clone()).checksum);
    assert_eq!(checksums, [checksums[0]; 4]);
}

fn has_the_same_bits(sites: usize, tile: usize) {
    let problem = problem(Case::Cities, sites);
    let attempt = attempt(Case::Cities.model(), Mode::Mixed, tile);
    let alone = Trial::on(1).answer(&problem, attempt.clone());
    let updates = alone.report.updates;
    assert!(updates.f64.min(updates.f32).min(updates.f16).min(updates.skipped) > 0, "{updates:?}");
    for nodes in [4, 7, 16, 45] {
        let answer = Trial::on(nodes).answer(&problem, attempt.clone());
        assert_eq!((answer.checksum, answer.report.updates), (alone.checksum, updates));
        assert!((answer.loglik / alone.loglik - 1.0).abs() < 1e-12);
    }
}

#[test]
fn the_least_receive_budget_is_kept_and_is_enough() {
    let problem = problem(Case::Medium, 1_200);
    let attempt = attempt(Case::Medium.model(), Mode::Mixed, 64);
    for nodes in [3, 16] {
        let mut trial = Trial::on(nodes);
        let budget = evaluation(&problem, &attempt, nodes).least_receive_bytes();
        trial.cluster.limits.receive_bytes = budget;
        let (verdict, measures) = trial.run(&problem, attempt.clone(), ()).unwrap();
        assert!(matches!(verdict, Verdict::Answer(_)));
        assert!(measures.peak_receive_bytes <= budget, "{} of {budget}", measures.peak_receive_bytes);
    }
}

#[test]
fn a_singular_matrix_is_refused() {
    let model = Model::matern(1.0, 10.0, 5.0, 0.0);
    let verdict = Trial::on(4).settle(&problem(Case::Medium, 500), attempt(model, Mode::Mixed, 32));
    assert!(matches!(verdict, Verdict::Refused(Refusal::NotPositiveDefinite { .. })), "{verdict:?}");
}

#[test]
fn a_factor_that_outgrows_memory_asks_for_more_and_at_last_is_refused() {
    let trial = Trial { memory: 100_000, ..Trial::on(2) };
    let verdict = trial.settle(&problem(Case::Medium, 500), attempt(Case::Medium.model(), Mode::Mixed, 32));
    assert!(matches!(verdict, Verdict::Refused(Refusal::OutOfMemory)), "{verdict:?}");
}

#[test]
fn the_ceiling_stops_a_large_attempt_unless_the_allocator_can_release_enough() {
    static RESIDENT: AtomicU64 = AtomicU64::new(0);
    let settle = |mode, admitted, release| {
        RESIDENT.store(1_001, Relaxed);
        let ceiling = Ceiling {
            bytes: 1_000,
            resident: || RESIDENT.load(Relaxed),
            release,
            least_blamed: 1 << 30,
            ..Ceiling::NONE
        };
        let trial = Trial { admitted, ceiling, ..Trial::on(2) };
        trial.settle(&problem(Case::Medium, 500), attempt(Case::Medium.model(), mode, 32))
    };
    for mode in [Mode::Mixed, Mode::Double] {
        let verdict = settle(mode, 1 << 30, || ());
        assert!(matches!(verdict, Verdict::Refused(Refusal::OutOfMemory)), "{verdict:?}");
        assert!(matches!(settle(mode, 1 << 30, || RESIDENT.store(0, Relaxed)), Verdict::Answer(_)));
        assert!(matches!(settle(mode, (1 << 30) - 1, || ()), Verdict::Answer(_)));
    }
}

/// The roundings of the matrix's entries recur on a lattice, and stripes line them up. In extended precision
/// this log-likelihood differs from the all-double one by 3.6e-8.
#[test]
fn stripes_on_an_ill_conditioned_lattice_are_answered_within_the_bound() {
    let row = |site: i32| {
        format!("{},{},{}\n", f64::from(site / 72) / 64.0, f64::from(site % 72) / 64.0, site % 2 * 2 - 1)
    };
    let csv = format!("x,y,value\n{}", (0..72 * 72).map(row).collect::<String>());
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
    let model = Model::matern(1.0, 0.5, 2.5, 2.5e-7);
    let answer = Trial::on(1).answer(&problem, attempt(model, Mode::Double, 256));
    // From the 30-digit reference in `tests/exact`.
    assert!((answer.loglik / -10_141_099_691.532_845 - 1.0).abs() <= answer.error_bound, "{answer:?}");
}
