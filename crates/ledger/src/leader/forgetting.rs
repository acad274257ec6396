//! Deciding when deleted datasets are [forgotten](record::state::Remains).

use record::forgetting::Forgetting;
use tokio::time::sleep;

use super::Office;

/// The failure timeouts in a round, so that a deletion which is sent again still finds its dataset.
const ROUND: u32 = 4;

impl Office {
    pub(super) async fn keep_forgetting(&self) {
        let mut forgetting = Forgetting::default();
        loop {
            sleep(self.context.config.failure_timeout * ROUND).await;
            let commands = forgetting.end_round(&self.voter.record.state());
            for command in commands {
                self.propose(command).await;
            }
        }
    }
}
