//! The `ledger` layer of Cholla.
