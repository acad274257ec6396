//! The clock of a column of moments. A new time that names no zone is read on the data's.

use arrow_array::timezone::Tz;
use chrono::{DateTime, Offset, TimeZone};
use serde::Serialize;

/// What a column of moments says of its time zone.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Clock {
    /// Whether all of them named their zone.
    pub zoned: bool,
    /// The least and the greatest of their offsets from UTC, in seconds, if any has one.
    pub offsets: Option<[i32; 2]>,
    /// A name such as `Europe/Berlin`, if the file stores one. It also gives the offsets of seasons that the column lacks.
    pub zone: Option<String>,
}

impl Clock {
    /// What it shows at these `seconds` of UTC, if it has a zone by name.
    pub fn shown(&self, seconds: f64) -> Option<f64> {
        let moment = DateTime::from_timestamp(seconds.floor() as i64, 0)?.naive_utc();
        Some(seconds + f64::from(self.named()?.offset_from_utc_datetime(&moment).fix().local_minus_utc()))
    }

    fn named(&self) -> Option<Tz> {
        self.zone.as_ref()?.parse().ok()
    }

    /// Moves to UTC the `seconds` of a time in a column that is `written` so. If that names no zone, it is on this clock.
    /// The error says why that is in doubt.
    pub fn settle(&self, written: &Self, seconds: f64) -> Result<f64, &'static str> {
        if written.zoned {
            return Ok(seconds);
        }
        let ahead = match (self.named(), self.offsets.unwrap_or_default()) {
            (Some(zone), _) => DateTime::from_timestamp(seconds.floor() as i64, 0)
                .and_then(|shown| zone.offset_from_local_datetime(&shown.naive_utc()).single())
                .ok_or("the data's clock skips it or shows it twice")?
                .fix()
                .local_minus_utc(),
            (None, [least, most]) if least == most => least,
            (None, _) => return Err("the data's times have several offsets"),
        };
        if ahead != 0 && written.offsets.is_some() {
            return Err("others are in UTC, unlike the data's");
        }
        Ok(seconds - f64::from(ahead))
    }
}
