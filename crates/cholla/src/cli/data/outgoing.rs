//! The CSV file that the cluster is sent. A long one that is the user's own stays on the disk, and is read as it goes.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;

use api::client::Csv;
use api::{Error, invalid};
use bytes::Bytes;
use table::{Cursor, Source};

/// A file of up to this many bytes is copied into memory, after which it may change.
pub const MOST_HELD: u64 = 16 << 20;

#[derive(Clone)]
pub struct Outgoing(Arc<dyn Source>);

impl Outgoing {
    /// A `source` of more than [`MOST_HELD`] bytes must be [`Unchanged`], or in memory.
    pub fn new(source: Arc<dyn Source>) -> Result<Self, Error> {
        let whole = Self(source);
        Ok(if whole.0.size() > MOST_HELD { whole } else { Self(Arc::new(whole.bytes(0..whole.size())?)) })
    }
}

impl From<Vec<u8>> for Outgoing {
    fn from(text: Vec<u8>) -> Self {
        Self(Arc::new(Bytes::from(text)))
    }
}

impl Csv for Outgoing {
    fn size(&self) -> usize {
        self.0.size() as usize
    }

    fn read(&self, from: usize, buffer: &mut [u8]) -> Result<(), Error> {
        let read = Cursor::new(self.0.clone(), from as u64).read_exact(buffer);
        read.map_err(|error| invalid(format!("cannot read the data: {error}")))
    }
}

impl geometry::Source for Outgoing {
    fn text(&self, _: usize) -> Box<dyn BufRead + '_> {
        Box::new(BufReader::with_capacity(256 << 10, Cursor::new(self.0.clone(), 0)))
    }
}

impl fmt::Debug for Outgoing {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} bytes of CSV", self.size())
    }
}

/// A file that cannot be read once it has been written to. So the bytes that are sent are those that were checked.
pub struct Unchanged {
    pub file: File,
    /// From when it was opened.
    pub about: Metadata,
}

impl Source for Unchanged {
    fn size(&self) -> u64 {
        self.about.len()
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (count, now) = (self.file.read_from(offset, buffer)?, self.file.metadata()?);
        if (now.len(), now.modified()?) != (self.about.len(), self.about.modified()?) {
            return Err(io::Error::other("the file changed while it was being read"));
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_file_that_has_changed_is_not_sent() {
        let mut file = tempfile::tempfile().unwrap();
        file.set_len(MOST_HELD + 1).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let source = Unchanged { file: file.try_clone().unwrap(), about: file.metadata().unwrap() };
        let outgoing = Outgoing::new(Arc::new(source)).unwrap();
        assert_eq!(outgoing.bytes(0..1).unwrap(), [0][..]);
        file.write_all(b"x").unwrap();
        assert!(outgoing.bytes(0..1).unwrap_err().message.contains("changed"));
    }
}
