//! Deciding when deleted datasets are [forgotten](record::state::Remains).

use record::forgetting::Forgetting;
use tokio::time::sleep;

use super::Office;

/// Looks at the members in each round. A round takes as many failure timeouts, which is longer than a silent member stays.
const LOOKS: usize = 4;

impl Office {
    pub(super) async fn keep_forgetting(&self) {
        let mut forgetting = Forgetting::default();
        loop {
            for _ in 0..LOOKS {
                sleep(self.context.config.failure_timeout).await;
                forgetting.look(&self.voter.record.state());
            }
            let commands = forgetting.end_round(&self.voter.record.state());
            for command in commands {
                self.propose(command).await;
            }
        }
    }
}
