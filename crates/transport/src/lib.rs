//! The `transport` layer of Cholla.
