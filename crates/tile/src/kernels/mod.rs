//! The arithmetic. All `unsafe` code is in here, behind functions that check shapes.
//!
//! The unit of work is the *square*: 16 consecutive stored columns of one panel, which are contiguous in every
//! format. (bfloat16 stores two columns to a word, so its square is a whole strip.) One micro-kernel, in
//! [`block`], multiplies runs of squares for every precision and every operation. It is written once against
//! [`simd`], and compiled for each [`family`] of CPUs.

#[cfg(target_arch = "x86_64")]
mod amx;
mod block;
pub(crate) mod bordered;
pub(crate) mod convert;
pub(crate) mod convolution;
pub(crate) mod expansion;
pub(crate) mod family;
pub(crate) mod fingerprint;
pub(crate) mod inverse;
mod inverse_factor;
pub(crate) mod lines;
pub(crate) mod lower;
pub(crate) mod mixing;
pub(crate) mod named;
pub(crate) mod prefetch;
pub(crate) mod product;
pub(crate) mod quads;
pub(crate) mod radial;
pub(crate) mod ragged;
mod real;
pub(crate) mod rounded_once;
mod rows;
mod simd;
pub(crate) mod single_solve;
pub(crate) mod slots;
pub mod sparse_quads;
pub(crate) mod squares;
pub mod taylor;
pub(crate) mod trace;
pub(crate) mod triangular;
pub(crate) mod turning;
pub(crate) mod twofold;
pub(crate) mod update;
pub(crate) mod weights;
#[cfg(target_arch = "x86_64")]
mod x86;

use crate::PANEL;

/// The words in a square.
const SQUARE: usize = PANEL * PANEL;

/// Repeats a block for each listed value, where the compiler would not unroll a loop.
macro_rules! unroll {
    ($name:ident in [$($value:literal)*] $body:block) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}
pub(crate) use unroll;
