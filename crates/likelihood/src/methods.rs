//! The list of methods. They are peers: none uses another's code, and the policy knows them only through this list.

use method::Algorithm;
use problem::request::Method;

/// A request that names no method begins with the first of these that [asks for it](Algorithm::is_first_choice).
pub(crate) const ALL: [Method; 3] = [Method::Multiscale, Method::Cholesky, Method::DoubleDouble];

pub(crate) fn algorithm(method: Method) -> &'static dyn Algorithm {
    match method {
        Method::Cholesky => &whole::ByTiles,
        Method::Multiscale => &multiscale::ByWavelets,
        Method::DoubleDouble => &extended::InDoubleDouble,
    }
}
