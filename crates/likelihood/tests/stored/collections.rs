//! Wherever the targets and the data lie, a node of a map collects the rows of only a few parcels at a time.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use covariance::simulate::Case;
use geometry::Columns;
use likelihood::graph::{Class, Tile};
use likelihood::{Kernels, Places, Request, Verdict};
use ptg::{Node, Outcome};

use crate::common::{Spy, Trial, far_field, multiscale, reshaped_csv};
use crate::{assert_agree, stored, whole};

const PARCELS: usize = 47;
/// So a batch has 16 candidates.
const TOPS: usize = 64;

/// The most parcels whose rows of `X` a round collects, and of `Sigma X`.
#[derive(Clone, Default)]
struct MostRead(Rc<Cell<[usize; 2]>>);

impl Spy for MostRead {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let (Class::MapReads, Outcome::Finished(reads, _)) = (tile.class, outcome) {
            let rows = || reads.parts().iter().map(|&it| it as usize).filter(|&it| it < 2 * PARCELS);
            self.0.update(|most| [0, 1].map(|nth| most[nth].max(rows().filter(|it| it % 2 == nth).count())));
        }
    }
}

fn square() -> String {
    reshaped_csv(Case::Medium.model(), PARCELS * 512, |[x, y]| format!("{x},{y}"), "x,y")
}

fn at(sites: &[(f64, f64)]) -> Request {
    let (x, y) = sites.iter().copied().unzip();
    let predict = Some(Arc::new(Columns([("x".into(), x), ("y".into(), y)].into())));
    Request {
        places: Places::Stored { dataset: 0, rows: sites.len() },
        predict,
        ..far_field(Case::Medium.model())
    }
}

/// It also holds the map against the one that is made from all sites.
fn most_read(csv: &str, request: Request) -> [usize; 2] {
    let (attempt, read) = (multiscale(request, 3, 64).with_tops(TOPS), MostRead::default());
    let verdict = Trial::on(12).run(&stored(csv, &attempt), attempt.clone(), read.clone()).unwrap().0;
    let Verdict::Answer(answer) = verdict else { panic!("no answer") };
    assert_agree(&answer.prediction.unwrap(), &Trial::on(1).answer(&whole(csv), attempt).prediction.unwrap());
    read.0.get()
}

#[test]
fn new_sites_that_are_few_far_apart_or_outside_the_data_do_not_collect_it_all() {
    let read = most_read(&square(), at(&[(0.02, 0.05), (0.1, 0.95), (0.98, 0.05), (1.4, 0.5), (0.9, 0.9)]));
    assert!(read.iter().all(|it| (1..=16).contains(it)), "{read:?}");
}

#[test]
fn nor_do_three_that_are_within_it() {
    let read = most_read(&square(), at(&[(0.02, 0.05), (0.1, 0.95), (0.98, 0.05)]));
    assert!(read.iter().all(|it| (1..=16).contains(it)), "{read:?}");
}

#[test]
fn nor_do_the_neighbours_of_a_remote_site_that_are_left_out() {
    let csv = square().replacen('\n', "\n6,0.5,0.1\n", 1);
    let csv = csv.trim_end().rsplit_once('\n').unwrap().0;
    let read = most_read(csv, Request { places: Places::LeftOut, ..far_field(Case::Medium.model()) });
    assert!(read.iter().all(|it| (1..=2 * 16 + PARCELS / 12).contains(it)), "{read:?}");
}
