//! Frames waiting for one connection, most urgent first, within a byte bound.

use std::collections::BTreeMap;

use crate::frame::Frame;

/// Bodies are shared with their owner, so this bounds what a dead peer can pin, not extra memory.
const CAPACITY: usize = 1 << 30;
/// Charged for each frame, so that empty ones are bounded too.
const OVERHEAD: usize = 1 << 10;
/// A batch cannot be overtaken, so it stops growing at this size.
const BATCH_BYTES: usize = 256 << 10;
/// Three slices a frame stay within one `writev`.
pub(crate) const BATCH_FRAMES: usize = 256;

#[derive(Default)]
pub(crate) struct Outbox {
    frames: BTreeMap<(u64, u64), Frame>,
    arrivals: u64,
    bytes: usize,
}

impl Outbox {
    /// Returns whether there was room. The last frame may pass the bound, so that one of any size gets its turn.
    pub fn push(&mut self, priority: u64, frame: Frame) -> bool {
        if self.bytes >= CAPACITY {
            return false;
        }
        self.bytes += frame.size() + OVERHEAD;
        self.arrivals += 1;
        self.frames.insert((priority, self.arrivals), frame);
        true
    }

    /// The frames for the next write.
    pub fn batch(&mut self) -> Vec<Frame> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && batch.len() < BATCH_FRAMES
            && let Some((_, frame)) = self.frames.pop_first()
        {
            bytes += frame.size();
            self.bytes -= frame.size() + OVERHEAD;
            batch.push(frame);
        }
        batch
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Frame> + use<> {
        std::mem::take(self).frames.into_values()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::frame::Kind;

    #[test]
    fn urgent_frames_overtake_and_equals_keep_their_order() {
        let mut outbox = Outbox::default();
        for (call, priority) in [5, 1, 5, 0, 1].into_iter().enumerate() {
            outbox.push(priority, Frame::new(Kind::Parcel, call as u64, Bytes::new()));
        }
        assert_eq!(outbox.batch().iter().map(|frame| frame.call).collect::<Vec<_>>(), [3, 1, 4, 0, 2]);
    }

    #[test]
    fn a_full_outbox_refuses_until_it_drains() {
        let frame = Frame::new(Kind::Parcel, 0, vec![0; 1 << 20].into());
        let mut outbox = Outbox::default();
        let taken = (0..2000).filter(|_| outbox.push(0, frame.clone())).count();
        assert!((1000..1024).contains(&taken));
        assert_eq!(outbox.batch().len(), 1);
        assert!(outbox.push(0, frame));
    }

    #[test]
    fn a_frame_that_is_longer_than_the_bound_is_taken() {
        let frame = Frame::new(Kind::Parcel, 0, vec![0; CAPACITY + 1].into());
        let mut outbox = Outbox::default();
        assert!(outbox.push(0, Frame::beat()) && outbox.push(0, frame.clone()) && !outbox.push(0, frame));
    }
}
