//! Turns a server's response into one that says by itself where it ends.
//!
//! The guest's connection is local and kept alive, so a close can mean nothing there.

use driftwood_http::{Body, Malformed, Response};

#[derive(Debug)]
pub struct Answer {
    body: Body,
    reusable: bool,
}

impl Answer {
    /// Takes the final head off `received` once it is there, and returns it as the guest sees it.
    pub fn begin(
        received: &mut Vec<u8>,
        answers_head: bool,
    ) -> Result<Option<(Self, Vec<u8>)>, Malformed> {
        while let Some((mut head, length)) = Response::parse(received)? {
            received.drain(..length);
            if head.status == 101 {
                return Err(Malformed("the server switched protocols unasked"));
            }
            if head.is_interim() {
                continue;
            }
            let body = head.body(answers_head)?;
            let reusable = head.minor_version > 0 && !head.headers.lists("connection", "close");
            head.minor_version = 1;
            head.headers.remove_hop_by_hop();
            if body == Body::UntilClose {
                head.headers.add("Transfer-Encoding", "chunked");
            }
            if !matches!(body, Body::Sized(_)) {
                head.headers.remove("content-length");
            }
            return Ok(Some((Self { body, reusable }, head.encode())));
        }
        Ok(None)
    }

    pub fn push(&mut self, bytes: &[u8], mut emit: impl FnMut(&[u8])) -> Result<(), Malformed> {
        if self.body != Body::UntilClose {
            let count = self.body.advance(bytes)?;
            self.reusable &= count == bytes.len();
            emit(&bytes[..count]);
        } else if !bytes.is_empty() {
            [format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"]
                .into_iter()
                .for_each(emit);
        }
        Ok(())
    }

    /// The server has closed the connection cleanly.
    pub fn handle_close(&mut self, emit: impl FnOnce(&[u8])) -> Result<(), Malformed> {
        if self.body != Body::UntilClose {
            return Err(Malformed("the answer was cut short"));
        }
        (self.body, self.reusable) = (Body::Sized(0), false);
        emit(b"0\r\n\r\n");
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.body.is_complete()
    }

    /// Whether the connection can carry another request.
    pub fn leaves_connection_reusable(&self) -> bool {
        self.reusable && self.is_complete()
    }
}
