//! A column of labels: which of its spellings are gaps, and which are one label.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use serde::Serialize;

use super::{Column, Conversion, Holds, Meaning};
use crate::cells::labels::{key, skeleton, tidied};
use crate::cells::numbers::{Amount, amount};
use crate::error::Sighting;
use crate::levels::{INEXACT, instants};
use crate::{Levels, Result, Spelling, Storage, Use};

/// Text with more different numbers than this is taken for measurements.
const FEW: usize = 10;

/// The labels of a column.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Labels {
    /// Numbers come first, by size, and then words.
    #[serde(flatten)]
    pub levels: Levels,
    /// The first row that has each, from 1.
    pub rows: Vec<usize>,
    /// Whether they are the cells as they were written, in their own order, whose meaning is still open.
    pub verbatim: bool,
}

/// For each key, the place of the first that equals it.
fn firsts<K: Eq + Hash>(keys: impl Iterator<Item = K>) -> Vec<usize> {
    let mut places = HashMap::new();
    keys.enumerate().map(|(place, key)| *places.entry(key).or_insert(place)).collect()
}

fn number(label: &Sighting) -> Option<f64> {
    label.text.parse().ok().filter(|number: &f64| !number.is_nan())
}

impl Column<'_> {
    pub(super) fn sightings(&self) -> impl Iterator<Item = Sighting> {
        self.census
            .spellings
            .iter()
            .map(|(text, place)| Sighting { place: place.clone(), text: tidied(text) })
    }

    pub(super) fn verbatim(&self) -> Meaning {
        let cells = &self.census.spellings;
        let mut spellings: Vec<String> =
            cells.keys().map(|text| text.replace("\r\n", " ").replace(['\r', '\n'], " ")).collect();
        // Beside text whose decimal mark matters, a stored 1.25 becomes `125e-2`, which speaks for neither mark.
        if self.census.ambiguous.is_some() || self.census.tallies[0].misfit.is_some() {
            for &place in &self.census.stored {
                if let Some((whole, fraction)) = spellings[place].split_once('.') {
                    spellings[place] = format!("{whole}{fraction}e-{}", fraction.len());
                }
            }
        }
        let rows = cells.values().map(|spot| spot.place.row).collect();
        let labels = Labels { levels: Levels { spellings, are_numbers: false }, rows, verbatim: true };
        (Holds::Labels(labels), Conversion::Labels((0..cells.len()).map(|code| code as f64).collect()))
    }

    /// The first number that an earlier cell has in another spelling.
    pub(super) fn same_number_again(&self) -> Option<Sighting> {
        let mut seen = HashSet::new();
        self.sightings()
            .find(|label| number(label).is_some_and(|number| !seen.insert((number + 0.0).to_bits())))
    }

    pub(super) fn labels(&self) -> Result<Meaning> {
        let (places, labels): (Vec<usize>, Vec<Sighting>) = self.without_gaps()?.into_iter().unzip();
        // Without a use nothing is refused: the model that gets these labels will judge them.
        let firsts = match self.census.wanted.has(&[Use::Evident]) {
            true => firsts(labels.iter().map(|label| &label.text)),
            false => {
                self.refuse_unreadable(&labels)?;
                self.refuse_measurements(&labels)?;
                self.identities(&labels)?
            }
        };
        let mut order = Vec::from_iter(
            (0..labels.len())
                .filter(|&at| firsts[at] == at)
                .map(|at| (number(&labels[at]).unwrap_or(f64::INFINITY), at)),
        );
        order.sort_by(|a, b| a.0.total_cmp(&b.0).then_with(|| labels[a.1].text.cmp(&labels[b.1].text)));
        let mut codes = vec![f64::NAN; self.census.spellings.len()];
        order.iter().enumerate().for_each(|(code, &(_, at))| codes[places[at]] = code as f64);
        (0..labels.len()).for_each(|at| codes[places[at]] = codes[places[firsts[at]]]);
        let (spellings, rows) =
            order.iter().map(|&(_, at)| (labels[at].text.clone(), labels[at].place.place.row)).unzip();
        let are_numbers = matches!(self.census.storage, Storage::Exact | Storage::Rounded | Storage::Seconds);
        let labels = Labels { levels: Levels { spellings, are_numbers }, rows, verbatim: false };
        Ok((Holds::Labels(labels), Conversion::Labels(codes)))
    }

    /// The spellings that are labels, each with its place among all.
    fn without_gaps(&self) -> Result<Vec<(usize, Sighting)>> {
        let (census, gaps) = (self.census, self.setting.gaps);
        let is_untyped = census.storage != Storage::Text;
        let is_numbered = census.wanted.typed && self.has_codes()
            || is_untyped
                && census.wanted.has(&[Use::Replicate])
                && census.numbers > 0
                && census.word.is_none();
        let is_gap = |text: &str| gaps.among_labels(text) || is_numbered && gaps.among_numbers(text);
        let mut labels =
            Vec::from_iter(self.sightings().enumerate().filter(|(_, label)| !is_gap(&label.text)));
        let is_judged = !census.wanted.has(&[Use::Evident, Use::Region]);
        // R writes a gap as `NA`. But among other pairs of capitals it may be Namibia, or Naples.
        let is_pair = |text: &str| text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_uppercase());
        let are_pairs = labels.len() > 1 && labels.iter().all(|(_, label)| is_pair(&label.text));
        let na_is_open = is_untyped && !gaps.others_are_meant && !census.wanted.has(&[Use::Region]);
        let is_doubtful =
            |text: &str| is_judged && gaps.is_doubtful_label(text) || text == "NA" && na_is_open && are_pairs;
        if let Some((_, label)) = labels.iter().find(|(_, label)| is_doubtful(&label.text)) {
            return Err(
                self.refusal(label, format!("may be a gap or a label; {}", self.gap_or_meant(&label.text)))
            );
        }
        labels.retain(|(_, label)| !(na_is_open && label.text == "NA"));
        Ok(labels)
    }

    /// Labels that have lost what may have told them apart.
    fn refuse_unreadable(&self, labels: &[Sighting]) -> Result<()> {
        for label in labels {
            if label.text.contains(char::REPLACEMENT_CHARACTER) {
                return Err(
                    self.refusal(label, self.setting.interface.name_the_encoding(self.setting.options))
                );
            } else if self.census.storage == Storage::Rounded
                && number(label).is_some_and(|it| it.abs() >= INEXACT)
            {
                return Err(self.refusal(
                    label,
                    "has lost digits that may tell it from other labels; give them as text",
                ));
            }
        }
        Ok(())
    }

    /// Measurements do not become a factor unasked.
    fn refuse_measurements(&self, labels: &[Sighting]) -> Result<()> {
        if !self.census.wanted.has(&[Use::Term]) {
            return Ok(());
        }
        let declare = self.or_declare();
        if labels.iter().filter_map(number).count() > FEW
            && let Some(word) = labels.iter().find(|label| number(label).is_none())
        {
            self.refuse_detection_limit()?;
            return Err(
                self.refusal(word, format!("is not a number, as other cells are; correct it{declare}"))
            );
        }
        let amounts = Vec::from_iter(labels.iter().filter_map(|label| Some((label, amount(&label.text)?))));
        let qualified = amounts.iter().filter(|(_, amount)| *amount == Amount::Qualified).count();
        let are_most = qualified >= 3 && 2 * qualified > labels.len();
        match amounts.get(FEW).or(amounts.first().filter(|_| are_most)) {
            Some((label, _)) => Err(self.refusal(
                label,
                format!("and many like it are text; make them numbers such as 1.5{declare}"),
            )),
            None => Ok(()),
        }
    }

    /// For each spelling, the place of the first that is the same label. Two spellings of one moment are one label.
    fn identities(&self, labels: &[Sighting]) -> Result<Vec<usize>> {
        let (texts, stated) =
            (Vec::from_iter(labels.iter().map(|label| &*label.text)), self.setting.options.spelling);
        let mut found: Option<Vec<usize>> = None;
        for instants in instants(&texts, self.setting.options.dates) {
            let by = |spell: &dyn Fn(&str) -> String| {
                firsts(
                    texts
                        .iter()
                        .zip(&instants)
                        .map(|(text, instant)| instant.map(|it| it.nanoseconds).ok_or_else(|| spell(text))),
                )
            };
            let clash = |one: &[usize], other: &[usize], advice: String| {
                let Some(at) = (0..labels.len()).find(|&at| one[at] != other[at]) else { return Ok(()) };
                let earlier = &labels[one[at].min(other[at])];
                let earlier = format!("{} in {}", self.setting.interface.cell(&earlier.text), earlier.place);
                Err(self.refusal(&labels[at], format!("and {earlier} may be one label or two; {advice}")))
            };
            let loosely = by(&|text| skeleton(key(text)));
            let same =
                if stated == Some(Spelling::Ignore) { loosely.clone() } else { by(&|text| text.into()) };
            let [ignore, keep] = ["ignore", "keep"].map(|choice| self.option("spelling", choice));
            match stated {
                None => clash(&same, &loosely, format!("write them alike, or say {ignore} or {keep}"))?,
                // New sites match by the key, so two labels cannot share one.
                Some(Spelling::Keep) => {
                    clash(&same, &by(&|text| key(text).into()), "write them alike, or rename one".into())?
                }
                Some(Spelling::Ignore) => {}
            }
            if let Some(other) = &found {
                clash(&same, other, format!("say {}", self.either_order()))?;
            }
            found = Some(same);
        }
        Ok(found.unwrap_or_default())
    }
}
