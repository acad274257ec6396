//! The list of methods. They are peers: none uses another's code, and the policy knows them only through this list.

use method::Algorithm;
use problem::request::Method;

/// A request that names no method begins with the first of these that [asks for it](Algorithm::is_first_choice).
pub(crate) const ALL: [Method; 5] =
    [Method::Multiscale, Method::Cholesky, Method::DoubleDouble, Method::Kalman, Method::Kronecker];

pub(crate) fn algorithm(method: Method) -> &'static dyn Algorithm {
    match method {
        Method::Cholesky => &whole::ByTiles,
        Method::Multiscale => &multiscale::ByWavelets,
        Method::DoubleDouble => &extended::InDoubleDouble,
        Method::Kalman => &kalman::ByFilter,
        Method::Kronecker => &kronecker::ByModes,
    }
}

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;
    use problem::request::Request;

    use super::*;
    use crate::{Attempt, Forecast, Machine};

    /// Each method may come once with a budget, and once without.
    #[test]
    fn every_chain_of_fallbacks_ends_with_a_method_that_approximates_nothing() {
        for first in ALL {
            let next = |&(method, budget): &(Method, f64)| {
                let (method, budget) = algorithm(method).fallback(budget, None)?;
                Some((method, if budget == method::Budget::AllDouble { 0.0 } else { 1e-6 }))
            };
            let chain = Vec::from_iter(std::iter::successors(Some((first, 1e-6)), next).take(100));
            assert!(chain.len() <= 2 * ALL.len(), "{chain:?}");
            assert!(chain.iter().all(|(method, _)| ALL.contains(method)), "{chain:?}");
            assert!(algorithm(chain[chain.len() - 1].0).runs_in_all_double(), "{chain:?}");
        }
    }

    #[test]
    fn every_method_asks_for_more_time_and_memory_on_more_sites() {
        let machine = Machine { threads: 4, flops: 3e10, network: 1e9 };
        for (method, nodes) in itertools::iproduct!(ALL, [1, 7]) {
            let [few, many] = [2_000, 8_000].map(|sites| {
                let network = covariance::Model::named("network").unwrap();
                let model = if algorithm(method).takes_panels() { network } else { Case::Medium.model() };
                let mut attempt =
                    Attempt::first(Request { method: Some(method), ..Request::at(model) }, sites);
                // A panel goes to this one only once its stations have been counted.
                if method == Method::Kronecker {
                    attempt = attempt.by_modes();
                }
                assert_eq!(attempt.method(), method);
                assert!(
                    (1..=nodes).contains(&algorithm(method).layout(&attempt.job(sites, nodes)).busy_nodes)
                );
                let forecast = Forecast::new(sites, &attempt, machine);
                [forecast.seconds(nodes), forecast.resident_bytes(nodes)]
            });
            assert!(
                few.iter().zip(many).all(|(&few, many)| 0.0 < few && few < many && many.is_finite()),
                "{method:?}"
            );
        }
    }
}
