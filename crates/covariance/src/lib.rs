//! The `covariance` layer of Cholla.
