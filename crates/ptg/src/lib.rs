//! The `ptg` layer of Cholla.
