//! An upload: charged as it arrives, validated, synced on several disks, and only then recorded.

use std::time::Duration;

use api::Code;
use futures_util::future::OptionFuture;
use geometry::{Census, Checked, Source, Typing};
use itertools::Itertools;
use ledger::placement::zones_required;
use ledger::{Arrival, COPIES, Caller, Dataset, Digest, Doubts, Ledger, Member, Role, Upload, UploadId};
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Datasets;
use super::ailments::Ailments;
use super::content::{Draft, Verified};
use super::copies::{Keep, order};
use super::files::{File, Named};
use super::rows::Rows;
use super::typed::Bounded;
use crate::blocking;

/// A transfer slower than this, in bytes a second, has stalled.
const SLOWEST: u64 = 4 << 20;
/// A file of unknown length is charged this far ahead, so that the ledger need not hear of each part.
const CHARGED_AHEAD: u64 = 8 << 20;
/// How often the ledger is asked to record an upload, if deletions of the same file keep condemning its copies.
const MOST_ORDERS: usize = 16;

/// A file that is arriving. If this is dropped, all of it goes: from the disks, and from its owner's quota.
pub struct Incoming {
    arrival: Arrival,
    size: u64,
    ahead: u64,
    most_charged: u64,
    fate: Fate,
    /// Its upload and its place in that, if it is a part.
    part: Option<(UploadId, usize)>,
    /// Set once the quota has no room for the file.
    excess: Option<Excess>,
    ledger: Ledger,
    ailments: Ailments,
}

enum Fate {
    /// Nothing only while a part is being written.
    Kept(Option<Box<Draft>>),
    /// It takes no room on the disk.
    Hashed(Box<blake3::Hasher>),
}

/// A file that is over the quota costs nothing if its owner has it already, so it is still taken in.
struct Excess {
    refusal: ledger::Error,
    /// None of the owner's files is longer.
    longest: u64,
    /// The length of the longest of them that lacks copies. Up to there the file is kept, since it may be that one.
    longest_lacking: u64,
}

impl Incoming {
    /// Ends once a client's upload must be given up: it is [replaced](Arrival::replaced), or the disk has begun to hang
    /// under it. It would otherwise keep its room in the quota for as long as that lasts.
    pub fn called_off(&self) -> impl Future<Output = api::Error> + use<> {
        let (replaced, ailments) = (self.arrival.replaced(), self.ailments.clone());
        async move {
            tokio::select! {
                error = replaced => error.into(),
                () = ailments.pulse.next_hang() => {
                    api::Error::new(Code::Unavailable, "this node's disk has stopped answering; try another")
                }
            }
        }
    }

    pub fn owner(&self) -> String {
        self.arrival.caller().owner.clone()
    }

    /// Makes it the part with this place in an upload, if there is one.
    pub async fn into_part(self, upload: UploadId, number: usize) -> Result<Self, api::Error> {
        self.ledger.part_targets(self.arrival.caller(), upload, number).await?;
        Ok(Self { part: Some((upload, number)), ..self })
    }

    /// Charges nothing ahead, for a file whose request needs more of the quota before the file is recorded.
    pub fn charged_exactly(self) -> Self {
        Self { ahead: 0, ..self }
    }

    /// For a file whose room its owner has been charged for already. One byte tells the ledger that it is arriving.
    pub fn prepaid(self) -> Self {
        Self { ahead: 0, most_charged: 1, ..self }
    }

    /// Charges all of a file whose length is known, so that one which cannot fit is refused before it is sent.
    pub async fn expect(&mut self, size: u64) -> Result<(), api::Error> {
        self.allow(size, 0).await
    }

    pub async fn append(&mut self, part: Vec<u8>) -> Result<(), api::Error> {
        self.size += part.len() as u64;
        self.allow(self.size, self.ahead).await?;
        match &mut self.fate {
            Fate::Hashed(hasher) => _ = hasher.update(&part),
            Fate::Kept(place) => {
                let mut draft = place.take().expect("nothing is appended after a failure");
                let appended = blocking(move || draft.append(&part).map(|()| draft)).await;
                let full = |error| format!("a node has no room for the file ({error}); try another");
                *place = Some(appended.map_err(|error| api::Error::new(Code::Unavailable, full(error)))?);
            }
        }
        Ok(())
    }

    async fn allow(&mut self, size: u64, ahead: u64) -> Result<(), api::Error> {
        if self.excess.is_none() {
            match self.arrival.allow(size.min(self.most_charged), ahead).await {
                Err(refusal @ ledger::Error::OverQuota { used, .. }) => {
                    let (_, required) = self.ledger.upload_targets(Digest::default()).await?;
                    let mut longest_lacking = 0;
                    let note = |file: &Dataset| {
                        if file.sound_copies() < required {
                            longest_lacking = file.size.max(longest_lacking);
                        }
                    };
                    for_each_own_file(&self.ledger, self.arrival.caller(), self.part, note).await?;
                    self.excess = Some(Excess { refusal, longest: used, longest_lacking });
                }
                charged => charged?,
            }
        }
        match (&self.excess, &self.fate) {
            (Some(excess), _) if size > excess.longest => return Err(excess.refusal.clone().into()),
            (Some(excess), Fate::Kept(Some(draft))) if size > excess.longest_lacking => {
                self.fate = Fate::Hashed(Box::new(draft.hasher().clone()));
            }
            _ => {}
        }
        Ok(())
    }
}

/// Visits the files of the caller's datasets, or their parts, and the file that an upload already has as this `part`. They may be
/// tens of thousands, so only one page is held at a time.
async fn for_each_own_file(
    ledger: &Ledger,
    caller: &Caller,
    part: Option<(UploadId, usize)>,
    mut visit: impl FnMut(&Dataset),
) -> Result<(), api::Error> {
    if let Some((upload, number)) = part {
        ledger.part(caller, upload, number).await?.iter().for_each(&mut visit);
    }
    let mut from = 1;
    loop {
        let page = ledger.datasets(caller, from).await?;
        let Some(last) = page.last() else { return Ok(()) };
        from = last.id + 1;
        page.iter()
            .filter(|dataset| dataset.owner == caller.owner)
            .flat_map(Dataset::files)
            .for_each(&mut visit);
    }
}

/// A file that is on enough disks. If this is dropped before the file is recorded, they erase it.
pub struct Copies<'a> {
    datasets: &'a Datasets,
    upload: Upload,
    holders: Vec<Member>,
    arrival: Arrival,
    part: Option<(UploadId, usize)>,
    _served: Option<File>,
}

impl Copies<'_> {
    pub fn with_doubts(mut self, doubts: Option<Doubts>) -> Self {
        self.upload.doubts = doubts;
        self
    }

    /// Gives the ledger the `order` that records the file. If the last dataset with the same bytes has gone since the copies
    /// were begun, they may have been erased with it. They are then made again, and the order is repeated.
    pub async fn record<T, F: Future<Output = Result<T, ledger::Error>>>(
        mut self,
        order: impl Fn(Upload) -> F,
    ) -> Result<T, api::Error> {
        for _ in 0..MOST_ORDERS {
            let holders = self.holders.iter().map(|holder| holder.disk).collect();
            match order(Upload { arrival: Some(self.arrival.id()), holders, ..self.upload.clone() }).await {
                Err(ledger::Error::TooFewCopies) => {}
                Err(error) => return Err(error.into()),
                Ok(recorded) => {
                    let holders = self.holders.iter().map(|holder| holder.peer.address).collect();
                    return Box::pin(self.datasets.have_noted_by(&[holders])).await.map(|()| recorded);
                }
            }
            let era = self.arrival.begin_copies(self.upload.hash).await?;
            if std::mem::replace(&mut self.upload.era, era) == era {
                break;
            }
            Box::pin(self.make(None)).await?;
        }
        Err(ledger::Error::TooFewCopies.into())
    }

    async fn make(&mut self, typed: Option<Named>) -> Result<(), api::Error> {
        let (ledger, Upload { hash, size, .. }) = (&self.datasets.ledger, &self.upload);
        let targets = match self.part {
            // A part that the cluster has already goes to its holders, or each upload would add a team.
            Some((upload, number)) if !ledger.is_kept(*hash).await? => {
                ledger.part_targets(self.arrival.caller(), upload, number).await?
            }
            _ => ledger.upload_targets(*hash).await?,
        };
        let copies = self.datasets.replicate((*hash, *size), typed, targets);
        self.holders = self.arrival.during(*hash, copies).await?;
        Ok(())
    }
}

impl Datasets {
    /// Where a file of the caller's is put as it arrives. `key` is the idempotency key of its request.
    pub fn receive(&self, caller: &Caller, key: Option<String>) -> Incoming {
        let fate = Fate::Kept(Some(Box::new(self.files.draft())));
        Incoming {
            arrival: Arrival::new(&self.ledger, caller).with_key(key),
            size: 0,
            ahead: CHARGED_AHEAD,
            most_charged: u64::MAX,
            fate,
            part: None,
            excess: None,
            ledger: self.ledger.clone(),
            ailments: self.files.disk().ailments.clone(),
        }
    }

    /// For what a node keeps on its own disk for a while.
    pub fn draft(&self) -> Draft {
        self.files.draft()
    }

    /// The same, for what it would rather do without than keep in memory.
    pub fn spare_draft(&self) -> Draft {
        self.files.disk().spare_draft()
    }

    /// Checks a file as a dataset, in its `owner`'s turn. Also returns its typed form, if it gets one.
    pub async fn check(
        &self,
        owner: &str,
        file: Verified,
        is_screened: bool,
    ) -> Result<(Checked, Doubts, Option<Verified>), api::Error> {
        let (files, forms) = (self.files.clone(), self.forms.clone());
        let check = move || {
            let found = forms.typing(&file, |typing| check_rows(&file, is_screened, typing));
            let ((checked, doubts), typed) = found.map_err(|why| files.blame(&file, why))?;
            Ok((checked, doubts, typed))
        };
        self.in_turn(owner, check).await
    }

    /// Looks for codes and doubtful labels in all the parts of an upload.
    pub async fn screen(&self, owner: &str, whole: &Dataset) -> Result<Doubts, api::Error> {
        let rows = Rows::new(self.endpoint.me(), whole, self.files.clone()).in_passing();
        self.in_turn(owner, move || Ok(check_rows(&rows, true, None).map_err(|why| rows.blame(why))?.1)).await
    }

    /// Does a pass over a file in its `owner`'s turn.
    pub async fn in_turn<T: Send + 'static>(
        &self,
        owner: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.transfers.take(owner, 1).await.hold_during(work).await
    }

    /// Returns once the file has passed its `check`, and would survive the loss of any one node, or of one zone in three.
    ///
    /// The check may come with the file's typed form.
    pub async fn copy<F: Future<Output = Result<(Census, Option<Verified>), api::Error>>>(
        &self,
        incoming: Incoming,
        check: impl FnOnce(Verified) -> F,
    ) -> Result<Copies<'_>, api::Error> {
        let Incoming { arrival, size, fate, part, excess, .. } = incoming;
        let caller = arrival.caller();
        let (hash, csv) = match fate {
            Fate::Kept(draft) => {
                let csv = draft.expect("nothing is copied after a failure").finish();
                (csv.hash, Some(csv))
            }
            Fate::Hashed(hasher) => (hasher.finalize().into(), None),
        };
        if let Some(Excess { refusal, .. }) = excess {
            let mut known = None;
            let note = |file: &Dataset| {
                if file.hash == hash {
                    known.get_or_insert_with(|| file.clone());
                }
            };
            for_each_own_file(&self.ledger, caller, part, note).await?;
            return self.copy_again(known.ok_or(refusal)?, csv, arrival).await;
        }
        let csv = csv.expect("a file within the quota is kept");
        if part.is_none() {
            // Its bytes have been charged, but the number of datasets has a quota too.
            self.ledger.may_upload(caller, hash, 0).await?;
        }
        let (Census { rows: n, repeats, checks_labels }, typed) = check(csv.clone()).await?;
        let _served = Some(self.files.adopt(csv).await);
        let era = arrival.begin_copies(hash).await?;
        let typed = OptionFuture::from(typed.map(|typed| self.forms.adopt(hash, typed))).await;
        let upload = Upload { hash, n, repeats, checks_labels, size, era, ..Upload::default() };
        let mut copies = Copies { datasets: self, upload, holders: Vec::new(), arrival, part, _served };
        copies.make(typed).await.map(|()| copies)
    }

    /// Makes sure that a dataset which its owner has sent again is still on enough disks. If it is not, and `csv` was
    /// not kept, the holders report their damage, and so the next try is kept.
    async fn copy_again(
        &self,
        known: Dataset,
        csv: Option<Verified>,
        arrival: Arrival,
    ) -> Result<Copies<'_>, api::Error> {
        let Dataset { hash, n, repeats, checks_labels, size, era, .. } = known;
        let _served = OptionFuture::from(csv.map(|csv| self.files.adopt(csv))).await;
        let holders = self.replicate((hash, size), None, self.ledger.upload_targets(hash).await?).await?;
        let upload = Upload { hash, n, repeats, checks_labels, size, era, ..Upload::default() };
        Ok(Copies { datasets: self, upload, holders, arrival, part: None, _served })
    }

    /// Has the best targets save the file. Another is added for each that fails, and whenever all dawdle. If those
    /// are too few, as when their disks are full, all other members follow.
    async fn replicate(
        &self,
        (hash, size): Named,
        typed: Option<Named>,
        (targets, required): (Vec<Member>, usize),
    ) -> Result<Vec<Member>, api::Error> {
        let keep = Keep { hash, size, typed, from: self.endpoint.me().address };
        let patience = Duration::from_secs(1 + size / SLOWEST);
        let zones = zones_required(targets.iter().filter(|member| !member.leaving).map(Member::zone));
        let zones_of = |holders: &[Member]| holders.iter().map(Member::zone).unique().count();
        let are_enough = |holders: &[Member]| holders.len() >= required && zones_of(holders) >= zones;
        let mut offered = Some(Vec::from_iter(targets.iter().map(|member| member.peer)));
        let (mut targets, mut copies) = (targets.into_iter(), JoinSet::new());
        let start = |target: Option<Member>, copies: &mut JoinSet<_>| {
            let (Some(member), endpoint) = (target, self.endpoint.clone()) else { return };
            let (target, files) = (member.peer.address, self.files.clone());
            copies.spawn(async move {
                let saved = order((&endpoint, &files), target, keep, 10 * patience).await;
                saved.map(|disk| Member { disk, ..member }).map_err(|reason| format!("{target}: {reason}"))
            });
        };
        (0..COPIES).for_each(|_| start(targets.next(), &mut copies));

        let started = Instant::now();
        let (mut holders, mut obstacle) = (Vec::<Member>::new(), "too few nodes are alive".to_owned());
        while holders.len() < COPIES || !are_enough(&holders) {
            // The ledger has a missing spare copy made later, so it is worth only a short wait.
            let enough = are_enough(&holders);
            if !enough && copies.is_empty() {
                if let Some(offered) = offered.take_if(|_| targets.as_slice().is_empty()) {
                    let nobody = Caller { owner: String::new(), role: Role::Analyst };
                    let mut others = self.ledger.status(&nobody).await?.members;
                    others.retain(|member| !member.leaving && !offered.contains(&member.peer));
                    others.shuffle(&mut rand::rng());
                    targets = others.into_iter();
                }
                start(targets.next(), &mut copies);
            }
            let wait = if enough { patience.min(started.elapsed() + patience / 10) } else { patience };
            let before = self.files.demand(&hash);
            match timeout(wait, copies.join_next()).await {
                Ok(None) => break,
                Ok(Some(Ok(Ok(new)))) if holders.iter().all(|it| it.disk != new.disk) => holders.push(new),
                Err(_) if enough => break,
                // The link is slow, and one more copy would only share it.
                Err(_) if self.files.demand(&hash) > before + COPIES as u64 => {}
                setback => {
                    if let Ok(Some(Ok(Err(reason)))) = setback {
                        obstacle = reason;
                    }
                    start(targets.next(), &mut copies);
                }
            }
        }
        if !are_enough(&holders) {
            let reached = match holders.len() {
                saved if saved < required => format!("{saved} of the {required} disks"),
                _ => format!("{} of the {zones} zones", zones_of(&holders)),
            };
            let message = format!("the dataset reached {reached} it needs ({obstacle}); try again");
            return Err(api::Error::new(Code::Unavailable, message));
        }
        Ok(holders)
    }
}

/// One pass over the text. It blocks.
fn check_rows(
    source: &dyn Source,
    is_screened: bool,
    mut typing: Option<&mut Typing<Bounded>>,
) -> Result<(Checked, Doubts), api::Error> {
    let mut screen = is_screened.then(table::Screen::default);
    geometry::Table::check_header(source.text(0)).map_err(api::invalid)?;
    let mut zero_byte = None;
    let checked = geometry::Dataset::check_each(source, |[x, y, _], numbers, table| {
        if zero_byte.is_none() && numbers.contains(&None) {
            zero_byte = table.zero_byte();
        }
        if let Some(screen) = &mut screen {
            let cells =
                numbers.iter().enumerate().map(|(column, number)| number.ok_or_else(|| table.text(column)));
            screen.add(table.header(), [x, y], cells);
        }
        if let Some(typing) = &mut typing {
            typing.add(table.header(), numbers);
        }
    });
    let checked = zero_byte.map_or(checked, Err).map_err(api::invalid)?;
    let doubts =
        screen.map_or(Ok(Doubts::new()), |screen| screen.finish(&checked.axes)).map_err(api::invalid)?;
    Ok((checked, doubts))
}
