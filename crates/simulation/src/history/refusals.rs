//! A request whose user is told anything but a 502 by Driftwood never reaches its program. Each has a number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::world::{tally, violate};

const HEADER: &str = "Visit: ";
const DIGITS: usize = 8;
const IN_DOUBT: u16 = 502;

/// Whether Driftwood's own answer with this status promises that the request never runs.
pub fn says_undone(status: u16) -> bool {
    status != IN_DOUBT
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct Refusals(Arc<Mutex<Requests>>);

#[derive(Default)]
struct Requests {
    count: u32,
    /// With their statuses.
    refused: BTreeMap<u32, u16>,
    delivered: BTreeSet<u32>,
}

impl Refusals {
    /// A new request's number, and the line of its head that says it.
    pub fn number_request(&self) -> (u32, String) {
        let count = &mut self.0.lock().count;
        *count += 1;
        (*count, format!("{HEADER}{count:0DIGITS$}\r\n"))
    }

    /// Driftwood has answered in the program's place.
    pub fn handle_refusal(&self, number: u32, status: u16) {
        if says_undone(status) {
            tally("requests said to be undone");
            self.0.lock().refused.insert(number, status);
            self.check(number);
        }
    }

    /// A program has written these bytes. It echoes each request that it reads.
    pub fn handle_output(&self, bytes: &[u8]) {
        let starts = memchr::memmem::find_iter(bytes, HEADER).map(|at| at + HEADER.len());
        let digits = starts.filter_map(|at| bytes.get(at..at + DIGITS));
        for number in digits.filter_map(|it| str::from_utf8(it).ok()?.parse().ok()) {
            tally("numbered requests read");
            self.0.lock().delivered.insert(number);
            self.check(number);
        }
    }

    fn check(&self, number: u32) {
        let Requests { refused, delivered, .. } = &*self.0.lock();
        if let Some(status) = refused.get(&number).filter(|_| delivered.contains(&number)) {
            violate(format!(
                "false refusal: visit {number} got a {status}, and reached its program"
            ));
        }
    }
}
