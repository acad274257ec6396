//! The guard against codes, for a dataset whose numbers another parser reads.

use crate::cells::moments;
use crate::codes::Spread;
use crate::error::{Place, Sighting, refused};
use crate::part::Cell;
use crate::sites::Origin;
use crate::{Interface, Options, Result};

/// Doubts are kept with the dataset, so an upload that has more bytes of them is refused at once.
const MOST_DOUBT_BYTES: usize = 4096;
/// So is one with more than this many different codes in all its columns, since each takes memory.
const MOST_CODES: usize = 4096;

/// Takes the numbers of an upload, and finds the codes that a [`Table`](crate::Table) would refuse.
#[derive(Default)]
pub struct Screen {
    rows: usize,
    columns: Vec<(String, Spread)>,
    codes: usize,
    origin: Origin,
    /// The place of the column `time`, for as long as all its numbers have the digits of a date.
    dates: Option<usize>,
}

impl Screen {
    /// The next row: its first two coordinates, and each cell that is a number.
    pub fn add(&mut self, header: &[String], site: [f64; 2], numbers: impl Iterator<Item = Option<f64>>) {
        if self.rows == 0 {
            self.columns = header.iter().map(|name| (name.clone(), Spread::default())).collect();
            self.dates = header.iter().position(|name| name == "time");
        }
        self.rows += 1;
        let place = Place { row: self.rows, line: None };
        self.origin.add(site, || place);
        for (column, ((_, spread), number)) in self.columns.iter_mut().zip(numbers).enumerate() {
            if self.dates == Some(column) && number.and_then(moments::of_digits).is_none() {
                self.dates = None;
            }
            let Some(number) = number.filter(|_| self.codes <= MOST_CODES) else { continue };
            spread.add(number, || {
                self.codes += 1;
                Sighting { place, text: Cell::Double(number).shown() }
            });
        }
    }

    /// Fails if the sites or the `value` have a code. Returns the other columns that have one, each with the refusal
    /// for a request that uses it.
    pub fn finish(&self, axes: &[String]) -> Result<Vec<(String, String)>> {
        let (advice, mut doubts) = (Interface::Http.gap_or_meant(&Options::default(), ""), Vec::new());
        for (name, spread) in &self.columns {
            if let [(Sighting { place, text }, count), ..] = spread.codes_apart()[..] {
                let (column, found) = (Interface::Http.column(name), crate::codes::stands_apart(count));
                doubts.push((
                    name.clone(),
                    format!("{place}, column {column}: \"{text}\" {found}; when you upload, {advice}"),
                ));
            }
        }
        if self.dates.is_some() {
            let advice = "count them in days, or upload with `missing=none` if they are plain numbers";
            doubts.push((
                "time".into(),
                format!("the numbers in `time` all look like dates, as 20230131 does; {advice}"),
            ));
        }
        let are_many =
            doubts.iter().map(|(name, refusal)| name.len() + refusal.len()).sum::<usize>() > MOST_DOUBT_BYTES;
        if let Some((_, refusal)) =
            doubts.iter().find(|(name, _)| are_many || name == "value" || axes.contains(name))
        {
            Err(refused(refusal))
        } else if let Some(found) = self.origin.apart(axes[0] == "lon") {
            Err(refused(format!("{found}; {advice}")))
        } else if self.codes > MOST_CODES {
            Err(refused(
                "too many columns have numbers such as 999 to tell if those are gaps; drop some, or say `missing=none`",
            ))
        } else {
            Ok(doubts)
        }
    }
}
