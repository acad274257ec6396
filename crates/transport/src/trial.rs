//! The trial of a connection that is to take the place of a silent one.
//!
//! A handshake is short, so it also succeeds on a path that drops full packets, as one with a wrong MTU does. A link would
//! then go from one such connection to the next, and never round the path.

use bytes::Bytes;
use tokio::time::timeout;

use crate::frame::{self, Frame, Reader};
use crate::stream::Stream;
use crate::{Error, handshake};

/// More than a jumbo frame holds.
static FILLING: [u8; 9 << 10] = [0; _];

/// Returns the `stream` once a long sign of life has gone there and back.
pub(crate) async fn pass(mut stream: Stream) -> Result<Stream, Error> {
    let (reader, mut writer) = stream.split();
    let echo = async move {
        frame::write(&mut writer, &[Frame { body: Bytes::from_static(&FILLING), ..Frame::beat() }]).await?;
        Reader::new(reader, |_| {}).next().await
    };
    let echoed = timeout(handshake::DEADLINE, echo).await.map_err(|_| Error::TimedOut)?;
    echoed.map(|_| stream).map_err(|_| Error::Lost)
}
