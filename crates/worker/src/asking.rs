//! How a worker gets the parts of a layer that have yet to reach its executor.
//!
//! Each such layer has a line of its own, since the thread that asks may be in the middle of any
//! instruction. The worker sends a range, as two little-endian `u64`. The executor puts those bytes in the
//! layer's file, checks them, and answers with one byte. If it cannot, it kills the worker.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use driftwood_image::{Fetch, Rest, Source};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Bounds the work that one question can cause.
const ASKED_BYTES_MAX: usize = 1 << 20;

/// An executor's end.
pub trait Line: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Line for T {}

fn questions(range: Range<usize>) -> impl Iterator<Item = Vec<u8>> {
    let end = range.end;
    range.step_by(ASKED_BYTES_MAX).map(move |start| {
        [start, end.min(start + ASKED_BYTES_MAX)].map(|it| (it as u64).to_le_bytes()).concat()
    })
}

/// Makes reads of `layer` wait on `line` for what is missing.
pub fn connect(layer: &mut Source, line: Arc<File>) {
    let line = Mutex::new(line);
    let ask = move |range| {
        let line = line.lock().expect("asking does not panic");
        questions(range).try_for_each(|question| {
            (&**line).write_all(&question)?;
            (&**line).read_exact(&mut [0])
        })
    };
    if let Source::Encrypted(encrypted) = layer {
        *layer = encrypted.with_rest(Rest::Ask(Box::new(ask)));
    }
}

/// For a worker that is a task, and so cannot wait in the middle of a read.
#[cfg(any(test, feature = "in-process"))]
pub async fn ask_ahead(line: &mut dyn Line, range: Range<usize>) -> io::Result<()> {
    for question in questions(range) {
        line.write_all(&question).await?;
        line.read_u8().await?;
    }
    Ok(())
}

/// Answers until the worker lets go of its layer, which has so many `bytes`. It holds on to `waiting`
/// whenever the worker waits.
pub async fn answer(
    line: &mut dyn Line,
    fetcher: Arc<dyn Fetch>,
    bytes: usize,
    waiting: Weak<()>,
) -> io::Result<()> {
    let mut question = [[0; 8]; 2];
    while line.read_exact(question.as_flattened_mut()).await.is_ok() {
        let [start, end] =
            question.map(|it| usize::try_from(u64::from_le_bytes(it)).unwrap_or(usize::MAX));
        if start >= end || end > bytes || end - start > ASKED_BYTES_MAX {
            return Err(io::Error::other(format!("it asked for bytes {start}..{end} of {bytes}")));
        }
        let _waiting = waiting.upgrade();
        fetcher.clone().fetch(start..end).await?;
        _ = line.write_u8(0).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use super::*;

    struct Present;

    impl Fetch for Present {
        fn fetch(
            self: Arc<Self>,
            _: Range<usize>,
        ) -> Pin<Box<dyn Future<Output = io::Result<()>> + Send>> {
            Box::pin(async { Ok(()) })
        }
    }

    #[tokio::test]
    async fn a_worker_can_ask_only_for_a_little_of_its_own_layer() {
        const BYTES: u32 = 4 << 20;
        let end = u64::from(BYTES);
        for (range, is_fair) in
            [([end - 1, end], true), ([end, end + 1], false), ([9, 8], false), ([0, end], false)]
        {
            let question = range.map(u64::to_le_bytes).concat();
            let mut line = tokio::io::join(&question[..], tokio::io::sink());
            let outcome = answer(&mut line, Arc::new(Present), BYTES as usize, Weak::new()).await;
            assert_eq!(outcome.is_ok(), is_fair, "{range:?}");
        }
    }
}
