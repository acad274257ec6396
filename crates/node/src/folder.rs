//! Making a folder for a cluster's secrets and data.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::{fs, io};

const WRITING_BY_ALL: u32 = 0o002;
/// As many as Linux follows.
const MOST_LINKS: usize = 40;

/// Makes a folder that only its owner can enter, unless it is there already.
pub fn make_private(folder: &Path) -> io::Result<()> {
    // The second look is for what another user has made in between.
    check_way_to(folder)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    check_way_to(folder)
}

/// Refuses a path through something that another user has put in a folder such as `/tmp`. Anyone could have, and they
/// could swap what is behind it at any time. The owners of other folders on the way were chosen, and are trusted.
fn check_way_to(folder: &Path) -> io::Result<()> {
    let me = rustix::process::geteuid().as_raw();
    let (mut ways, mut links) = (vec![std::path::absolute(folder)?], 0);
    while let Some(way) = ways.pop() {
        for (step, parent) in way.ancestors().zip(way.ancestors().skip(1)) {
            // Rebuilt without a closing slash, which would have a link followed.
            let step = step.components().as_path();
            let (Ok(entry), Ok(around)) = (fs::symlink_metadata(step), fs::metadata(parent)) else {
                continue;
            };
            let is_named = step.file_name().is_some();
            if is_named
                && around.mode() & WRITING_BY_ALL != 0
                && ![me, 0, around.uid()].contains(&entry.uid())
            {
                let step = step.display();
                return Err(io::Error::other(format!(
                    "{step} belongs to another user, and is where anyone could have made it; run as that user, or name a new folder"
                )));
            }
            if entry.is_symlink() && links < MOST_LINKS {
                ways.push(parent.join(fs::read_link(step)?));
                links += 1;
            }
        }
    }
    Ok(())
}
