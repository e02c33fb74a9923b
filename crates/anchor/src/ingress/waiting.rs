//! A resuming user's socket between its `open` and its stream, while its program is looked up.
//!
//! The user must not take the socket for lost meanwhile, or it would give up sooner than a standard one.

use std::sync::atomic::Ordering;
use std::time::Duration;

use driftwood_http::websocket::frame::TEXT;
use driftwood_resuming::frames::{Decoder, encode_json};
use driftwood_resuming::message::{FromClient, INPUT_WINDOW_BYTES, Open, ToClient};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep_until};

use crate::door::LOOKUP_TIMEOUT;
use crate::hub::Hub;
use crate::outside;
use crate::wire::Wire;

const PONG_EVERY: Duration = Duration::from_secs(1);
const MOVE_AFTER: Duration = Duration::from_secs(5);
/// A whole window, with its framing and pings.
const READ_BYTES_MAX: usize = INPUT_WINDOW_BYTES + (16 << 10);

pub struct WaitingSocket<'a> {
    wire: &'a mut Wire,
    /// Has all that followed `open`, for the tunnel.
    decoder: Decoder,
    is_new: bool,
    /// Whether no other socket can have carried the request.
    is_first: bool,
    is_withdrawn: bool,
    since: Instant,
}

impl<'a> WaitingSocket<'a> {
    pub fn new(wire: &'a mut Wire, decoder: Decoder, open: &Open) -> Self {
        Self {
            wire,
            decoder,
            is_new: open.is_new,
            is_first: open.is_first(),
            is_withdrawn: false,
            since: Instant::now(),
        }
    }

    /// Drops `work`, and gives nothing, if the user withdraws its request or has gone with nothing to deliver.
    pub async fn keep_during<T>(
        &mut self,
        hub: &Hub,
        mut work: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let mut pong_at = self.since + PONG_EVERY;
        // Only a user who has been told to move is read, for its `withdraw`.
        let (mut ahead, mut room_bytes) = (None, READ_BYTES_MAX);
        loop {
            let mut received = Vec::new();
            tokio::select! {
                biased;
                done = &mut work => return Some(done),
                read = outside::read_more(self.wire, &mut received), if ahead.is_some() && room_bytes > 0 => {
                    room_bytes = read.map_or(0, |_| room_bytes.saturating_sub(received.len()));
                    self.decoder.push(&received);
                    if ahead.as_mut().is_some_and(|it| finds_withdrawal(it, &received)) {
                        self.is_withdrawn = true;
                        return None;
                    }
                }
                () = sleep_until(pong_at) => {
                    // A new request gains nothing by leaving an anchor that is as good as any.
                    let should_move = self.since.elapsed() >= MOVE_AFTER
                        && (!self.is_new || hub.is_cut_off.load(Ordering::Relaxed));
                    if should_move && self.is_first {
                        ahead.get_or_insert_with(|| self.decoder.clone());
                    }
                    if self.pong(should_move).await.is_err() && !self.is_first {
                        return None;
                    }
                    pong_at = Instant::now() + PONG_EVERY;
                }
            }
        }
    }

    /// The last words to a user who gets no stream here.
    pub fn dismissal(&self) -> Vec<u8> {
        let mut frames = Vec::new();
        if self.is_withdrawn {
            encode_json(&ToClient::Withdrawn, None, &mut frames);
        }
        frames
    }

    /// Whether a 503 is the user's answer, as it is a standard one's. Any other may be mended by another anchor.
    pub fn has_waited_in_vain(&self) -> bool {
        self.is_first && self.since.elapsed() >= LOOKUP_TIMEOUT
    }

    pub fn into_decoder(self) -> Decoder {
        self.decoder
    }

    async fn pong(&mut self, should_move: bool) -> std::io::Result<()> {
        let mut frames = Vec::new();
        encode_json(&ToClient::Pong, None, &mut frames);
        if should_move {
            encode_json(&ToClient::Move, None, &mut frames);
        }
        self.wire.write_all(&frames).await?;
        self.wire.flush().await
    }
}

fn finds_withdrawal(decoder: &mut Decoder, bytes: &[u8]) -> bool {
    decoder.push(bytes);
    std::iter::from_fn(|| decoder.poll().ok().flatten()).any(|(opcode, payload)| {
        opcode == TEXT && matches!(serde_json::from_slice(&payload), Ok(FromClient::Withdraw))
    })
}
