//! `08:00-09:00` may be a time with an offset, or a span from 8 to 9. Only its whole column tells.

use crate::cells::moments::Moment;

/// A column's times with offsets, taken as spans. All numbers are seconds since midnight.
pub struct Spans {
    /// The start and the end of the earliest, and of the latest.
    earliest: (i32, i32),
    latest: (i32, i32),
    shortest: i32,
    longest: i32,
}

impl Spans {
    /// Adds a `moment` that was read from this `text`.
    pub fn add(spans: &mut Option<Self>, moment: Moment, text: &str) {
        let Some(offset) = moment.offset else { return };
        let span = (moment.time_of_day(), if text.ends_with("-00:00") { 86_400 } else { -offset });
        let length = span.1 - span.0;
        let all =
            spans.get_or_insert(Self { earliest: span, latest: span, shortest: length, longest: length });
        (all.earliest, all.latest) = (all.earliest.min(span), all.latest.max(span));
        (all.shortest, all.longest) = (all.shortest.min(length), all.longest.max(length));
    }

    /// Whether each ends after its start, and they have one length or follow one another.
    pub fn are_likely(&self) -> bool {
        self.shortest > 0
            && self.earliest.1 < self.latest.1
            && (self.shortest == self.longest || self.earliest.1 <= self.latest.0)
    }
}
