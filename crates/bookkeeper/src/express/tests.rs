use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::Stream;
use crate::bookies::Bookies;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::{IO_ERROR, NO_ENTRY, Priority, READ_BATCH, VERSION};

const LEDGER: LedgerId = LedgerId::new(1);

/// The test plays the bookie, and is given its end of each connection.
struct Played(mpsc::UnboundedSender<DuplexStream>);

#[async_trait]
impl Transport for Played {
    async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
        let (ours, theirs) = duplex(1 << 20);
        self.0.send(theirs).unwrap();
        Ok(Box::new(ours))
    }
}

fn played() -> (Bookies, mpsc::UnboundedReceiver<DuplexStream>) {
    let (dials, dialled) = mpsc::unbounded_channel();
    (Bookies::new(Arc::new(Played(dials))), dialled)
}

async fn read(bookies: &Bookies) -> io::Result<ReadOutcome> {
    bookies.read("bookie", LEDGER, 7..8, Priority::High).await
}

async fn take_read(stream: &mut DuplexStream) -> Bytes {
    let mut request = vec![0; stream.read_u32().await.unwrap() as usize];
    stream.read_exact(&mut request).await.unwrap();
    request.into()
}

/// An answer repeats the ledger, the first entry and the tag.
async fn answer(stream: &mut DuplexStream, mut read: Bytes, status: u32) {
    let mut response = vec![0, 0, 0, 32, VERSION, READ_BATCH, 0, 0];
    response.put_u32(status);
    read.advance(4);
    response.put_slice(&read[..24]);
    stream.write_all(&response).await.unwrap();
}

/// That an entry was missing before a fence says nothing of the time after it.
#[tokio::test(start_paused = true)]
async fn the_answer_to_a_read_that_was_given_up_is_not_taken_for_that_to_the_same_read_made_later()
{
    for is_in_order in [true, false] {
        let (bookies, mut dialled) = played();
        assert!(read(&bookies).now_or_never().is_none());
        let bookie = async {
            let mut stream = dialled.recv().await.unwrap();
            let mut answers = Vec::new();
            for status in [NO_ENTRY, IO_ERROR] {
                answers.push((take_read(&mut stream).await, status));
            }
            answers.rotate_left(usize::from(!is_in_order));
            for (read, status) in answers {
                answer(&mut stream, read, status).await;
            }
            stream
        };
        let (outcome, _stream) = tokio::join!(read(&bookies), bookie);
        assert!(outcome.is_err_and(|error| crate::bookies::is_disk_error(&error)));
        assert!(dialled.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_never_answered_times_out_though_later_ones_keep_being_answered() {
    let (bookies, mut dialled) = played();
    let bookie = async {
        let mut is_first = true;
        while let Some(mut stream) = dialled.recv().await {
            if std::mem::take(&mut is_first) {
                take_read(&mut stream).await;
            }
            tokio::spawn(async move {
                loop {
                    let read = take_read(&mut stream).await;
                    answer(&mut stream, read, NO_ENTRY).await;
                }
            });
        }
    };
    let others = async {
        for _ in 0..1000 {
            sleep(Duration::from_millis(10)).await;
            assert_eq!(read(&bookies).await.unwrap(), ReadOutcome::Missing);
        }
    };
    let began = Instant::now();
    tokio::select! {
        biased;
        outcome = read(&bookies) => assert!(outcome.is_err_and(|error| is_unanswered(&error))),
        () = bookie => unreachable!(),
        () = others => panic!("the first request still waits"),
    }
    assert!(began.elapsed() <= OVERDUE + REQUEST_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn requests_that_were_given_up_do_not_pile_up_for_a_bookie_that_has_stopped() {
    let (bookies, mut dialled) = played();
    for _ in 0..1000 {
        assert!(timeout(Duration::from_millis(10), read(&bookies)).await.is_err());
    }
    let mut open = 0;
    while let Ok(mut stream) = dialled.try_recv() {
        let ended = timeout(Duration::from_millis(1), stream.read_to_end(&mut Vec::new())).await;
        open += usize::from(ended.is_err());
    }
    assert_eq!(open, 1);
}

#[tokio::test(start_paused = true)]
async fn a_request_is_made_again_if_the_connection_that_it_found_turns_out_to_have_ended() {
    let (bookies, mut dialled) = played();
    bookies.connect_ahead(["bookie"]);
    let bookie = async {
        take_read(&mut dialled.recv().await.unwrap()).await;
        let mut stream = dialled.recv().await.unwrap();
        let read = take_read(&mut stream).await;
        answer(&mut stream, read, NO_ENTRY).await;
        stream
    };
    assert_eq!(tokio::join!(read(&bookies), bookie).0.unwrap(), ReadOutcome::Missing);
}
