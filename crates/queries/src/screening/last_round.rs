//! The end of a screening. The search's rounds take each shift as known, which makes the variances beside a fault too small. So
//! one more round has the sound rows alone.

use covariance::Model;
use geometry::MarkedSites;
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use super::leverage::Leverage;
use super::series::Series;
use super::subsets::Whole;
use super::{MOST_ROUNDS, Screening, Suspect, local_maxima};
use crate::hold_out::MOST_KEPT;
use crate::{HoldOut, Prediction};

/// What a round is for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Searching,
    /// It predicts a [crowd](super::together), which has been narrowed down so often.
    WithoutCrowd(HoldOut, usize),
    /// It predicts the sensors that stand [apart](super::together).
    WithoutSensors(HoldOut),
    /// It [measures](super::joint) the sensor at this place among these, whose step is the last of the faults.
    Measuring(Vec<Whole>, usize),
    /// It predicts the sound rows. These are the means and the variances of the others, each with the bound on its errors.
    OnSoundRows(Box<[(Vec<f64>, f64); 2]>),
    /// The sound rows cannot be taken alone, so the mended values must do.
    OnMendedRows,
}

impl Screening {
    /// Whether this round has only the [sound rows](Self::sound_rows), with their own values.
    pub fn drops_rows(&self) -> bool {
        matches!(self.stage, Stage::OnSoundRows(_))
    }

    /// Those that are not flagged, in order.
    pub fn sound_rows(&self, marked: &MarkedSites, model: &Model) -> Vec<u32> {
        let flagged = self.flagged(&Series::new(marked, model));
        flagged.iter().positions(|&length| length == 0.0).map(|row| row as u32).collect()
    }

    /// What follows if the sound rows alone were refused.
    pub fn keeping_all_rows(&self) -> Self {
        Self { stage: Stage::OnMendedRows, ..self.clone() }
    }

    /// The last round, unless the search's own last one, in which the rows were `left_out`, is the answer.
    pub(super) fn after_search(self, left_out: &mut Prediction, series: &Series) -> Option<Self> {
        let rows = self.flagged(series).iter().positions(|&length| length > 0.0).collect_vec();
        if self.is_empty() {
            self.conclude(left_out, series);
            return None;
        } else if rows.len() > MOST_KEPT || rows.len() == series.rows.len() {
            self.keeping_all_rows().conclude(left_out, series);
            return None;
        }
        let kept = columns(left_out).map(|(all, bound)| (rows.iter().map(|&row| all[row]).collect(), *bound));
        let Self { faults, unsettled, rivals, drifts, still_far_off, rounds, .. } = self;
        Some(Self {
            stage: Stage::OnSoundRows(kept.into()),
            faults,
            unsettled,
            rivals,
            drifts,
            still_far_off,
            rounds,
            ..Self::default()
        })
    }

    /// A row can be over the limit only now that its flagged neighbours are gone, or that it has its own value back. It is then
    /// flagged too, and the round is made again. The `values` are those of all rows.
    pub(super) fn after_last_round(
        &self,
        left_out: &mut Prediction,
        series: &Series,
        (values, model): (&[f64], &Model),
        limit: f64,
    ) -> Option<Self> {
        let Stage::OnSoundRows(kept) = &self.stage else {
            self.conclude(left_out, series);
            return None;
        };
        let flagged = self.flagged(series);
        for ((column, bound), (of_faults, their_bound)) in izip!(columns(left_out), kept.iter()) {
            let mut kinds = [column.iter(), of_faults.iter()];
            let next = |&length: &f64| *kinds[usize::from(length > 0.0)].next().expect("each row has one");
            (*column, *bound) = (flagged.iter().map(next).collect(), bound.max(*their_bound));
        }
        let suspect = |(place, &row): (usize, &usize)| {
            let shift = model.to_gaussian(values[row]) - left_out.mean[row];
            let excess = shift.abs() / (limit * left_out.variance[row].sqrt());
            (flagged[row] == 0.0 && excess > 1.0).then(|| Suspect {
                sensor: series.sensor_at(place),
                places: place..place + 1,
                excess,
                strength: excess,
                shift,
                fault: None,
            })
        };
        let suspects = series.rows.iter().enumerate().filter_map(suspect).collect();
        let chosen = local_maxima(series, &Leverage::new(series, None), suspects);
        let count = chosen.len() + kept[0].0.len();
        if chosen.is_empty() || self.rounds == MOST_ROUNDS || count >= MOST_KEPT.min(flagged.len()) {
            Self { unsettled: self.unsettled.max(chosen.len()), ..self.clone() }.conclude(left_out, series);
            return None;
        }
        let places = chosen.iter().map(|it| it.places.start).chain(self.still_far_off.iter().copied());
        Self { still_far_off: places.sorted().collect(), rounds: self.rounds + 1, ..self.clone() }
            .after_search(left_out, series)
    }

    /// Gives the last round's prediction its flags and any warnings.
    pub(super) fn conclude(&self, left_out: &mut Prediction, series: &Series) {
        let flagged = self.flagged(series);
        if self.unsettled > 0 {
            left_out.warnings.push(format!(
                "the screening stopped with {} suspects left; drop the flagged rows, fit and screen again, or raise the limit",
                self.unsettled
            ));
        }
        if let Some([flagged, other]) = self.rivals.map(|rows| rows.map(|row| row + 1)) {
            left_out.warnings.push(format!(
                "the sensor of row {flagged} is flagged, but that of row {other} may be the faulty one, since that explains \
                 the data nearly as well; check both"
            ));
        }
        if let Some(first) = self.drifts.first() {
            left_out.warnings.push(format!(
                "{} of the flagged stretches, first that from row {}, may be only the drift of a sound sensor, since the \
                 data allow more drift than the model has; check before you drop such rows",
                self.drifts.len(),
                first + 1
            ));
        }
        if series.lacks_an_order() {
            left_out.warnings.push(
                "the labels of the replicates do not give their order in time, so a sensor that was off in some of them may \
                 be flagged in all, or in none; label them with numbers or dates, or say which of day and month is first"
                    .into(),
            );
        }
        if self.stage == Stage::OnMendedRows {
            left_out.warnings.push(
                "the flagged rows could not be set aside, so the variances beside them are too small; drop them and validate again"
                    .into(),
            );
        }
        left_out.further.push(("flagged".into(), flagged));
    }
}

/// The means and the variances, each with its bound.
fn columns(all: &mut Prediction) -> [(&mut Vec<f64>, &mut f64); 2] {
    [(&mut all.mean, &mut all.mean_error_bound), (&mut all.variance, &mut all.variance_error_bound)]
}
