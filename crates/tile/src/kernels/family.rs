//! Chooses the kernels for this CPU, at run time.

use std::sync::LazyLock;

use super::simd::{Isa, Portable};
#[cfg(target_arch = "x86_64")]
use super::{amx, x86};

// Gives unlike CPUs the same bits. Unset, since the best family is faster: a double update ran at 86 Gflop/s,
// against 48 by `avx2` and 15 by `portable`. Set it to test a family, or where bits must agree across machines.
// See journal/decisions/kernels.md.
/// Names a family to use in place of the best one, so that unlike CPUs can give equal bits.
const OVERRIDE: &str = "CHOLLA_KERNELS";

/// Names the kernels in use. Nodes that give the same name compute the same bits.
///
/// The environment variable `CHOLLA_KERNELS` chooses another family that the CPU can run:
/// `portable`, `avx2`, `avx512`, `avx512-bf16` or `amx`.
pub fn arithmetic() -> &'static str {
    Family::current().name()
}

/// Whether bfloat16 updates run on hardware made for them. Otherwise they cost as much as single ones.
pub fn has_fast_bf16() -> bool {
    matches!(Family::current().0, Kind::Avx512Bf16 | Kind::Amx)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(super) enum Kind {
    Portable,
    Avx2,
    Avx512,
    Avx512Bf16,
    Amx,
}

/// A set of kernels. Holding one proves that this CPU can run them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Family(Kind);

/// Work that is compiled once for each instruction set.
pub(super) trait Job {
    type Output;

    /// Must be `#[inline(always)]`, like all that it calls, to take on the features of its caller.
    fn run<I: Isa>(self, isa: I) -> Self::Output;
}

#[cfg(test)]
thread_local! {
    pub(crate) static UNDER_TEST: std::cell::Cell<Option<Family>> = const { std::cell::Cell::new(None) };
}

impl Family {
    #[inline]
    pub fn current() -> Self {
        static CHOSEN: LazyLock<Family> = LazyLock::new(Family::choose);
        #[cfg(test)]
        if let Some(family) = UNDER_TEST.get() {
            return family;
        }
        *CHOSEN
    }

    /// Every family that this CPU can run, the slowest first.
    pub fn available() -> Vec<Self> {
        let features = [
            (Kind::Portable, true),
            #[cfg(target_arch = "x86_64")]
            (Kind::Avx2, x86::has_avx2()),
            #[cfg(target_arch = "x86_64")]
            (Kind::Avx512, x86::has_avx512()),
            #[cfg(target_arch = "x86_64")]
            (Kind::Avx512Bf16, x86::has_avx512() && is_x86_feature_detected!("avx512bf16")),
            #[cfg(target_arch = "x86_64")]
            (Kind::Amx, x86::has_avx512() && amx::request()),
        ];
        features.into_iter().filter(|(_, present)| *present).map(|(kind, _)| Self(kind)).collect()
    }

    fn choose() -> Self {
        let available = Self::available();
        if let Ok(name) = std::env::var(OVERRIDE) {
            if let Some(family) = available.iter().find(|family| family.name() == name) {
                return *family;
            }
            let names: Vec<_> = available.iter().map(|family| family.name()).collect();
            tracing::warn!("ignoring {OVERRIDE}={name}: this CPU can run {}", names.join(", "));
        }
        available.into_iter().rfind(|family| family.is_worthwhile()).unwrap_or(Self(Kind::Portable))
    }

    /// Intel's `vdpbf16ps` is no faster than widening to single.
    // So that family is off on Intel, where it ran at 103 Gflop/s against 164 in single. It is on for AMD,
    // where its gain was not measured. Turn it on with `CHOLLA_KERNELS=avx512-bf16` to test it, or to match the
    // bits of AMD nodes. See journal/decisions/kernels.md.
    fn is_worthwhile(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.0 == Kind::Avx512Bf16 {
            return x86::is_amd();
        }
        true
    }

    /// Whether it has 32 registers of eight doubles.
    pub fn has_avx512(self) -> bool {
        !matches!(self.0, Kind::Portable | Kind::Avx2)
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            Kind::Portable => "portable",
            Kind::Avx2 => "avx2",
            Kind::Avx512 => "avx512",
            Kind::Avx512Bf16 => "avx512-bf16",
            Kind::Amx => "amx",
        }
    }

    #[cfg(target_arch = "x86_64")]
    pub(super) fn kind(self) -> Kind {
        self.0
    }

    #[inline(always)]
    pub(super) fn run<J: Job>(self, job: J) -> J::Output {
        match self.0 {
            // SAFETY: a family is made only when the CPU has its features.
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => unsafe { x86::with_avx2(job) },
            // SAFETY: likewise, and each of these includes AVX-512.
            #[cfg(target_arch = "x86_64")]
            Kind::Avx512 | Kind::Avx512Bf16 | Kind::Amx => unsafe { x86::with_avx512(job) },
            _ => portably(job),
        }
    }
}

/// It is kept apart, so that a caller which takes another family does not set up this one's frame, or copy the job.
#[inline(never)]
fn portably<J: Job>(job: J) -> J::Output {
    job.run(Portable)
}
