//! Keeps a factor that turns out denser than expected from taking down its node.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use ptg::Room;
use tile::Original;
use tile::watch::{self, Watch};

use super::failure::Failure;
use super::workspaces::{Borrower, WORKSPACE_BYTES, Workspaces};

/// A task looks at the ceiling whenever it has kept this many more bytes.
const BETWEEN_LOOKS: i64 = 1 << 20;
const MOST_LEEWAY: u64 = 32 << 20;

/// Where the system would soon kill the process. The forecasts and the pool know nothing of the allocator's waste
/// or of the rest of the node, and every node of a gang would be killed at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct Ceiling {
    /// The most that may be resident.
    pub bytes: u64,
    /// Measures what is.
    pub resident: fn() -> u64,
    /// Makes the allocator return the pages that it keeps for later.
    pub release: fn(),
    /// An attempt that was admitted with less than this, and has less, is too small to blame, and is let finish.
    pub least_blamed: u64,
    /// Whether tasks also [glance](watch::glance) at it. That goes by the clock, so a simulation would not repeat.
    pub is_glanced_at: bool,
}

impl Ceiling {
    /// For a process that is not watched.
    pub const NONE: Self = Self {
        bytes: u64::MAX,
        resident: || 0,
        release: || (),
        least_blamed: u64::MAX,
        is_glanced_at: false,
    };
}

/// A node's memory for the factors of all its evaluations, and for the workspaces that they share.
pub struct Pool {
    capacity: u64,
    used: AtomicU64,
    workspaces: Workspaces,
    ceiling: Ceiling,
    releasing: Mutex<()>,
    attempts: Mutex<Vec<Weak<Allowance>>>,
}

impl Pool {
    /// For a node with this much `memory`.
    pub fn new(memory: u64, threads: usize, ceiling: Ceiling) -> Arc<Self> {
        let workspaces =
            Workspaces::new(1 + (for_further_workspaces(memory, threads) / WORKSPACE_BYTES) as usize);
        Arc::new(Self {
            capacity: Self::capacity(memory, threads),
            used: AtomicU64::new(0),
            workspaces,
            ceiling,
            releasing: Mutex::new(()),
            attempts: Mutex::default(),
        })
    }

    /// What such a node may admit evaluations to. The first workspace is in their forecasts; the rest are set aside.
    pub fn capacity(memory: u64, threads: usize) -> u64 {
        memory - for_further_workspaces(memory, threads)
    }

    /// The most that it keeps between tasks, beyond the workspaces that are set aside.
    pub fn kept_bytes(&self) -> u64 {
        if self.workspaces.are_all_kept() { WORKSPACE_BYTES } else { 0 }
    }

    /// Frees that. The next task that needs it makes it again.
    pub fn free_kept(&self) {
        self.workspaces.free_one();
    }

    /// Gives each attempt back the bytes of the tiles that it has freed.
    fn settle(&self) {
        for attempt in
            self.attempts.lock().unwrap_or_else(PoisonError::into_inner).iter().filter_map(Weak::upgrade)
        {
            let mut watched = attempt.watched.lock().unwrap_or_else(PoisonError::into_inner);
            let freed = watched.extract_if(.., |(tile, _)| tile.strong_count() == 0).map(|it| it.1).sum();
            attempt.used.fetch_sub(freed, Relaxed);
            self.used.fetch_sub(freed, Relaxed);
        }
    }

    /// How far above its ceiling the node is still safe: at most half the way to its limit.
    fn leeway(&self) -> u64 {
        MOST_LEEWAY.min(self.ceiling.bytes / 16)
    }

    /// Freed pages are dear to get back, so they are released only when nothing else would help.
    fn is_above(&self, bytes: u64) -> bool {
        let is_over = || (self.ceiling.resident)() > bytes;
        is_over() && {
            // The allocator ignores a second caller, who would then measure too soon.
            let _turn = self.releasing.lock();
            (self.ceiling.release)();
            is_over()
        }
    }
}

/// The bytes for one workspace for each thread after the first, unless that would take over a third of the memory. Each is saved
/// up byte by byte, so that more memory never leaves less for runs.
fn for_further_workspaces(memory: u64, threads: usize) -> u64 {
    let period = 3 * WORKSPACE_BYTES;
    let beyond = memory.saturating_sub(period);
    let saved = beyond / period * WORKSPACE_BYTES + (beyond % period).min(WORKSPACE_BYTES);
    saved.min(threads.saturating_sub(1) as u64 * WORKSPACE_BYTES)
}

/// What an attempt keeps only to save time. It can make all of that again, with the same bits.
pub trait Cache: Send + Sync {
    /// Frees a good part of it. Returns whether there was any. A task may call it at any [glance](watch::glance), so what is in
    /// use must stay, and no task may glance while it holds a lock that this takes.
    fn evict(&self) -> bool;
}

/// One attempt's use of a pool. It may take more than it was admitted with for as long as the pool lasts.
pub struct Allowance {
    pool: Arc<Pool>,
    admitted: u64,
    /// By its finished tiles.
    used: AtomicU64,
    /// Some of those, with their bytes, which come back once they are freed.
    watched: Mutex<Vec<(Weak<dyn Send + Sync>, u64)>>,
    /// By what its tasks keep besides, as far as they have [noted](note_kept) it.
    kept: AtomicI64,
    stopped: OnceLock<Failure>,
    cache: OnceLock<Weak<dyn Cache>>,
    /// How many workspaces its tasks have.
    loans: AtomicUsize,
}

impl Allowance {
    /// For an attempt that was promised `admitted` bytes on this node.
    pub fn new(pool: Arc<Pool>, admitted: u64) -> Arc<Self> {
        let (used, watched, kept, stopped, cache, loans) = Default::default();
        let it = Arc::new(Self { pool, admitted, used, watched, kept, stopped, cache, loans });
        let mut attempts = it.pool.attempts.lock().unwrap_or_else(PoisonError::into_inner);
        attempts.retain(|attempt| attempt.strong_count() > 0);
        attempts.push(Arc::downgrade(&it));
        drop(attempts);
        it
    }

    /// At the ceiling the attempt empties this, and is stopped only if that is not enough.
    pub(crate) fn set_cache(&self, cache: Weak<dyn Cache>) {
        _ = self.cache.set(cache);
    }

    /// The node's workspaces, which all its runs share.
    pub fn workspaces(&self) -> Borrower<'_> {
        self.pool.workspaces.for_attempt(&self.loans, self.pool.ceiling.bytes, self.pool.ceiling.resident)
    }

    /// Fails if the attempt has gone too far and must stop.
    pub fn take(&self, bytes: u64) -> Result<(), Failure> {
        self.used.fetch_add(bytes, Relaxed);
        self.pool.used.fetch_add(bytes, Relaxed);
        let is_over =
            || self.used.load(Relaxed) > self.admitted && self.pool.used.load(Relaxed) > self.pool.capacity;
        if is_over() && {
            self.pool.settle();
            is_over()
        } {
            return Err(*self.stopped.get_or_init(|| Failure::Memory));
        }
        Ok(())
    }

    /// The same for a tile that may be freed before the attempt ends.
    pub fn take_for(&self, tile: &Original) -> Result<(), Failure> {
        let (bytes, watch) = (tile.bytes() as u64, tile.whole().watch());
        self.watched.lock().unwrap_or_else(PoisonError::into_inner).push((watch, bytes));
        self.take(bytes)
    }

    pub(crate) fn is_short(&self) -> bool {
        self.stopped.get().is_some() || (self.pool.ceiling.resident)() > self.pool.ceiling.bytes
    }

    /// Spares only save time, so they give way well before the ceiling would stop an attempt.
    pub(crate) fn room_for_spares(&self) -> Room {
        match (self.pool.ceiling.resident)() / self.pool.ceiling.bytes.div_ceil(100).max(1) {
            ..70 => Room::Ample,
            70..85 => Room::Tight,
            85.. => Room::Exhausted,
        }
    }

    /// Fails if the node is at its ceiling, and ever after the attempt was first stopped: its other tasks would
    /// only take more.
    pub fn check(&self) -> Result<(), Failure> {
        self.check_for(0)
    }

    /// Likewise, for a task that is about to allocate this much.
    pub fn check_for(&self, bytes: u64) -> Result<(), Failure> {
        let (held, Ceiling { bytes: ceiling, least_blamed, .. }) = (self.held() + bytes, self.pool.ceiling);
        let is_watched = self.stopped.get().is_none() && self.admitted.max(held) >= least_blamed;
        if is_watched
            && self.stays_above(ceiling.saturating_sub(bytes.saturating_sub(self.pool.leeway())))
            && let Some(failure) = self.blame(bytes)
        {
            _ = self.stopped.set(failure);
        }
        self.stopped.get().map_or(Ok(()), |&failure| Err(failure))
    }

    /// Runs a task, which is stopped if the node reaches its ceiling while the task keeps more. Then all of the attempt is.
    pub fn watching<T>(self: &Arc<Self>, task: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
        WATCHED.set(Some(self.clone()));
        let own = self.pool.ceiling.is_glanced_at.then(|| self.clone() as Arc<dyn Watch>);
        let watched = || watch::unless_outgrown(|| watch::under(own, task));
        let task = || watched().unwrap_or_else(|| Err(*self.stopped.get_or_init(|| Failure::Memory)));
        let outcome = catch_unwind(AssertUnwindSafe(|| self.check().and_then(|()| task())));
        WATCHED.set(None);
        self.kept.fetch_add(UNNOTED.take(), Relaxed);
        outcome.unwrap_or_else(|cause| Err(*cause.downcast().unwrap_or_else(|panic| resume_unwind(panic))))
    }

    /// Evicts from the cache until no more than this is resident. True if more still is.
    fn stays_above(&self, bytes: u64) -> bool {
        while self.pool.is_above(bytes) {
            let has_evicted = self.cache.get().and_then(Weak::upgrade).is_some_and(|cache| cache.evict());
            self.kept.fetch_add(UNNOTED.take(), Relaxed);
            if !has_evicted {
                return true;
            }
        }
        false
    }

    fn held(&self) -> u64 {
        self.used.load(Relaxed).saturating_add_signed(self.kept.load(Relaxed))
    }

    /// At the ceiling, an attempt that has more than it was promised is to blame. Failing that, the largest is.
    /// Nothing if this one may go on, while the one to blame gives its memory back.
    fn blame(&self, wanted: u64) -> Option<Failure> {
        self.pool.settle();
        let held = self.held() + wanted;
        let attempts = self.pool.attempts.lock().unwrap_or_else(PoisonError::into_inner);
        let others =
            Vec::from_iter(attempts.iter().filter_map(Weak::upgrade).filter(|it| !ptr::eq(&**it, self)));
        let is_overdrawn = |it: &&Arc<Self>| it.held() > it.admitted.max(self.pool.ceiling.least_blamed);
        if held > self.admitted {
            Some(Failure::Memory)
        } else if let Some(overdrawn) = others.iter().find(is_overdrawn) {
            _ = overdrawn.stopped.set(Failure::Memory);
            let Ceiling { bytes, resident, .. } = self.pool.ceiling;
            (resident() + wanted > bytes + self.pool.leeway()).then_some(Failure::Squeezed)
        } else if others.iter().map(|it| it.held()).sum::<u64>() > held {
            Some(Failure::Squeezed)
        } else {
            Some(Failure::Memory)
        }
    }
}

/// For what a task takes without noting it. The cache gives way first.
impl Watch for Allowance {
    fn allows(&self, bytes: u64) -> bool {
        let Ceiling { bytes: ceiling, least_blamed, .. } = self.pool.ceiling;
        let failure = (self.admitted.max(self.held() + bytes) >= least_blamed
            && self.stays_above(ceiling.saturating_add(self.pool.leeway()).saturating_sub(bytes)))
        .then(|| self.blame(bytes).unwrap_or(Failure::Squeezed));
        failure.map(|failure| self.stopped.get_or_init(|| failure)).is_none()
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.used.fetch_sub(*self.used.get_mut(), Relaxed);
    }
}

thread_local! {
    /// The attempt whose task this thread is [watching](Allowance::watching).
    static WATCHED: RefCell<Option<Arc<Allowance>>> = const { RefCell::new(None) };
    /// What that task has kept since it last looked at the ceiling.
    static UNNOTED: Cell<i64> = const { Cell::new(0) };
}

/// For code that cannot fail, and is about to keep this much more beyond the end of its task. If the node is at its
/// ceiling it unwinds, so call it with nothing half changed. Outside of a task it does nothing.
#[inline]
pub fn note_kept(bytes: usize) {
    UNNOTED.set(UNNOTED.get() + bytes as i64);
    if UNNOTED.get() >= BETWEEN_LOOKS {
        let (bytes, Some(allowance)) = (UNNOTED.take(), WATCHED.with_borrow(Clone::clone)) else { return };
        allowance.check_for(bytes as u64).unwrap_or_else(|failure| resume_unwind(Box::new(failure)));
        allowance.kept.fetch_add(bytes, Relaxed);
        geometry::checkpoint();
    }
}

/// Likewise for scratch memory, which is soon freed. All of it counts each time, as the allocator may not use it again.
#[inline]
pub fn note_scratch(bytes: usize) {
    if let Some(allowance) = WATCHED.with_borrow(Clone::clone) {
        allowance.check_for(bytes as u64).unwrap_or_else(|failure| resume_unwind(Box::new(failure)));
    } else {
        watch::expect(bytes);
    }
}

/// The inverse of [`note_kept`].
#[inline]
pub fn note_freed(bytes: usize) {
    if WATCHED.with_borrow(Option::is_some) {
        UNNOTED.set(UNNOTED.get() - bytes as i64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_attempt_is_blamed_and_all_stay_stopped() {
        static RESIDENT: AtomicU64 = AtomicU64::new(2);
        let ceiling = Ceiling {
            bytes: 1,
            resident: || RESIDENT.load(Relaxed),
            release: || (),
            least_blamed: 0,
            ..Ceiling::NONE
        };
        let pool = Pool::new(100, 1, ceiling);
        let [small, large] = [10, 20].map(|bytes| {
            let allowance = Allowance::new(pool.clone(), bytes);
            assert_eq!(allowance.take(bytes), Ok(()));
            allowance
        });
        for _ in 0..2 {
            assert_eq!([small.check(), large.check()], [Err(Failure::Squeezed), Err(Failure::Memory)]);
            RESIDENT.store(0, Relaxed);
        }
    }

    #[test]
    fn a_tile_that_has_been_freed_no_longer_counts() {
        let tile = || Original::from(tile::Dense::zeros(32, 32));
        let allowance = Allowance::new(Pool::new(2 * tile().bytes() as u64, 1, Ceiling::NONE), 0);
        (0..10).for_each(|_| assert_eq!(allowance.take_for(&tile()), Ok(())));
        let kept = [tile(), tile(), tile()];
        assert_eq!(kept.each_ref().map(|it| allowance.take_for(it)), [Ok(()), Ok(()), Err(Failure::Memory)]);
    }

    #[test]
    fn an_attempt_within_its_promise_outlasts_a_smaller_one_that_is_beyond_its_own() {
        static RESIDENT: AtomicU64 = AtomicU64::new(1_601);
        let ceiling = Ceiling {
            bytes: 1_600,
            resident: || RESIDENT.load(Relaxed),
            release: || (),
            least_blamed: 0,
            ..Ceiling::NONE
        };
        let pool = Pool::new(1_000, 1, ceiling);
        let [modest, greedy] = [600, 100].map(|admitted| Allowance::new(pool.clone(), admitted));
        assert_eq!([modest.take(500), greedy.take(200)], [Ok(()); 2]);
        assert_eq!([modest.check(), greedy.check()], [Ok(()), Err(Failure::Memory)]);
        RESIDENT.store(1_800, Relaxed);
        assert_eq!(modest.check(), Err(Failure::Squeezed));
    }

    #[test]
    fn a_task_that_notes_nothing_empties_its_cache_and_is_then_stopped() {
        static RESIDENT: AtomicU64 = AtomicU64::new(1_000);
        struct Half(AtomicU64);
        impl Cache for Half {
            fn evict(&self) -> bool {
                let bytes = self.0.swap(0, Relaxed);
                RESIDENT.fetch_sub(bytes, Relaxed);
                bytes > 0
            }
        }
        let resident = || RESIDENT.load(Relaxed);
        let ceiling =
            Ceiling { bytes: 1_000, resident, release: || (), least_blamed: 0, is_glanced_at: true };
        let (allowance, cache) =
            (Allowance::new(Pool::new(1_000, 1, ceiling), 1), Arc::new(Half(500.into())));
        allowance.set_cache(Arc::downgrade(&cache) as Weak<dyn Cache>);
        let take = |bytes| {
            watch::expect(bytes);
            RESIDENT.fetch_add(bytes as u64, Relaxed);
            Ok(())
        };
        assert_eq!(
            [400, 400].map(|bytes| allowance.watching(|| take(bytes))),
            [Ok(()), Err(Failure::Memory)]
        );
        assert_eq!(resident(), 900);
    }

    #[test]
    fn a_task_that_keeps_more_and_more_is_stopped_at_the_ceiling_however_little_it_was_promised() {
        static RESIDENT: AtomicU64 = AtomicU64::new(0);
        let (bytes, least_blamed) = (100 << 20, 10 << 20);
        let ceiling = Ceiling {
            bytes,
            resident: || RESIDENT.load(Relaxed),
            release: || (),
            least_blamed,
            ..Ceiling::NONE
        };
        let allowance = Allowance::new(Pool::new(bytes, 1, ceiling), 1);
        let outcome = allowance.watching(|| {
            for _ in 0..200_000 {
                note_kept(1_000);
                RESIDENT.fetch_add(1_000, Relaxed);
            }
            Ok(())
        });
        assert_eq!(outcome, Err(Failure::Memory));
        assert!((bytes..bytes + (3 << 20)).contains(&RESIDENT.load(Relaxed)));
    }
}
