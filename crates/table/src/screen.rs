//! The guard against codes and doubtful labels, for a dataset whose numbers another parser reads.

use std::borrow::Cow;

use crate::cells::moments;
use crate::codes::Spread;
use crate::error::{Place, Sighting, refused};
use crate::part::Cell;
use crate::sites::Origin;
use crate::spellings::Spellings;
use crate::{Interface, Options, Result, Use};

/// Doubts are kept with the dataset, so an upload that has more bytes of them is refused at once.
const MOST_DOUBT_BYTES: usize = 4096;
/// So is one with more than this many different codes in all its columns, since each takes memory.
const MOST_CODES: usize = 4096;

/// The name under which a column is doubted only as a column of labels.
pub fn as_labels(column: &str) -> String {
    format!("{column}\nlabels")
}

/// Takes the cells of an upload, and finds the codes and labels that a [`Table`](crate::Table) would refuse.
#[derive(Default)]
pub struct Screen {
    rows: usize,
    columns: Vec<(String, Spread)>,
    codes: usize,
    origin: Origin,
    spellings: Spellings,
    /// The place of the column `time`, for as long as all its numbers have the digits of a date.
    dates: Option<usize>,
}

impl Screen {
    /// The next row: its first two coordinates, and each cell as a number, or else as its text.
    pub fn add<'a>(
        &mut self,
        header: &[String],
        site: [f64; 2],
        cells: impl Iterator<Item = std::result::Result<f64, Cow<'a, str>>>,
    ) {
        if self.rows == 0 {
            self.columns = header.iter().map(|name| (name.clone(), Spread::default())).collect();
            self.dates = header.iter().position(|name| name == "time");
        }
        self.rows += 1;
        let place = Place { row: self.rows, line: None };
        self.origin.add(site, || place.into());
        for (column, ((_, spread), cell)) in self.columns.iter_mut().zip(cells).enumerate() {
            let number = cell.map_err(|word| self.spellings.add(self.rows, column, &word)).ok();
            if self.dates == Some(column) && number.and_then(moments::of_digits).is_none() {
                self.dates = None;
            }
            let Some(number) = number.filter(|_| self.codes <= MOST_CODES) else { continue };
            let known = spread.different_codes();
            spread.add(number, || Sighting { place: place.into(), text: Cell::Double(number).shown() });
            self.codes += spread.different_codes() - known;
        }
    }

    /// Fails if the sites or the `value` have a code. Returns the other columns that have one, or a doubtful label, each with the refusal
    /// for a request that uses it.
    pub fn finish(&self, axes: &[String]) -> Result<Vec<(String, String)>> {
        let (advice, mut doubts) = (Interface::Http.gap_or_meant(&Options::default(), ""), Vec::new());
        for (name, spread) in &self.columns {
            let role = match name.as_str() {
                "value" => Use::Number,
                _ if name == "time" || axes.contains(name) => Use::Coordinate,
                _ => Use::Term,
            };
            if let Some(code) = spread.codes_apart(role).first() {
                let Sighting { place, text } = code.seen;
                let (column, found) = (Interface::Http.column(name), crate::codes::stands_apart(code));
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
            doubts.extend(self.doubted_labels());
            Ok(doubts)
        }
    }

    /// Most columns of text are never used, so no number of them refuses the upload. Once the doubts are long, they are terse.
    fn doubted_labels(&self) -> impl Iterator<Item = (String, String)> {
        let mut bytes = 0;
        self.spellings.doubts().map_while(move |(column, doubt)| {
            let name = &self.columns[column].0;
            let (column, doubt) = (
                Interface::Http.column(name),
                if bytes < MOST_DOUBT_BYTES { doubt } else { "a label is in doubt" },
            );
            let refusal = format!(
                "column {column}, {doubt}; mend it, or upload with `missing=none` if each label is meant"
            );
            bytes += name.len() + refusal.len();
            (bytes <= 4 * MOST_DOUBT_BYTES).then(|| (as_labels(name), refusal))
        })
    }
}
