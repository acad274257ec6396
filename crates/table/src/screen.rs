//! The guard against codes and doubtful labels, for a dataset whose numbers another parser reads.

use std::borrow::Cow;
use std::sync::mpsc::{SyncSender, sync_channel};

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
/// Cells go to the screen's thread in batches of about this many bytes. Four are in hand.
const BATCH_BYTES: usize = 64 << 10;

/// The name under which a column is doubted only as a column of labels.
pub fn as_labels(column: &str) -> String {
    format!("{column}\nlabels")
}

/// Takes the cells of an upload, and finds the codes and labels that a [`Table`](crate::Table) would refuse.
#[derive(Default)]
pub struct Screen {
    rows: usize,
    /// How many cells of the last row have come.
    cells: usize,
    columns: Vec<(String, Spread)>,
    codes: usize,
    origin: Origin,
    spellings: Spellings,
    /// The place of the column `time`, for as long as all its numbers have the digits of a date.
    dates: Option<usize>,
}

/// Takes the rows for a [`Screen`] on another thread.
pub struct Feed {
    batch: Batch,
    has_begun: bool,
    sender: SyncSender<Batch>,
}

#[derive(Default)]
struct Batch {
    /// Only the first has it.
    header: Option<Vec<String>>,
    items: Vec<Item>,
    words: String,
}

enum Item {
    /// A row begins, with these as its first two coordinates.
    Site([f64; 2]),
    Number(f64),
    /// Its place in the batch's `words`.
    Word(std::ops::Range<usize>),
}

impl Feed {
    /// The next row: its first two coordinates, and each cell as a number, or else as its text.
    pub fn add<'a>(
        &mut self,
        header: &[String],
        site: [f64; 2],
        cells: impl Iterator<Item = std::result::Result<f64, Cow<'a, str>>>,
    ) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.batch.header = Some(header.to_vec());
        }
        self.batch.items.push(Item::Site(site));
        for cell in cells {
            let Batch { items, words, .. } = &mut self.batch;
            items.push(cell.map(Item::Number).unwrap_or_else(|word| {
                words.push_str(&word);
                Item::Word(words.len() - word.len()..words.len())
            }));
            if size_of_val(&items[..]) + words.len() >= BATCH_BYTES {
                self.flush();
            }
        }
    }

    fn flush(&mut self) {
        let next = Batch { items: Vec::with_capacity(self.batch.items.len() + 2), ..Batch::default() };
        // It fails only if the screen's thread has panicked, which joining it tells.
        _ = self.sender.send(std::mem::replace(&mut self.batch, next));
    }
}

impl Screen {
    /// Screens the rows that `parse` feeds it. That has a thread of its own, and so adds little to an upload's time.
    pub fn beside<T>(parse: impl FnOnce(&mut Feed) -> T) -> (T, Self) {
        std::thread::scope(|scope| {
            let (sender, batches) = sync_channel(2);
            let worker = scope.spawn(move || batches.into_iter().fold(Self::default(), Self::with));
            let mut feed = Feed { batch: Batch::default(), has_begun: false, sender };
            let parsed = parse(&mut feed);
            feed.flush();
            drop(feed);
            (parsed, worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    fn with(mut self, Batch { header, items, words }: Batch) -> Self {
        if let Some(header) = header {
            self.dates = header.iter().position(|name| name == "time");
            self.columns = header.into_iter().map(|name| (name, Spread::default())).collect();
        }
        for item in items {
            match item {
                Item::Site(site) => {
                    (self.rows, self.cells) = (self.rows + 1, 0);
                    self.origin.add(site, || Place { row: self.rows, line: None }.into());
                }
                Item::Number(number) => self.add(Ok(number)),
                Item::Word(range) => self.add(Err(&words[range])),
            }
        }
        self
    }

    fn add(&mut self, cell: std::result::Result<f64, &str>) {
        let (column, place) = (self.cells, Place { row: self.rows, line: None });
        self.cells += 1;
        let number = cell.map_err(|word| self.spellings.add(self.rows, column, word)).ok();
        if self.dates == Some(column) && number.and_then(moments::of_digits).is_none() {
            self.dates = None;
        }
        let Some(number) = number.filter(|_| self.codes <= MOST_CODES) else { return };
        let spread = &mut self.columns[column].1;
        let known = spread.different_codes();
        spread.add(number, || Sighting { place: place.into(), text: Cell::Double(number).shown() });
        self.codes += spread.different_codes() - known;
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
