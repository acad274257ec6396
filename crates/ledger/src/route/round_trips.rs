//! What a member's round trips to the voters say of its link. Pure.

use std::time::Duration;

use record::admission::BAD_LINK;

/// A slow link is timed this many times before it counts as bad.
const LASTING_TIMES: usize = 4;
/// A link that carries so many bytes a second is busy, and not bad. Its round trips wait behind the node's own traffic.
const BUSY_LINK: f64 = 4e6;

/// The latest first. One is nothing if no voter answered, or if it shows nothing.
#[derive(Default)]
pub struct RoundTrips([Option<Duration>; LASTING_TIMES]);

impl RoundTrips {
    /// `carried` is the bytes a second since the last round trip, in the busier direction.
    pub fn note(&mut self, time: Option<Duration>, carried: f64) {
        self.0.rotate_right(1);
        self.0[0] = time.filter(|_| !is_slow(&time) || carried < BUSY_LINK);
    }

    pub fn latest(&self) -> Option<Duration> {
        self.0[0]
    }

    /// The shortest of the last few.
    pub fn lasting(&self) -> Option<Duration> {
        self.0.into_iter().min().flatten()
    }

    pub fn has_just_turned_slow(&self) -> bool {
        is_slow(&self.0[0]) && !self.0.iter().all(is_slow)
    }
}

fn is_slow(time: &Option<Duration>) -> bool {
    time.is_some_and(|time| time > BAD_LINK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_round_trips_count_against_a_link_only_if_it_carries_little() {
        let long = Some(BAD_LINK * 5);
        let lasting = |megabits: f64| {
            let mut round_trips = RoundTrips::default();
            (0..LASTING_TIMES).for_each(|_| round_trips.note(long, megabits * 1e6 / 8.0));
            round_trips.lasting()
        };
        assert_eq!([0.0, 10.0, 100.0, 1_000.0].map(lasting), [long, long, None, None]);
    }
}
