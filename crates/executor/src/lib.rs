//! The `executor` layer of Cholla.
