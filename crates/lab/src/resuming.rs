//! The connection of a user who can resume, over sockets that keep breaking.

use std::io;
use std::time::Duration;

use driftwood_resuming::{Dialler, Error, carry};
use http::Uri;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::user;
use crate::workload::Range;

const BUFFER_BYTES: usize = 64 << 10;

struct Anchors {
    urls: Vec<Uri>,
    socket_life_ms: Range,
}

impl Dialler for Anchors {
    type Socket = DuplexStream;

    fn anchors(&self) -> usize {
        self.urls.len()
    }

    async fn dial(&self, index: usize) -> io::Result<(String, DuplexStream)> {
        let (url, (near, mut far)) = (&self.urls[index], duplex(BUFFER_BYTES));
        let mut socket = user::dial(url).await?;
        let life = Duration::from_millis(self.socket_life_ms.draw(&mut rand::rng()).into());
        tokio::spawn(async move { timeout(life, copy_bidirectional(&mut far, &mut socket)).await });
        Ok((url.authority().map(ToString::to_string).unwrap_or_default(), near))
    }
}

/// What a stock client can use in place of a socket, and the task that says how it ended.
pub fn open(
    urls: Vec<Uri>,
    socket_life_ms: Range,
) -> (DuplexStream, JoinHandle<Result<(), Error>>) {
    let ((near, far), secret) = (duplex(BUFFER_BYTES), format!("{:032x}", rand::random::<u128>()));
    (near, tokio::spawn(async move { carry(far, secret, &Anchors { urls, socket_life_ms }).await }))
}
