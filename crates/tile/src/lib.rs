//! The `tile` layer of Cholla.
