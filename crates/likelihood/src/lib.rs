//! The `likelihood` layer of Cholla.
