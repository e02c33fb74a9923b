//! A request that admission has refused never reaches its program. In an overload, each user's request has a number.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::world::{tally, violate};

const HEADER: &str = "Visit: ";
const DIGITS: usize = 8;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Refusals(Arc<Mutex<Requests>>);

#[derive(Default)]
struct Requests {
    count: u32,
    refused: BTreeSet<u32>,
    delivered: BTreeSet<u32>,
}

impl Refusals {
    /// A new request's number, and the line of its head that says it.
    pub fn number_request(&self) -> (u32, String) {
        let count = &mut self.0.lock().count;
        *count += 1;
        (*count, format!("{HEADER}{count:0DIGITS$}\r\n"))
    }

    /// Whether a 503 with this body is admission's.
    pub fn handle_503(&self, number: u32, body: &[u8]) -> bool {
        let is_admissions = String::from_utf8_lossy(body).contains("no room for another turn");
        if is_admissions {
            self.0.lock().refused.insert(number);
            self.check(number);
        }
        is_admissions
    }

    /// A program has written these bytes. It echoes each request that it reads.
    pub fn handle_output(&self, bytes: &[u8]) {
        if self.0.lock().count == 0 {
            return;
        }
        let lines = bytes.windows(HEADER.len() + DIGITS);
        let digits = lines.filter_map(|it| it.strip_prefix(HEADER.as_bytes()));
        for number in digits.filter_map(|it| str::from_utf8(it).ok()?.parse().ok()) {
            tally("numbered requests read");
            self.0.lock().delivered.insert(number);
            self.check(number);
        }
    }

    fn check(&self, number: u32) {
        let Requests { refused, delivered, .. } = &*self.0.lock();
        if refused.contains(&number) && delivered.contains(&number) {
            violate(format!("false refusal: visit {number} got a 503, and reached its program"));
        }
    }
}
