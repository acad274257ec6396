//! bfloat16 products on Intel's matrix unit.
//!
//! A square of bfloat16 is exactly the second operand of `tdpbf16ps`, and a square of the result is exactly its
//! destination. The first operand wants rows, so squares of B are transposed on their way into the cache.

use std::arch::asm;
use std::arch::x86_64::*;

use super::block::Run;
use super::prefetch::{self, Ahead, Wanted};
use super::update::{Part, Update, stored, want};
use crate::buffer::LINE;
use crate::{PANEL, STRIP};

type Square = [__m512; PANEL];

/// Whether the CPU has the unit, and the system lets this process use it.
pub(super) fn request() -> bool {
    const BF16_AND_TILE: u32 = 1 << 22 | 1 << 24;
    __cpuid_count(7, 0).edx & BF16_AND_TILE == BF16_AND_TILE && is_permitted()
}

#[cfg(target_os = "linux")]
fn is_permitted() -> bool {
    const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
    const XFEATURE_XTILEDATA: libc::c_long = 18;
    // SAFETY: the call takes two integers and touches no memory of ours.
    unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA) == 0 }
}

#[cfg(not(target_os = "linux"))]
fn is_permitted() -> bool {
    false
}

/// Palette 1, with eight registers of 16 rows of 64 bytes.
static CONFIGURATION: [u8; 64] = {
    let mut bytes = [0; 64];
    bytes[0] = 1;
    let mut register = 0;
    while register < 8 {
        bytes[16 + 2 * register] = LINE as u8;
        bytes[48 + register] = PANEL as u8;
        register += 1;
    }
    bytes
};

/// Adds the terms, a strip at a time and in order, so that the batches have no effect on the bits.
///
/// # Safety
/// [`request`] succeeded, and the terms are bfloat16.
#[target_feature(enable = "avx512f")]
pub(super) unsafe fn add(update: &Update<f32>) {
    let (high, wide) = (update.shape.rows.div_ceil(STRIP), update.shape.cols.div_ceil(STRIP));
    let mut transposed: Vec<[Square; 2]> = Vec::new();
    let mut wanted = Wanted::default();
    // SAFETY: the caller vouches for the unit, and the configuration is valid.
    unsafe { asm!("ldtilecfg [{}]", in(reg) CONFIGURATION.as_ptr(), options(nostack, readonly)) };
    for (batch, next) in update.batches() {
        let runs: Vec<_> = batch.iter().map(|term| stored(term, STRIP)).collect();
        for j in 0..wide {
            transposed.clear();
            for run in &runs {
                let [left, right] = [2 * j, 2 * j + 1].map(|p| run.b.panel(p).cast::<Square>());
                for s in 0..run.squares {
                    // SAFETY: the run lies within B, whose panels come in pairs and are aligned.
                    transposed.push(unsafe { [transpose(&*left.add(s)), transpose(&*right.add(s))] });
                }
            }
            wanted.clear();
            let (terms, beside) = if j + 1 < wide { (batch, j + 1) } else { (next, 0) };
            want(&mut wanted, terms, |term| term.b, 2 * beside..2 * beside + 2);
            want(&mut wanted, next, |term| term.a, 2 * j..2 * j + 2);
            let mut ahead = wanted.ahead();
            for i in if update.part == Part::Lower { j } else { 0 }..high {
                let entries = [0, PANEL].map(|below| update.target.entry(i * STRIP + below, j * STRIP));
                // SAFETY: the unit is configured, and the block lies within the padded tile.
                unsafe { block(entries, 2 * i, &runs, &transposed, &mut ahead) };
            }
        }
    }
    // SAFETY: as for the configuration. Released registers need not be saved when threads switch.
    unsafe { asm!("tilerelease", options(nostack, nomem)) };
}

/// Updates two squares at each of `entries`, from panels `p` and `p + 1` of A.
///
/// # Safety
/// The unit is configured, and those squares exist. The compiler never uses the tile registers, so they
/// keep their values from one statement to the next.
#[inline(always)]
unsafe fn block(entries: [*mut f32; 2], p: usize, runs: &[Run], b: &[[Square; 2]], ahead: &mut Ahead) {
    // SAFETY: the caller vouches for the unit and the squares; `b` has a pair for each square of the runs.
    unsafe {
        asm!(
            "tileloaddt1 tmm0, [{upper} + {line}]",
            "tileloaddt1 tmm1, [{upper} + {line} + 1024]",
            "tileloaddt1 tmm2, [{lower} + {line}]",
            "tileloaddt1 tmm3, [{lower} + {line} + 1024]",
            upper = in(reg) entries[0], lower = in(reg) entries[1], line = in(reg) LINE,
            options(nostack, readonly),
        );
        let mut b = b.as_ptr();
        for run in runs {
            for s in 0..run.squares {
                let upper = run.a.panel(p).cast::<Square>().add(s);
                asm!(
                    "tileloadd tmm4, [{b} + {line}]",
                    "tileloaddt1 tmm6, [{upper} + {line}]",
                    "tdpbf16ps tmm0, tmm4, tmm6",
                    "tileloadd tmm5, [{b} + {line} + 1024]",
                    "tdpbf16ps tmm1, tmm5, tmm6",
                    "tileloaddt1 tmm7, [{lower} + {line}]",
                    "tdpbf16ps tmm2, tmm4, tmm7",
                    "tdpbf16ps tmm3, tmm5, tmm7",
                    b = in(reg) b, upper = in(reg) upper, lower = in(reg) upper.byte_add(run.a.stride),
                    line = in(reg) LINE,
                    options(nostack, readonly),
                );
                for _ in 0..2 {
                    let cold = ahead.next_or(b.cast());
                    (0..prefetch::LINES).for_each(|line| prefetch::into_l2(cold.wrapping_add(line * LINE)));
                }
                b = b.add(1);
            }
        }
        asm!(
            "tilestored [{upper} + {line}], tmm0",
            "tilestored [{upper} + {line} + 1024], tmm1",
            "tilestored [{lower} + {line}], tmm2",
            "tilestored [{lower} + {line} + 1024], tmm3",
            upper = in(reg) entries[0], lower = in(reg) entries[1], line = in(reg) LINE,
            options(nostack),
        );
    }
}

/// Transposes 16 x 16 words, by four rounds of the perfect shuffle.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(square: &Square) -> Square {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    let mut rows = *square;
    super::unroll!(_round in [0 1 2 3] {
        let old = rows;
        for i in 0..PANEL / 2 {
            rows[2 * i] = _mm512_permutex2var_ps(old[i], low, old[i + PANEL / 2]);
            rows[2 * i + 1] = _mm512_permutex2var_ps(old[i], high, old[i + PANEL / 2]);
        }
    });
    rows
}
