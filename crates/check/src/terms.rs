//! The bound, term by term. The log shows these for every attempt, so that one can see which term made it miss.

use std::fmt;
use std::ops::AddAssign;

use serde::Serialize;

/// Declares [`Terms`] from its two groups of fields.
macro_rules! terms {
    (factor { $($(#[$factor_doc:meta])* $factor:ident,)* } rounding { $($(#[$rounding_doc:meta])* $rounding:ident,)* }) => {
        /// The terms of the bound on the error of `-2 loglik`, as in the table of the paper's Theorem.
        #[derive(Clone, Copy, Debug, Default, Serialize)]
        pub struct Terms {
            $($(#[$factor_doc])* pub $factor: f64,)*
            $($(#[$rounding_doc])* pub $rounding: f64,)*
        }

        impl Terms {
            /// The sum of the terms that an attempt with a smaller budget would lower.
            pub fn of_factor(&self) -> f64 {
                0.0 $(+ self.$factor)*
            }

            /// The sum of the terms that bound rounding.
            pub fn of_rounding(&self) -> f64 {
                0.0 $(+ self.$rounding)*
            }

            fn named(&self) -> Vec<(&'static str, f64)> {
                vec![$((stringify!($factor), self.$factor),)* $((stringify!($rounding), self.$rounding),)*]
            }
        }

        impl AddAssign for Terms {
            fn add_assign(&mut self, other: Self) {
                $(self.$factor += other.$factor;)*
                $(self.$rounding += other.$rounding;)*
            }
        }
    };
}

terms! {
    factor {
        /// What the probes leave unknown of `log det(I + F)` (Lemmas 7, 8 and 8a).
        probes,
        /// What they leave unknown of the coarse matrix's trace (Lemma 2).
        coarse_probes,
        /// The far field's rough operator, in the log-determinant (Lemma 14).
        rough_operator,
        /// The expansions, in the regressions' traces (Lemma 15).
        expansions,
        /// The expansions, in the coarse matrix's trace.
        coarse_expansions,
        /// The differences between numbers that are computed twice as a test for faults.
        witnesses,
        /// What the quadratic form leaves out of its residual (Lemma 16).
        residual,
        /// The far field's fine operator in the quadratic form, with its difference from the rough one (Lemma 14).
        fine_operator,
        /// What fitting the mean adds (Lemma 18).
        mean,
    }
    rounding {
        /// The entries, rotations and sums in the regressions' traces (Lemma 11).
        traces,
        /// The same in the trace that goes with the Cholesky factor, whole or coarse.
        cholesky_trace,
        /// The entries, in the log-determinant's terms of second order (Lemmas 6 and 10).
        entries_in_defect,
        /// The entries, in the quadratic form (Lemmas 16, 19 and 24).
        entries_in_form,
        /// The three passes over the data, as their asymmetry measures them (Lemmas 5 and 16).
        passes,
        /// The error of the computed residual, in the quadratic form's terms of second order (Lemma 16).
        slack,
        /// The sums over sites, the basis's determinant, and the subtraction of the mean (Lemmas 12, 17 and 18).
        sums,
        /// The sum of the logarithms of transformed values (Lemma 31).
        jacobian,
    }
}

impl Terms {
    /// For the log: the terms as multiples of what `-2 loglik` may be off by, the largest first.
    pub fn as_shares_of(&self, allowed: f64) -> impl fmt::Display {
        const LEAST_SHOWN: f64 = 0.0005;
        let mut shares: Vec<_> = self.named().into_iter().map(|(name, it)| (name, it / allowed)).collect();
        shares.retain(|(_, share)| share.is_nan() || *share >= LEAST_SHOWN);
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        itertools::join(shares.iter().map(|(name, share)| format!("{name}={share:.3}")), " ")
    }
}
