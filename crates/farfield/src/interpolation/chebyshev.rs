//! Interpolation on `[-1, 1]`, at the zeros of a Chebyshev polynomial.

use std::f64::consts::PI;
use std::sync::LazyLock;

use tile::Twofold;

/// The most nodes along one axis.
pub const MAX_ORDER: usize = 40;

/// The nodes of one order, and what follows from them.
pub(crate) struct Rule {
    pub nodes: Vec<f64>,
    /// The same to about 1e-29.
    pub precise_nodes: Vec<Twofold>,
    /// Entry `[j * order + k]` is the coefficient of `T_k` in the Lagrange polynomial of node `j`.
    pub coefficients: Vec<f64>,
    /// Rivlin's bound on the Lebesgue constant.
    pub lebesgue: f64,
}

/// The rule with this many nodes.
pub(crate) fn rule(order: usize) -> &'static Rule {
    static RULES: LazyLock<Vec<Rule>> = LazyLock::new(|| (1..=MAX_ORDER).map(Rule::new).collect());
    &RULES[order - 1]
}

impl Rule {
    fn new(order: usize) -> Self {
        // `T_k` at node `j`. The angle is reduced in whole numbers, so that no accuracy is lost.
        let at_node = |j: usize, k: usize| {
            let turn = (2 * j + 1) * k % (4 * order);
            libm::sin(PI * (order as f64 - turn.min(4 * order - turn) as f64) / (2 * order) as f64)
        };
        let coefficient = |(j, k)| at_node(j, k) * if k == 0 { 1.0 } else { 2.0 } / order as f64;
        Self {
            nodes: (0..order).map(|j| at_node(j, 1)).collect(),
            precise_nodes: (0..order).map(|j| polished(order, at_node(j, 1))).collect(),
            coefficients: itertools::iproduct!(0..order, 0..order).map(coefficient).collect(),
            lebesgue: 1.0 + 2.0 / PI * libm::log(order as f64),
        }
    }

    /// The value of each node's Lagrange polynomial at `x`, by the barycentric formula.
    pub fn lagrange(&self, x: f64) -> [f64; MAX_ORDER] {
        let (order, mut values) = (self.nodes.len(), [0.0; MAX_ORDER]);
        if let Some(node) = self.nodes.iter().position(|&node| (x - node).abs() < 1e-100) {
            values[node] = 1.0;
            return values;
        }
        // The barycentric weights are in proportion to the leading coefficients.
        for (j, (value, node)) in values.iter_mut().zip(&self.nodes).enumerate() {
            *value = self.coefficients[j * order + order - 1] / (x - node);
        }
        let total: f64 = values[..order].iter().sum();
        values[..order].iter_mut().for_each(|value| *value /= total);
        values
    }
}

/// One step of Newton's method towards a zero of `T_order`, which doubles the correct digits.
fn polished(order: usize, node: f64) -> Twofold {
    let step = |(before, last): (Twofold, Twofold), _| (last, last * (2.0 * node) - before);
    let (before, value) = (1..order).fold((Twofold::from(1.0), Twofold::from(node)), step);
    let slope = order as f64 * (before.hi - node * value.hi) / (1.0 - node * node);
    Twofold::sum_of(node, -value.hi / slope)
}
