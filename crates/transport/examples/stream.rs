//! What a byte and a parcel cost: both ends of a loopback stream share one thread.
//!
//!     cargo run --release -p cholla-transport --example stream

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::Semaphore;
use transport::{Endpoint, Parcel, Secret};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (listen, secret) = ("127.0.0.1:0".parse()?, Secret::new("only ever on loopback")?);
    let sender = Endpoint::bind(listen, None, secret.clone()).await?;
    let receiver = Endpoint::bind(listen, None, secret).await?;
    for (size, window, parcels) in
        [(0, 1, 50_000), (0, 256, 1_000_000), (128 << 10, 16, 16_000), (12 << 20, 4, 200)]
    {
        let room = Arc::new(Semaphore::new(window as usize));
        let freed = room.clone();
        receiver.on_parcel(move |_, _, _| freed.add_permits(1));
        let parcel =
            Parcel { head: Bytes::from(vec![1; 32]), body: Bytes::from(vec![2; size]), ..Parcel::default() };
        let start = Instant::now();
        for _ in 0..parcels {
            room.acquire().await?.forget();
            sender.post(&receiver.me(), parcel.clone());
        }
        room.acquire_many(window).await?.forget();
        let seconds = start.elapsed().as_secs_f64() / parcels as f64;
        let rate = size as f64 / seconds / 1e6;
        println!("{size:>9} B, {window:>3} in flight: {:>8.2} us a parcel, {rate:>5.0} MB/s", seconds * 1e6);
    }
    Ok(())
}
