//! A cluster's key and its operator's token, as they are written in a node's files: `cholla-key-ID-SECRET` and
//! `cholla-token-ID-SECRET`. A token may also be any secret of the operator's choice.

use ledger::ClusterId;
use transport::SHORTEST_SECRET;

const PREFIX: &str = "cholla-key-";
const TOKEN_PREFIX: &str = "cholla-token-";

/// What a secret file holds.
pub struct Key {
    /// `None` for a bare secret, as releases before keys had.
    pub cluster: Option<ClusterId>,
    /// What nodes prove to each other.
    pub secret: String,
}

impl Key {
    /// `None` if the text is too short for a secret, is a token, or begins like a key and is none.
    pub fn parse(text: &str) -> Option<Self> {
        let (cluster, secret) = match text.trim().strip_prefix(PREFIX) {
            None if cluster_of_token(text.trim()).is_some() => return None,
            None => (None, text.trim()),
            Some(rest) => split(rest).map(|(cluster, secret)| (Some(cluster), secret))?,
        };
        (secret.trim().len() >= SHORTEST_SECRET).then(|| Self { cluster, secret: secret.to_owned() })
    }

    /// The line for a secret file.
    pub fn line(cluster: ClusterId, secret: &str) -> String {
        format!("{PREFIX}{cluster}-{secret}\n")
    }
}

/// An operator's token that no node of another cluster will start with.
pub fn draw_token(cluster: ClusterId) -> String {
    format!("{TOKEN_PREFIX}{cluster}-{}", draw_secret())
}

/// The cluster that a token was [drawn](draw_token) for.
pub fn cluster_of_token(token: &str) -> Option<ClusterId> {
    split(token.strip_prefix(TOKEN_PREFIX)?).map(|(cluster, _)| cluster)
}

fn split(id_and_secret: &str) -> Option<(ClusterId, &str)> {
    let (id, secret) = id_and_secret.split_once('-').filter(|(id, _)| id.len() == 16)?;
    Some((ClusterId(u64::from_str_radix(id, 16).ok()?), secret))
}

/// 256 random bits, for a key's secret or an operator's token.
pub fn draw_secret() -> String {
    format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_keeps_any_secret_and_a_broken_one_is_no_bare_secret() {
        let (cluster, secret) = (ClusterId(0xab), "a-secret-made-by-hand");
        let key = Key::parse(&Key::line(cluster, secret)).unwrap();
        assert_eq!((key.cluster, key.secret.as_str()), (Some(cluster), secret));
        assert_eq!(Key::parse(secret).unwrap().cluster, None);
        let line = Key::line(cluster, &draw_secret());
        assert!(
            [&line[..20], &line[..40], &line.replacen('0', "", 1), "short"]
                .iter()
                .all(|it| Key::parse(it).is_none())
        );
    }
}
