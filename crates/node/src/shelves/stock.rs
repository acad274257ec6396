//! The sheets that a node has, and which of them go first. Pure: the time is passed in.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledger::{FitId, RunId};
use likelihood::precedents::Sheet;

/// A fit that has not used its sheets for this long may have ended, and other fits may count on its memory.
pub const RESTING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Stock(pub HashMap<FitId, OfFit>);

/// One fit's sheets.
pub struct OfFit {
    parts: HashMap<usize, Part>,
    pub analyst: String,
    /// The last two runs that have used them.
    runs: [RunId; 2],
    pub used: Instant,
    /// Whether it has lost sheets that it uses.
    pub is_cramped: bool,
    /// The member that gets copies of its dear parts.
    pub partner: Option<SocketAddr>,
    /// All who have been in the gangs of those runs and of earlier ones, the latest first.
    pub members: Vec<SocketAddr>,
}

#[derive(Default)]
struct Part {
    sheets: Vec<Arc<Sheet>>,
    /// The last run that has used it, or zero if it is only a copy.
    run: RunId,
    is_dear: bool,
    /// How many of its sheets the partner has.
    copied: usize,
}

/// A sheet's part, and its place among the sheets of that.
pub type Place = (usize, usize);

impl Part {
    fn bytes(&self) -> u64 {
        self.sheets.iter().map(|sheet| sheet.bytes() as u64).sum()
    }
}

impl OfFit {
    fn new(analyst: &str, used: Instant) -> Self {
        let (parts, runs, is_cramped, partner, members) = Default::default();
        Self { parts, analyst: analyst.into(), runs, used, is_cramped, partner, members }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.values().map(Part::bytes).sum()
    }

    pub fn last_run(&self) -> RunId {
        self.runs[1]
    }

    pub fn sheets(&self, part: usize) -> &[Arc<Sheet>] {
        self.parts.get(&part).map_or(&[], |part| &part.sheets)
    }

    /// Notes that a run uses a part.
    pub fn touch(&mut self, part: usize, run: RunId) {
        if run > self.last_run() {
            self.runs = [self.last_run(), run];
        }
        self.parts.entry(part).and_modify(|part| part.run = run.max(part.run));
    }

    pub fn keep(&mut self, (part, run): (usize, RunId), sheets: Vec<Arc<Sheet>>, is_dear: bool) {
        let old = self.parts.remove(&part).unwrap_or_default();
        let same = old.sheets.iter().zip(&sheets).take_while(|(old, new)| Arc::ptr_eq(old, new)).count();
        self.parts.insert(part, Part { sheets, run: old.run, is_dear, copied: old.copied.min(same) });
        self.touch(part, run);
    }

    /// Takes another node's sheet in place of any from there on. Returns whether it has all those before it.
    pub fn take_copy(&mut self, (part, nth): Place, sheet: Sheet) -> bool {
        let Part { sheets, copied, .. } = self.parts.entry(part).or_default();
        if nth <= sheets.len() && sheets.get(nth).is_none_or(|own| **own != sheet) {
            sheets.truncate(nth);
            sheets.push(sheet.into());
            *copied = nth.min(*copied);
        }
        nth < sheets.len()
    }

    pub fn choose_partner(&mut self, partner: SocketAddr) {
        if self.partner.replace(partner) != Some(partner) {
            self.parts.values_mut().for_each(|part| part.copied = 0);
        }
    }

    /// The sheets of the last run's dear parts that the partner lacks, each part's in order.
    pub fn uncopied(&self) -> Vec<(Place, Arc<Sheet>)> {
        let dear = self.parts.iter().filter(|(_, part)| part.is_dear && part.run == self.last_run());
        let sheets = dear.flat_map(|(&number, part)| {
            (part.copied..part.sheets.len()).map(move |nth| ((number, nth), part.sheets[nth].clone()))
        });
        sheets.collect()
    }

    /// Notes whether the partner has taken a sheet. If not, it has lost earlier ones, and gets them all after the next run.
    pub fn note_copy(&mut self, (part, nth): Place, is_taken: bool) {
        self.parts.entry(part).and_modify(|part| part.copied = if is_taken { nth + 1 } else { 0 });
    }

    /// Whether the fit's next point would have to make this part again.
    fn needs(&self, part: &Part) -> bool {
        part.run >= self.runs[0].max(1)
    }
}

impl Stock {
    /// The sheets of a fit that is using them now.
    pub fn in_use(&mut self, fit: FitId, analyst: &str, now: Instant) -> &mut OfFit {
        let of_fit = self.0.entry(fit).or_insert_with(|| OfFit::new(analyst, now));
        of_fit.used = now;
        of_fit
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(OfFit::bytes).sum()
    }

    /// Of the fits other than this one that are not resting.
    pub fn bytes_of_others(&self, fit: FitId, now: Instant) -> u64 {
        let others = self.0.iter().filter(|&(&other, it)| other != fit && now - it.used < RESTING);
        others.map(|(_, it)| it.bytes()).sum()
    }

    /// Removes the part that has been unused for longest. Those that a next point needs go last, and all from one fit, whose
    /// points then do without precedents.
    pub fn evict(&mut self, now: Instant) -> Vec<Arc<Sheet>> {
        let parts = self.0.iter().flat_map(|(&fit, it)| {
            let order =
                move |part: &Part| (it.needs(part), now - it.used < RESTING, !it.is_cramped, part.run);
            it.parts.iter().map(move |(&number, part)| (order(part), fit, number))
        });
        let Some(((is_needed, ..), fit, part)) = parts.min() else { return Vec::new() };
        let of_fit = self.0.get_mut(&fit).expect("it has that part");
        of_fit.is_cramped |= is_needed;
        of_fit.parts.remove(&part).unwrap_or_default().sheets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sheet(name: u64) -> Sheet {
        Sheet { name, words: [name].into() }
    }

    #[test]
    fn copies_and_unused_parts_go_before_any_that_a_point_needs_and_then_one_fit_loses_all() {
        let (mut stock, now) = (Stock::default(), Instant::now());
        let mut keep = |fit, part, run| {
            stock.in_use(fit, "ann", now).keep((part, run), vec![sheet(part as u64).into()], false)
        };
        for (fit, part, run) in [(1, 10, 1), (1, 11, 2), (2, 20, 3), (1, 12, 4), (2, 21, 3)] {
            keep(fit, part, run);
        }
        assert!(stock.in_use(2, "bob", now).take_copy((22, 0), sheet(22)));
        let mut evict = || (stock.evict(now)[0].name, [1, 2].map(|fit| stock.0[&fit].is_cramped));
        let evicted = [(); 5].map(|()| evict());
        assert_eq!(evicted[..2], [(22, [false; 2]), (10, [false; 2])]);
        assert_eq!(evicted[2..], [(11, [true, false]), (12, [true, false]), (20, [true; 2])]);
    }

    #[test]
    fn a_partner_is_sent_only_the_dear_sheets_that_it_lacks() {
        let mut own = OfFit::new("ann", Instant::now());
        let sheets = Vec::from_iter((0..3).map(|name| Arc::new(sheet(name))));
        let send = |own: &mut OfFit, partner: &mut OfFit| {
            let sent = own.uncopied();
            sent.iter().for_each(|(at, it)| own.note_copy(*at, partner.take_copy(*at, sheet(it.name))));
            sent.len()
        };
        let mut partner = OfFit::new("ann", own.used);
        own.keep((7, 1), sheets[..2].to_vec(), true);
        own.keep((8, 1), sheets.clone(), false);
        assert_eq!([send(&mut own, &mut partner), send(&mut own, &mut partner)], [2, 0]);
        partner.parts.clear();
        own.keep((7, 2), sheets.clone(), true);
        assert_eq!([(); 3].map(|()| send(&mut own, &mut partner)), [1, 3, 0]);
        assert_eq!(partner.sheets(7), sheets);
        own.choose_partner(([127, 0, 0, 1], 1).into());
        assert_eq!(own.uncopied().len(), 3);
    }
}
