//! `cholla covariances`: what `--covariance` and `--with` accept.

use api::{Covariance, Covariances, Error};

use super::output::{self, Output};

pub fn run(output: Output) -> Result<(), Error> {
    let section = |covariance: &Covariance| {
        let rows = covariance.parameters.iter();
        let rows = rows.map(|it| [format!("  {}", it.name), it.domain.clone(), it.description.clone()]);
        format!("{}: {}\n{}", covariance.name, covariance.description, output::table(rows))
    };
    output.result(&Covariances::all(), |all| {
        all.covariances.iter().map(section).collect::<Vec<_>>().join("\n\n")
    })
}
