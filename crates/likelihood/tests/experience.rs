//! What an evaluation hands on to the next depends on nothing but its numbers.

mod common;

use std::sync::Arc;

use common::{Spy, Trial, far_field, problem};
use covariance::simulate::Case;
use likelihood::graph::{Summary, Tile};
use likelihood::{Attempt, Experience, Kernels, Verdict};
use ptg::{Node, Outcome};

/// Multiplies what each node says that its regressions have cost.
#[derive(Clone)]
struct Miscounting(u64);

impl Spy for Miscounting {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Tally(tally, _), _) = outcome {
            let flops = &mut Arc::make_mut(tally).regressed.flops;
            (flops.f64, flops.f32) = (self.0 * flops.f64, self.0 * flops.f32);
        }
    }
}

/// A node's counters are lost with it, and they count a patch twice if both its owner and a borrower have made it.
#[test]
fn the_advice_does_not_depend_on_the_nodes_counters() {
    let sites = Experience::FEWEST_SITES;
    let (problem, attempt) =
        (problem(Case::Medium, sites), Attempt::first(far_field(Case::Medium.model()), sites));
    let [lost, repeated] = [0, 100].map(|times| {
        match Trial::on(2).run(&problem, attempt.clone(), Miscounting(times)).unwrap().0 {
            Verdict::Answer(answer) => answer.experience.unwrap(),
            other => panic!("no answer: {other:?}"),
        }
    });
    assert_eq!(lost, repeated);
}
