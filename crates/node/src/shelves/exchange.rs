//! Copying dear sheets to a partner, and fetching them from whoever has them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use ledger::{Caller, FitId, Role, Run};
use likelihood::precedents::Sheet;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Shelves;
use super::stock::{OfFit, Place};
use crate::blocking;
use crate::calls::{self, Question, Service};

const TIMEOUT: Duration = Duration::from_secs(3);
/// For a part that is quickly made again.
const BRIEF_TIMEOUT: Duration = Duration::from_millis(200);

/// Which sheets a node has of a part of a fit.
#[derive(Serialize, Deserialize)]
struct Look(FitId, usize);

#[derive(Serialize, Deserialize)]
struct Listing {
    names: Vec<u64>,
    /// The fit's members that it knows of. There are none unless it has some of the fit's sheets.
    members: Vec<SocketAddr>,
}

impl Question for Look {
    const SERVICE: Service = Service::Shelf;
    type Answer = Listing;
}

#[derive(Serialize, Deserialize)]
enum Transfer {
    Give(FitId, Place),
    /// With the fit's analyst, and the sheet's name and words. The answer is empty, if the node has taken it.
    Take(FitId, String, Place, u64, Bytes),
}

impl Question for Transfer {
    const SERVICE: Service = Service::Sheets;
    type Answer = Option<Bytes>;
}

struct Words(Arc<Sheet>);

impl AsRef<[u8]> for Words {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0.words)
    }
}

fn sheet(name: u64, bytes: &[u8]) -> Sheet {
    Sheet { name, words: bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect() }
}

impl Shelves {
    pub(super) fn answer(self: &Arc<Self>) {
        let own = self.clone();
        calls::answer(&self.endpoint, move |Look(fit, part)| {
            let names = own.of(fit, |it| it.sheets(part).iter().map(|sheet| sheet.name).collect());
            let members = own.of(fit, |it| it.members.clone()).filter(|_| own.has_sheets_of(fit));
            std::future::ready(Listing {
                names: names.unwrap_or_default(),
                members: members.unwrap_or_default(),
            })
        });
        let own = self.clone();
        calls::answer(&self.endpoint, move |transfer| {
            let own = own.clone();
            blocking(move || own.transfer(transfer))
        });
    }

    fn transfer(&self, transfer: Transfer) -> Option<Bytes> {
        match transfer {
            Transfer::Give(fit, (part, nth)) => {
                Some(Bytes::from_owner(Words(self.of(fit, |it| it.sheets(part).get(nth).cloned())??)))
            }
            Transfer::Take(fit, analyst, place, name, words) => {
                let sheet = sheet(name, &words);
                let is_taken =
                    self.stock.lock().in_use(fit, &analyst, Instant::now()).take_copy(place, sheet);
                self.account.make_room(0);
                is_taken.then(Bytes::new)
            }
        }
    }

    fn of<T>(&self, fit: FitId, act: impl FnOnce(&mut OfFit) -> T) -> Option<T> {
        self.stock.lock().0.get_mut(&fit).map(act)
    }

    pub(super) fn has_sheets_of(&self, fit: FitId) -> bool {
        self.of(fit, |it| it.bytes() > 0) == Some(true)
    }

    /// Whether a third of a run's members have some of its fit's sheets. If not, its dear parts are probably lost.
    pub(super) async fn is_gang_stocked(&self, run: &Run) -> bool {
        let listings = self.look((run.fit, 0), run.gang.iter().map(|peer| peer.address), TIMEOUT);
        let stocked = listings.filter(|(_, listing)| std::future::ready(!listing.members.is_empty()));
        stocked.take(run.width.div_ceil(3)).count().await == run.width.div_ceil(3)
    }

    /// The answers of the other `nodes`, as they come.
    fn look(
        &self,
        (fit, part): (FitId, usize),
        nodes: impl Iterator<Item = SocketAddr>,
        patience: Duration,
    ) -> impl futures_util::Stream<Item = (SocketAddr, Listing)> + Unpin {
        let ask = move |to| async move {
            Some((to, calls::ask(&self.endpoint, to, &Look(fit, part), patience).await?))
        };
        let others = nodes.filter(|&node| node != self.endpoint.me().address);
        FuturesUnordered::from_iter(others.map(ask)).filter_map(std::future::ready)
    }

    /// As many of the sheets with these `names` as one node has. The `members` are asked first, and then those that they know of.
    pub(super) async fn fetch(
        &self,
        (fit, part): (FitId, usize),
        names: &[u64],
        members: Vec<SocketAddr>,
        is_dear: bool,
    ) -> Vec<Arc<Sheet>> {
        let (mut holders, mut known) = (Vec::new(), Vec::new());
        for is_first_round in [true, false] {
            let former = std::mem::take(&mut known).into_iter().unique().filter(|it| !members.contains(it));
            let nodes = if is_first_round { members.clone() } else { former.collect() };
            let mut listings =
                self.look((fit, part), nodes.into_iter(), if is_dear { TIMEOUT } else { BRIEF_TIMEOUT });
            while let Some((from, listing)) = listings.next().await {
                let count = names.iter().zip(&listing.names).take_while(|(a, b)| a == b).count();
                // One sheet is quickly made, so a silent node is not waited for because of that.
                if count > 0 && count + 1 >= names.len() {
                    if let Some(sheets) = self.fetch_from(from, (fit, part), &names[..count]).await {
                        return sheets;
                    }
                } else if count > 0 {
                    holders.push((count, from));
                }
                known.extend(listing.members);
            }
        }
        let Some((count, from)) = holders.into_iter().max() else { return Vec::new() };
        self.fetch_from(from, (fit, part), &names[..count]).await.unwrap_or_default()
    }

    async fn fetch_from(
        &self,
        from: SocketAddr,
        (fit, part): (FitId, usize),
        names: &[u64],
    ) -> Option<Vec<Arc<Sheet>>> {
        let mut sheets = Vec::new();
        for (nth, &name) in names.iter().enumerate() {
            let words =
                calls::ask(&self.endpoint, from, &Transfer::Give(fit, (part, nth)), TIMEOUT).await??;
            sheets.push(sheet(name, &words).into());
        }
        Some(sheets)
    }

    /// Gives the partner the dear sheets that it lacks, once nobody waits for this `run`.
    pub(super) async fn copy_after(self: Arc<Self>, mut run: Run) {
        let mut assignments = self.ledger.assignments();
        let has_ended = |now: &ledger::Assignments| {
            now.runs.iter().find(|it| it.run == run.run).map(|latest| run = latest.clone()).is_none()
        };
        drop(assignments.wait_for(has_ended).await);
        let Some(partner) = self.partner(&run).await else { return };
        for (place, sheet) in self.of(run.fit, |it| it.uncopied()).unwrap_or_default() {
            let (name, words) = (sheet.name, Bytes::from_owner(Words(sheet)));
            let take = Transfer::Take(run.fit, run.analyst.clone(), place, name, words);
            let Some(taken) = calls::ask(&self.endpoint, partner, &take, TIMEOUT).await else { return };
            self.of(run.fit, |it| it.note_copy(place, taken.is_some()));
        }
    }

    /// The one that it has, if that is still a member. Otherwise the next member in another zone, or else the next of any.
    async fn partner(&self, run: &Run) -> Option<SocketAddr> {
        let (gang, me) =
            (run.survivors().iter().map(|it| it.address).collect_vec(), self.endpoint.me().address);
        if let Some(partner) = self.of(run.fit, |it| it.partner)?.filter(|it| gang.contains(it)) {
            return Some(partner);
        }
        let place = gang.iter().position(|&member| member == me)?;
        let others = || gang[place + 1..].iter().chain(&gang[..place]).copied();
        let next = others().next()?;
        let owner = Caller { owner: run.analyst.clone(), role: Role::Analyst };
        let status = timeout(TIMEOUT, self.ledger.status(&owner)).await.ok().and_then(Result::ok);
        let members = status.map(|status| status.members).unwrap_or_default();
        let zone = |node| members.iter().find(|it| it.peer.address == node).map(|it| it.zone());
        let partner = others().find(|&other| zone(other) != zone(me)).unwrap_or(next);
        self.of(run.fit, |it| it.choose_partner(partner));
        Some(partner)
    }
}
