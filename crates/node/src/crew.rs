//! The nodes that help a fit's driver with its warm start, and this node's help for other drivers.
//!
//! While it searches, a driver claims its fit's share of the cluster. The leader keeps those nodes for the fit's first
//! evaluation, and until then they run [errands](Errand).

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use ledger::{Demand, FitId};
use optimizer::{Errand, Helper, Receipt, Subtotals};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use transport::{Endpoint, Peer};

use super::calls::{self, Question, Service};
use super::memory::sizes;
use super::{Node, blocking};

/// How often a claim is renewed. Shares change as other fits come and go.
const RENEWAL: Duration = Duration::from_millis(250);
/// One errand travels while a helper works on the other.
const MOST_OUT: usize = 2;
/// The errands that a node runs at once. One analyst may have three of them.
pub const ERRANDS: u64 = 4;
const TIMEOUT: Duration = Duration::from_secs(10);
/// A helper that has declined an errand, or has not answered, is left alone for this long.
const RESPITE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Help {
    owner: String,
    errand: Errand,
}

impl Question for Help {
    const SERVICE: Service = Service::Errand;
    /// Nothing if the node has no turn or no memory for it at once.
    type Answer = Option<Subtotals>;
}

/// The helpers of one search.
pub struct Crew {
    endpoint: Endpoint,
    runtime: Handle,
    owner: String,
    helpers: Arc<Mutex<BTreeMap<SocketAddr, Standing>>>,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    /// The errands that it has not answered.
    out: usize,
    resting_until: Option<Instant>,
}

impl Standing {
    fn is_willing(&self) -> bool {
        self.resting_until.is_none_or(|until| until < Instant::now())
    }
}

impl Crew {
    /// It has no helpers until it has [claimed](Self::keep_claiming) some.
    pub fn new(node: &Node, owner: &str) -> Self {
        Self {
            endpoint: node.endpoint.clone(),
            runtime: Handle::current(),
            owner: owner.into(),
            helpers: Arc::default(),
        }
    }

    /// Claims nodes for a fit whose evaluations will have about this `demand`, and lists them in `claimed` as a gang would. The
    /// claim lapses soon after this is dropped.
    pub async fn keep_claiming(
        &self,
        node: &Node,
        (fit, demand): (FitId, Demand),
        claimed: watch::Sender<Vec<Peer>>,
    ) -> Infallible {
        loop {
            if let Ok(mut nodes) = node.ledger.claim(fit, demand).await {
                nodes.sort_unstable_by_key(|peer| peer.id);
                claimed.send_if_modified(|before| std::mem::replace(before, nodes.clone()) != nodes);
                let others =
                    nodes.iter().filter(|&&peer| peer != self.endpoint.me()).map(|peer| peer.address);
                let mut helpers = self.helpers.lock();
                *helpers = others.map(|it| (it, helpers.get(&it).copied().unwrap_or_default())).collect();
            }
            sleep(RENEWAL).await;
        }
    }
}

impl optimizer::Crew for Crew {
    fn size(&self) -> usize {
        self.helpers.lock().values().filter(|it| it.is_willing()).count()
    }

    fn helper(&self) -> Option<Helper> {
        let mut helpers = self.helpers.lock();
        let free = helpers.iter_mut().filter(|(_, it)| it.out < MOST_OUT && it.is_willing());
        let (&to, standing) = free.min_by_key(|(_, it)| it.out)?;
        standing.out += 1;
        let (endpoint, runtime, owner) = (self.endpoint.clone(), self.runtime.clone(), self.owner.clone());
        let helpers = self.helpers.clone();
        Some(Box::new(move |errand, receipt: Receipt| {
            runtime.spawn(async move {
                let answer = calls::ask(&endpoint, to, &Help { owner, errand }, TIMEOUT).await.flatten();
                if let Some(standing) = helpers.lock().get_mut(&to) {
                    standing.out = standing.out.saturating_sub(1);
                    standing.resting_until = answer.is_none().then(|| Instant::now() + RESPITE);
                }
                answer.into_iter().for_each(|answer| receipt.deliver(answer));
            });
        }))
    }
}

/// Runs other drivers' errands, in their owners' turns.
pub fn answer(node: &Arc<Node>) {
    let own = node.clone();
    calls::answer(&node.endpoint, move |Help { owner, errand }| {
        let node = own.clone();
        async move {
            let turn = node.errands.try_take(&owner, 1)?;
            let stop = CancellationToken::new();
            let _stop_when_dropped = stop.clone().drop_guard();
            let run = move || {
                let threads = sizes::search_threads(node.machine.threads, node.account.budget.work);
                let _held =
                    (turn, node.account.try_reserve(&owner, sizes::errand(threads, errand.parameters()))?);
                node.errands_run.inc();
                catch_unwind(AssertUnwindSafe(|| errand.run(threads, &stop))).ok()?
            };
            blocking(run).await
        }
    });
}
