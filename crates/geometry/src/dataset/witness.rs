//! Making a file's typed form twice, side by side, so that a flipped bit shows.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::Dataset;
use crate::input::{Source, Typing};

impl<W: io::Write> Typing<W> {
    /// Has `parse` [add](Self::add) every row that [`Dataset::check_each`] finds in the `source`, and returns its result with the form. That is written to an `out`, and
    /// is missing if a write has failed.
    ///
    /// No checksum covers a number while it is being parsed. So a second thread parses the same text meanwhile, and all is done again
    /// unless the two forms have the same bits.
    pub fn witnessed<T, E>(
        source: &dyn Source,
        out: impl Fn() -> W,
        mut parse: impl FnMut(&mut Self) -> Result<T, E>,
    ) -> Result<(T, Option<W>), E> {
        loop {
            let (found, form, agree) = std::thread::scope(|scope| {
                // If the parse fails or is interrupted, dropping this ends the other thread.
                let stop = StopOnDrop(Arc::default());
                let flag = stop.0.clone();
                let witness = scope.spawn(move || crate::interruptible(flag, || checksum_of_form(source)));
                let mut typing = Self::new(out());
                let found = parse(&mut typing)?;
                let Some((form, checksum)) = typing.finish() else { return Ok((found, None, true)) };
                Ok((found, Some(form), witness.join().is_ok_and(|it| it.flatten() == Some(checksum))))
            })?;
            if agree {
                return Ok((found, form));
            }
        }
    }
}

/// That of a source's typed form. Nothing if its text is refused.
fn checksum_of_form(source: &dyn Source) -> Option<u64> {
    let mut typing = Typing::new(io::sink());
    Dataset::check_each(source, |_, cells, table| typing.add(table.header(), cells)).ok()?;
    Some(typing.finish()?.1)
}

struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
