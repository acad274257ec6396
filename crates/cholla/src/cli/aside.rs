//! The lines of `cholla status` that list the files which nodes have set aside.

use std::time::Duration;

use indicatif::{HumanBytes, HumanDuration};

use super::output::{count, titled};

/// After a recovery, each of hundreds of nodes may have some.
const MOST_ROWS: usize = 20;

/// Nothing if there are none.
pub fn describe(nodes: &[api::Node]) -> Option<String> {
    let folders = Vec::from_iter(nodes.iter().filter_map(|node| Some((&node.url, node.set_aside.as_ref()?))));
    let (files, bytes) =
        folders.iter().map(|(_, it)| (it.count, it.bytes)).reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    let mut listed = Vec::from_iter(
        folders.iter().flat_map(|&(url, it)| it.files.iter().map(move |file| (url, it, file))),
    );
    listed.sort_by_key(|(.., file)| file.seconds_left);
    let rows = listed.iter().take(MOST_ROWS).map(|&(url, aside, file)| {
        let left = HumanDuration(Duration::from_secs(file.seconds_left));
        let path = format!("{}/{}", aside.folder, file.name);
        [url.clone(), HumanBytes(file.bytes).to_string(), left.to_string(), path]
    });
    Some(format!(
        "Set aside: {} of {} on {}. No dataset has them, but the cluster may have forgotten one that did.\n\
         Upload again what you want of them. These will be erased first:\n{}",
        count(files, "file"),
        HumanBytes(bytes),
        count(folders.len() as u64, "node"),
        titled(["URL", "SIZE", "ERASED IN", "FILE"], rows)
    ))
}
