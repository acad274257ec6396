//! A gang of stores in one process, which call each other.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use geometry::Source;
use geometry::stored::{Answers, Gang, Home, Recipe, Section, Store, Unreadable, Wanted};
use likelihood::stored::{KINDS, open};
use likelihood::{Attempt, Problem, Refusal};

pub struct Members {
    /// Each with its number of rows.
    parts: Vec<(Vec<u8>, usize)>,
    recipe: Recipe,
    stores: Mutex<Vec<Arc<Store>>>,
    pub asked: AtomicUsize,
    /// Whenever so many more records have been asked for, the member that is asked loses all that it has.
    pub loses_every: AtomicUsize,
    /// Whether a bit flips in each answer.
    pub flips: AtomicBool,
}

struct Member(Arc<Members>, usize);

impl Members {
    /// So many, with a CSV file in so many `parts`.
    pub fn new(csv: &str, attempt: &Attempt, [members, parts]: [usize; 2]) -> Arc<Self> {
        let lines = Vec::from_iter(csv.split_inclusive('\n'));
        let part = |rows: &[&str]| ([lines[0], &rows.concat()].concat().into_bytes(), rows.len());
        let all = Arc::new(Self {
            parts: lines[1..].chunks(lines.len().div_ceil(parts)).map(part).collect(),
            recipe: attempt.recipe(),
            stores: Mutex::default(),
            asked: 1.into(),
            loses_every: usize::MAX.into(),
            flips: false.into(),
        });
        *all.stores.lock().unwrap() = (0..members).map(|place| all.empty(place)).collect();
        all
    }

    /// As the first member has it.
    pub fn open(&self, attempt: &Attempt) -> Result<Problem, Refusal> {
        open(&self.stores()[0], attempt)
    }

    pub fn stores(&self) -> Vec<Arc<Store>> {
        self.stores.lock().unwrap().clone()
    }

    fn empty(self: &Arc<Self>, place: usize) -> Arc<Store> {
        Store::new(
            self.recipe.clone(),
            self.parts.iter().map(|it| it.1).collect(),
            Arc::new(Member(self.clone(), place)),
        )
    }

    fn place(&self, home: Home) -> usize {
        match home {
            Home::Everyone => 0,
            Home::At { nth, count } => nth * self.stores().len() / count,
        }
    }

    fn answer(self: &Arc<Self>, wanted: &Wanted) -> Section {
        let place = self.place(wanted.home);
        if self.asked.fetch_add(1, Relaxed).is_multiple_of(self.loses_every.load(Relaxed)) && place > 0 {
            self.stores.lock().unwrap()[place] = self.empty(place);
        }
        let section = KINDS.serve(&self.stores()[place], wanted).expect("every kind is listed");
        let mut bytes = section.bytes.to_vec();
        bytes.iter_mut().skip(100).take(1).for_each(|byte| *byte ^= u8::from(self.flips.load(Relaxed)));
        Section { bytes: bytes.into(), ..section }
    }
}

impl Gang for Member {
    fn read_part(&self, part: usize, read: &mut dyn FnMut(&dyn Source) -> bool) -> Result<(), Unreadable> {
        read(&self.0.parts[part].0);
        Ok(())
    }

    fn is_here(&self, home: Home) -> bool {
        self.0.place(home) == self.1
    }

    fn ask(&self, wanted: Vec<Wanted>) -> Answers<'_> {
        Box::new(move || Ok(wanted.iter().map(|it| Some(self.0.answer(it))).collect()))
    }
}
