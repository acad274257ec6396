//! The one rule by which analysts share anything that is scarce. See `journal/decisions/sharing.md`.

/// The most that one analyst may hold of `capacity` while the others hold `others`: three quarters of what they leave.
pub fn share_of(capacity: u64, others: u64) -> u64 {
    let left = capacity.saturating_sub(others);
    left - left.div_ceil(4)
}
