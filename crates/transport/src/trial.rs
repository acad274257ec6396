//! The trial of a connection that is to take the place of a silent one.
//!
//! A handshake is short, so it also succeeds on a path that drops full packets, as one with a wrong MTU does. A link would
//! then go from one such connection to the next, and never round the path.

use std::io;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use crate::frame::{self, Frame, Reader};
use crate::stream::Stream;
use crate::{Error, handshake};

/// More than a jumbo frame holds.
static FILLING: [u8; 9 << 10] = [0; _];

/// Returns the `stream` once a long sign of life has gone there and back.
pub(crate) async fn pass(mut stream: Stream) -> Result<Stream, Error> {
    let echoed = timeout(handshake::DEADLINE, echo(stream.split())).await.map_err(|_| Error::TimedOut)?;
    echoed.map(|_| stream).map_err(|_| Error::Lost)
}

/// Any frame will do, since the earlier release answers with a short one. The echo may then be left for the link to read.
async fn echo((reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin)) -> io::Result<Frame> {
    frame::write(&mut writer, &[Frame { body: Bytes::from_static(&FILLING), ..Frame::beat() }]).await?;
    Reader::new(reader, drop).next().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_echo_that_follows_a_short_sign_of_life_is_left_whole() {
        let (mut wire, long) = (Vec::new(), Frame { body: Bytes::from_static(&FILLING), ..Frame::beat() });
        frame::write(&mut wire, &[Frame::beat(), long]).await.unwrap();
        let mut rest = &wire[..];
        echo((&mut rest, Vec::new())).await.unwrap();
        assert_eq!(Reader::new(rest, drop).next().await.unwrap().body.len(), FILLING.len());
    }
}
