//! How long a chore may keep runs waiting for its memory.

use std::time::Duration;

use api::{Code, Error};
use tokio::time::sleep;

use super::Account;

const FIRST: Duration = Duration::from_secs(4);
/// A chore that is still in the way after this long is refused for now, so that no run waits longer for it.
const LONGEST: Duration = Duration::from_secs(512);
const GLANCE: Duration = Duration::from_millis(250);

/// A chore that has held its memory for this long gives it up to a waiting run, and starts again. It then has
/// twice as long, so that it ends however many runs come, and wastes at most twice its own time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grace(Duration);

impl Default for Grace {
    fn default() -> Self {
        Self(FIRST)
    }
}

impl Grace {
    /// Returns when a chore of this `owner` that begins now must give way.
    pub async fn ends(self, account: &Account, owner: &str) {
        sleep(self.0).await;
        while !account.is_in_the_way(owner) {
            sleep(GLANCE).await;
        }
    }

    /// For the next try of the chore, which a refusal calls `what`.
    pub fn doubled(self, what: &str) -> Result<Self, Error> {
        let message = format!(
            "{what} kept evaluations waiting for over {} s, and had to give way; try again when the cluster is less busy",
            self.0.as_secs()
        );
        if self.0 < LONGEST { Ok(Self(self.0 * 2)) } else { Err(Error::new(Code::Unavailable, message)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chore_that_keeps_runs_waiting_is_refused_in_the_end() {
        let graces = std::iter::successors(Some(Grace::default()), |grace| grace.doubled("a search").ok());
        assert_eq!(graces.take(20).last(), Some(Grace(LONGEST)));
        assert!(Grace(LONGEST).doubled("a search").unwrap_err().retryable);
    }
}
