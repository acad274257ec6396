//! Which program this is.

/// A hash of the code that the members of a gang must agree on.
pub const BUILD: &str = env!("CHOLLA_BUILD");
/// As much of it as nodes tell each other.
pub const BUILD_MARK: &str = BUILD.split_at(16).0;
