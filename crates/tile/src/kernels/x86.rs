//! AVX2 and AVX-512.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::family::Job;
use super::simd::{AddTo, Complexes, Isa, Solving, Vector};
use crate::{Aligned, PANEL, QUAD, Quad};

const TO_NEAREST: i32 = _MM_FROUND_TO_NEAREST_INT;

pub(super) fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("f16c")
        && is_x86_feature_detected!("popcnt")
}

pub(super) fn has_avx512() -> bool {
    has_avx2()
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
}

pub(super) fn is_amd() -> bool {
    let vendor = __cpuid(0);
    [vendor.ebx, vendor.edx, vendor.ecx].map(u32::to_le_bytes).as_flattened() == b"AuthenticAMD"
}

#[target_feature(enable = "avx2,fma,f16c,popcnt")]
pub(super) fn with_avx2<J: Job>(job: J) -> J::Output {
    job.run(Avx2)
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,popcnt")]
pub(super) fn with_avx512<J: Job>(job: J) -> J::Output {
    job.run(Avx512)
}

#[derive(Clone, Copy)]
struct Avx2;

#[derive(Clone, Copy)]
struct Avx512;

impl Isa for Avx2 {
    type Double = __m256d;
    type Lane = Fused;
    type Single = __m256;

    #[inline(always)]
    fn add_multiple(self, sum: [f64; 4], four: [f64; 4], factor: f64) -> [f64; 4] {
        let (sum, four) = (bytemuck::cast(sum), bytemuck::cast(four));
        // SAFETY: `self` proves FMA.
        bytemuck::cast(unsafe { _mm256_fmadd_pd(four, _mm256_set1_pd(factor), sum) })
    }

    #[inline(always)]
    fn transposed_if(self, flag: bool, quad: &Quad) -> Quad {
        // Each pair of entries is loaded from where it belongs, so only 2 by 2 transposes are left.
        let (pairs, far) = (quad.as_flattened().as_ptr(), 6 * usize::from(flag));
        // SAFETY: `self` proves AVX2, and no load reaches past the sixteenth entry.
        unsafe {
            let mask = _mm256_castsi256_pd(_mm256_set1_epi64x(-i64::from(flag)));
            let a = _mm256_loadu2_m128d(pairs.add(2 + far), pairs);
            let b = _mm256_loadu2_m128d(pairs.add(6 + far), pairs.add(4));
            let c = _mm256_loadu2_m128d(pairs.add(10), pairs.add(8 - far));
            let d = _mm256_loadu2_m128d(pairs.add(14), pairs.add(12 - far));
            bytemuck::cast([
                _mm256_blendv_pd(a, _mm256_unpacklo_pd(a, b), mask),
                _mm256_blendv_pd(b, _mm256_unpackhi_pd(a, b), mask),
                _mm256_blendv_pd(c, _mm256_unpacklo_pd(c, d), mask),
                _mm256_blendv_pd(d, _mm256_unpackhi_pd(c, d), mask),
            ])
        }
    }

    #[inline(always)]
    fn widen_f16(self, halves: &[u16; PANEL]) -> [f32; PANEL] {
        let [low, high]: [__m128i; 2] = bytemuck::cast(*halves);
        // SAFETY: `self` proves F16C.
        bytemuck::cast(unsafe { [_mm256_cvtph_ps(low), _mm256_cvtph_ps(high)] })
    }

    #[inline(always)]
    fn narrow_f16(self, singles: [f32; PANEL]) -> [u16; PANEL] {
        let [low, high]: [__m256; 2] = bytemuck::cast(singles);
        // SAFETY: `self` proves F16C.
        bytemuck::cast(unsafe { [_mm256_cvtps_ph::<TO_NEAREST>(low), _mm256_cvtps_ph::<TO_NEAREST>(high)] })
    }
}

impl Isa for Avx512 {
    type Double = __m512d;
    type Lane = Fused;
    type Single = __m512;

    #[inline(always)]
    fn add_multiple(self, sum: [f64; 4], four: [f64; 4], factor: f64) -> [f64; 4] {
        Avx2.add_multiple(sum, four, factor)
    }

    #[inline(always)]
    fn transposed_if(self, flag: bool, quad: &Quad) -> Quad {
        Avx2.transposed_if(flag, quad)
    }

    #[inline(always)]
    fn stack(self, quads: [(bool, &Quad); 2], half: usize, columns: &mut [[f64; PANEL]; QUAD]) {
        static ORDERS: Aligned<[[i64; PANEL]; 2]> = Aligned([
            [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
            [0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15],
        ]);
        // SAFETY: `self` proves AVX-512. A quad, an order and a column are each two vectors long.
        unsafe {
            let mut pairs = [[_mm512_setzero_pd(); 2]; 2];
            for (pairs, (flag, quad)) in pairs.iter_mut().zip(quads) {
                let (entries, order) = (quad.as_ptr().cast::<f64>(), ORDERS.0[usize::from(flag)].as_ptr());
                let (low, high) = (_mm512_loadu_pd(entries), _mm512_loadu_pd(entries.add(8)));
                pairs[0] = _mm512_permutex2var_pd(low, _mm512_loadu_epi64(order), high);
                pairs[1] = _mm512_permutex2var_pd(low, _mm512_loadu_epi64(order.add(8)), high);
            }
            for (k, [even, odd]) in columns.as_chunks_mut().0.iter_mut().enumerate() {
                let (upper, lower) = (pairs[0][k], pairs[1][k]);
                _mm512_storeu_pd(
                    even[8 * half..][..8].as_mut_ptr(),
                    _mm512_shuffle_f64x2::<0x44>(upper, lower),
                );
                _mm512_storeu_pd(
                    odd[8 * half..][..8].as_mut_ptr(),
                    _mm512_shuffle_f64x2::<0xee>(upper, lower),
                );
            }
        }
    }

    #[inline(always)]
    fn widen_f16(self, halves: &[u16; PANEL]) -> [f32; PANEL] {
        // SAFETY: `self` proves AVX-512, and any 64 bytes are 16 singles.
        unsafe { transmute::<__m512, [f32; PANEL]>(_mm512_cvtph_ps(bytemuck::cast(*halves))) }
    }

    #[inline(always)]
    fn narrow_f16(self, singles: [f32; PANEL]) -> [u16; PANEL] {
        // SAFETY: `self` proves AVX-512, and any 16 singles are a vector.
        bytemuck::cast(unsafe { _mm512_cvtps_ph::<TO_NEAREST>(transmute::<[f32; PANEL], __m512>(singles)) })
    }
}

/// Implements trait methods that are one use of intrinsics each.
macro_rules! methods {
    ($(fn $name:ident $arguments:tt $(-> $result:ty)? $body:block)*) => {$(
        #[inline(always)]
        unsafe fn $name $arguments $(-> $result)? {
            // SAFETY: the trait's caller vouches for the CPU features and for any pointer.
            #[allow(unused_unsafe, reason = "a few of them are safe")]
            unsafe { $body }
        }
    )*};
}

impl Complexes for __m256d {
    methods! {
        fn splat_pair(from: *const f64) -> Self { _mm256_broadcast_pd(&_mm_loadu_pd(from)) }
        fn swapped(self) -> Self { _mm256_permute_pd::<0b0101>(self) }
        fn times(self, factor: [f64; 2]) -> Self {
            _mm256_fmaddsub_pd(self, Self::splat(factor[0]), self.swapped().mul(Self::splat(factor[1])))
        }
        fn differences(self, other: Self) -> Self { _mm256_hsub_pd(self, other) }
        fn paired(self, other: Self) -> [Self; 2] {
            let (even, odd) = (_mm256_unpacklo_pd(self, other), _mm256_unpackhi_pd(self, other));
            [_mm256_permute2f128_pd::<0x20>(even, odd), _mm256_permute2f128_pd::<0x31>(even, odd)]
        }
    }
}

impl Complexes for __m512d {
    methods! {
        fn splat_pair(from: *const f64) -> Self { _mm512_broadcast_f64x2(_mm_loadu_pd(from)) }
        fn swapped(self) -> Self { _mm512_permute_pd::<0b0101_0101>(self) }
        fn times(self, factor: [f64; 2]) -> Self {
            _mm512_fmaddsub_pd(self, Self::splat(factor[0]), self.swapped().mul(Self::splat(factor[1])))
        }
        fn differences(self, other: Self) -> Self {
            _mm512_sub_pd(_mm512_unpacklo_pd(self, other), _mm512_unpackhi_pd(self, other))
        }
        fn paired(self, other: Self) -> [Self; 2] {
            let low = _mm512_permutex2var_pd(self, _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11), other);
            [low, _mm512_permutex2var_pd(self, _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15), other)]
        }
    }
}

/// Twelve sums, three operands and a word take all sixteen registers of AVX2. Left to itself, the compiler kept one sum of the
/// factor's innermost loop in memory, which nearly halved its speed. So that loop is written out.
macro_rules! twelve_sums {
    ($register:ty, $word:ty, $splat:literal, $fma:literal) => {
        #[inline(always)]
        unsafe fn accumulate_twelve<const TRANSPOSED: bool>(
            sums: &mut [[Self; 3]; 4],
            a: [*const $word; 3],
            b: *const $word,
            count: usize,
        ) -> bool {
            const COLUMN: usize = PANEL * size_of::<$word>();

            #[inline]
            #[target_feature(enable = "avx2,fma")]
            unsafe fn run<const TRANSPOSED: bool>(
                [s0, s1, s2, s3]: &mut [[$register; 3]; 4],
                a: [*const $word; 3],
                b: *const $word,
                count: usize,
            ) {
                // SAFETY: it reads what `accumulate` would, and the count is a positive multiple of four.
                unsafe {
                    asm!(
                        "2:",
                        ".irp k, 0, 1, 2, 3",
                        "vmovups {x0}, [{a0} + \\k * {column}]",
                        "vmovups {x1}, [{a1} + \\k * {column}]",
                        "vmovups {x2}, [{a2} + \\k * {column}]",
                        twelve_sums!(@word 0, $splat, $fma),
                        twelve_sums!(@word 1, $splat, $fma),
                        twelve_sums!(@word 2, $splat, $fma),
                        twelve_sums!(@word 3, $splat, $fma),
                        ".endr",
                        "add {a0}, 4 * {column}",
                        "add {a1}, 4 * {column}",
                        "add {a2}, 4 * {column}",
                        "add {b}, 4 * {along}",
                        "sub {count}, 4",
                        "ja 2b",
                        s00 = inout(ymm_reg) s0[0], s01 = inout(ymm_reg) s0[1], s02 = inout(ymm_reg) s0[2],
                        s10 = inout(ymm_reg) s1[0], s11 = inout(ymm_reg) s1[1], s12 = inout(ymm_reg) s1[2],
                        s20 = inout(ymm_reg) s2[0], s21 = inout(ymm_reg) s2[1], s22 = inout(ymm_reg) s2[2],
                        s30 = inout(ymm_reg) s3[0], s31 = inout(ymm_reg) s3[1], s32 = inout(ymm_reg) s3[2],
                        x0 = out(ymm_reg) _, x1 = out(ymm_reg) _, x2 = out(ymm_reg) _, word = out(ymm_reg) _,
                        a0 = inout(reg) a[0] => _, a1 = inout(reg) a[1] => _, a2 = inout(reg) a[2] => _,
                        b = inout(reg) b => _,
                        count = inout(reg) count => _,
                        column = const COLUMN,
                        along = const if TRANSPOSED { COLUMN } else { size_of::<$word>() },
                        across = const if TRANSPOSED { size_of::<$word>() } else { COLUMN },
                        options(nostack, readonly),
                    );
                }
            }

            if count > 0 {
                // SAFETY: the caller vouches for the features and the pointers.
                unsafe { run::<TRANSPOSED>(sums, a, b, count) };
            }
            true
        }
    };
    (@word $n:literal, $splat:literal, $fma:literal) => {
        concat!(
            $splat, " {word}, [{b} + \\k * {along} + ", $n, " * {across}]\n",
            $fma, " {s", $n, "0}, {x0}, {word}\n",
            $fma, " {s", $n, "1}, {x1}, {word}\n",
            $fma, " {s", $n, "2}, {x2}, {word}",
        )
    };
}

macro_rules! vector {
    ($register:ty, $word:ty, $columns:literal: $zero:ident $load:ident $store:ident $splat:ident $mul:ident $fma:ident $sum:ident
        $(, $asm_splat:literal $asm_fma:literal)?) => {
        impl Vector for $register {
            type Word = $word;
            const LANES: usize = size_of::<Self>() / size_of::<$word>();
            const COLUMNS: usize = $columns;

            methods! {
                fn zero() -> Self { $zero() }
                fn load(from: *const $word) -> Self { $load(from) }
                fn splat(word: $word) -> Self { $splat(word) }
                fn mul_add(self, b: Self, sum: Self) -> Self { $fma(self, b, sum) }
            }

            $(twelve_sums!($register, $word, $asm_splat, $asm_fma);)?
        }

        impl Solving for $register {
            methods! {
                fn store(self, to: *mut $word) { $store(to, self) }
                fn mul(self, b: Self) -> Self { $mul(self, b) }
                fn sum(self) -> $word { $sum(self) }
            }

            #[inline(always)]
            unsafe fn zero_below(self, floor: $word) -> Self {
                // SAFETY: a register is its lanes, and any bits will do for both.
                let mut lanes = unsafe { transmute::<Self, [$word; Self::LANES]>(self) };
                for lane in &mut lanes {
                    *lane = if lane.abs() < floor { 0.0 } else { *lane };
                }
                // SAFETY: likewise.
                unsafe { transmute::<[$word; Self::LANES], Self>(lanes) }
            }
        }

        impl AddTo<$word> for $register {
            methods! {
                fn add_to(self, entries: *mut $word, alpha: $word) {
                    $store(entries, $fma(self, $splat(alpha), $load(entries)))
                }
            }
        }
    };
}

vector!(__m256d, f64, 6: _mm256_setzero_pd _mm256_loadu_pd _mm256_storeu_pd _mm256_set1_pd
    _mm256_mul_pd _mm256_fmadd_pd sum_of_four, "vbroadcastsd" "vfmadd231pd");
vector!(__m256, f32, 6: _mm256_setzero_ps _mm256_loadu_ps _mm256_storeu_ps _mm256_set1_ps
    _mm256_mul_ps _mm256_fmadd_ps sum_of_eight, "vbroadcastss" "vfmadd231ps");
vector!(__m512d, f64, 8: _mm512_setzero_pd _mm512_loadu_pd _mm512_storeu_pd _mm512_set1_pd
    _mm512_mul_pd _mm512_fmadd_pd _mm512_reduce_add_pd);
vector!(__m512, f32, 8: _mm512_setzero_ps _mm512_loadu_ps _mm512_storeu_ps _mm512_set1_ps
    _mm512_mul_ps _mm512_fmadd_ps _mm512_reduce_add_ps);

#[inline(always)]
fn sum_of_four(vector: __m256d) -> f64 {
    let [a, b, c, d]: [f64; 4] = bytemuck::cast(vector);
    (a + c) + (b + d)
}

#[inline(always)]
fn sum_of_eight(vector: __m256) -> f32 {
    bytemuck::cast::<_, [f32; 8]>(vector).into_iter().sum()
}

/// One lane of a register.
#[derive(Clone, Copy)]
pub(super) struct Fused(f64);

impl Vector for Fused {
    type Word = f64;
    const LANES: usize = 1;
    const COLUMNS: usize = 4;

    #[inline(always)]
    unsafe fn zero() -> Self {
        Self(0.0)
    }

    #[inline(always)]
    unsafe fn splat(word: f64) -> Self {
        Self(word)
    }

    #[inline(always)]
    unsafe fn mul_add(self, b: Self, sum: Self) -> Self {
        Self(self.0.mul_add(b.0, sum.0))
    }

    methods! {
        fn load(from: *const f64) -> Self { Self(*from) }
    }
}

impl Solving for Fused {
    #[inline(always)]
    unsafe fn mul(self, b: Self) -> Self {
        Self(self.0 * b.0)
    }

    #[inline(always)]
    unsafe fn zero_below(self, floor: f64) -> Self {
        Self(if self.0.abs() < floor { 0.0 } else { self.0 })
    }

    #[inline(always)]
    unsafe fn sum(self) -> f64 {
        self.0
    }

    methods! {
        fn store(self, to: *mut f64) { *to = self.0 }
    }
}

impl AddTo<f64> for Fused {
    methods! {
        fn add_to(self, entries: *mut f64, alpha: f64) { *entries = self.0.mul_add(alpha, *entries) }
    }
}

impl AddTo<f64> for __m256 {
    methods! {
        fn add_to(self, entries: *mut f64, alpha: f64) {
            _mm256_cvtps_pd(_mm256_castps256_ps128(self)).add_to(entries, alpha);
            _mm256_cvtps_pd(_mm256_extractf128_ps::<1>(self)).add_to(entries.add(4), alpha);
        }
    }
}

impl AddTo<f64> for __m512 {
    methods! {
        fn add_to(self, entries: *mut f64, alpha: f64) {
            _mm512_cvtps_pd(_mm512_castps512_ps256(self)).add_to(entries, alpha);
            _mm512_cvtps_pd(_mm512_extractf32x8_ps::<1>(self)).add_to(entries.add(8), alpha);
        }
    }
}

/// Two bfloat16s to a lane as an operand, and a single as a sum. Needs AVX512-BF16.
#[derive(Clone, Copy)]
pub(super) struct Bf16Pairs(__m512);

impl Vector for Bf16Pairs {
    type Word = f32;
    const LANES: usize = 16;
    const COLUMNS: usize = 8;

    methods! {
        fn zero() -> Self { Self(_mm512_setzero_ps()) }
        fn load(from: *const f32) -> Self { Self(_mm512_loadu_ps(from)) }
        fn splat(word: f32) -> Self { Self(_mm512_set1_ps(word)) }
        fn mul_add(self, b: Self, sum: Self) -> Self {
            Self(_mm512_dpbf16_ps(sum.0, transmute::<__m512, __m512bh>(self.0), transmute::<__m512, __m512bh>(b.0)))
        }
    }
}

impl AddTo<f32> for Bf16Pairs {
    methods! {
        fn add_to(self, entries: *mut f32, alpha: f32) { self.0.add_to(entries, alpha) }
    }
}
