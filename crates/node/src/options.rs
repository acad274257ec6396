//! The flags of `cholla node`.

use std::path::PathBuf;

/// Measured between small virtual machines, whose one core does the sending too.
pub const USUAL_NETWORK_RATE: &str = "75MiB";
pub(super) const LOOPBACK_RATE: &str = "1GiB";

/// How to run one node. Secrets come from files or the environment, never from the command line.
#[derive(Clone, Debug, clap::Args)]
// The later of two flags counts, so that an operator can override those of a service's unit.
#[command(args_override_self = true)]
pub struct Options {
    /// Folder for this node's copy of the ledger and of datasets; made if missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    /// Folder for the variances that maps keep for later ones [default: `variances` in --data]
    #[arg(long, value_name = "DIR")]
    pub variances: Option<PathBuf>,

    /// Where to listen for other nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    pub listen: String,

    /// Where other nodes reach this one [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,

    /// Where to serve the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    pub http: String,

    /// Where clients reach the HTTP API [default: --http, on the host of --advertise]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise_http: Option<String>,

    /// Nodes of one zone, such as a rack, may all be lost together, so the ledger and the datasets are spread over the
    /// zones [default: the host of --advertise]
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    pub zone: Option<String>,

    // Keeps tokens and data from being read between a client and a node. Off, since only the operator can
    // supply a certificate. Turn it on unless the clients' network is trusted. Its cost on the API was not
    // measured; between nodes, TLS took about a core-second a gigabyte. See journal/decisions/tls.md.
    /// Serve the API and the page over HTTPS only, with this chain of certificates (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// The private key of that certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// Where to look for the cluster: a few of its nodes, or a name with the addresses of many [default: with no key
    /// either, a cluster of one, which admits no other node]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub seeds: Vec<String>,

    /// File with the cluster's key, which `cholla init` writes [default: $CHOLLA_SECRET]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,

    /// File with the operator's token, the same on every node [default: $CHOLLA_TOKEN]
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,

    /// Worker threads [default: the cores that this process may use]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub threads: Option<u16>,

    /// Most memory that this process has resident, such as 3GiB [default: seven eighths of what it may use]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,

    /// The part of --memory for tiles received from other nodes [default: an eighth, up to 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub receive_budget: Option<u64>,

    /// What a node can send in a second while it receives as much; slower networks get narrower gangs
    /// [default: 75MiB, or 1GiB on loopback]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub network_rate: Option<u64>,

    /// How long a node may be silent before it counts as lost
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "4")]
    pub failure_timeout: std::time::Duration,

    /// Most evaluations that may wait for a gang; the same on every node
    #[arg(long, value_name = "COUNT")]
    pub queue_limit: Option<usize>,

    // Lets a cluster of two go on after one folder is lost, for one more sync before each answer. Off, since both nodes
    // must see the same file. Only `cholla up --nodes 2` turns it on. See journal/decisions/small-clusters.md.
    /// An existing file in which the leader notes how far the ledger has got
    #[arg(long, value_name = "FILE", hide = true)]
    pub receipt: Option<PathBuf>,

    // Gives logs that a program can parse. Off, since plain lines are easier to read. Turn it on for a log
    // collector. Nothing was measured. No journal entry covers it.
    /// Write logs as JSON lines; $CHOLLA_LOG sets the level
    #[arg(long)]
    pub log_json: bool,

    // Keeps a node from outliving the command that started it. Off, since a service has no input, and would
    // exit at once. Only scratch clusters turn it on. Nothing was measured. See "A local cluster" in
    // journal/decisions/clients.md.
    /// Belong to a scratch cluster: exit as soon as standard input closes
    #[arg(long, hide = true)]
    pub tethered: bool,
}

/// Reads a number of bytes, with or without a binary unit.
pub fn parse_size(text: &str) -> Result<u64, String> {
    match parse_size::Config::new().with_binary().parse_size(text) {
        Ok(bytes) if bytes > 0 => Ok(bytes),
        _ => Err("expected a positive size in bytes, KiB, MiB, GiB or TiB".into()),
    }
}

/// Spaces are refused, since a stray one would make two zones of one rack.
fn parse_zone(text: &str) -> Result<String, String> {
    let is_plain = text.chars().all(|it| it.is_alphanumeric() || "._-:/".contains(it));
    match text.chars().count() {
        1..=100 if is_plain => Ok(text.into()),
        _ => Err("expected 1 to 100 letters, digits or any of . _ - : /".into()),
    }
}

fn parse_seconds(text: &str) -> Result<std::time::Duration, String> {
    match text.parse::<f64>() {
        Ok(seconds) if (0.1..=3600.0).contains(&seconds) => Ok(std::time::Duration::from_secs_f64(seconds)),
        _ => Err("expected between 0.1 and 3600 seconds".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::{parse_size, parse_zone};

    #[test]
    fn a_zone_has_a_short_plain_name() {
        assert!(["rack-7", "s0.s12", "süd/2"].iter().all(|&text| parse_zone(text).as_deref() == Ok(text)));
        assert!(["", "rack 7", "a\u{1b}[2J", &"a".repeat(101)].iter().all(|text| parse_zone(text).is_err()));
    }

    #[test]
    fn sizes_take_binary_units() {
        assert_eq!(parse_size("512MiB"), Ok(512 << 20));
        assert_eq!(parse_size("1.5g"), Ok(3 << 29));
        assert_eq!(parse_size("4096"), Ok(4096));
        assert!(["", "-1", "3 parsecs", "0"].iter().all(|text| parse_size(text).is_err()));
    }
}
