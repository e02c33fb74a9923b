//! Switches for an experiment, which are read from the file `$DW_KNOBS` as a node runs, and notes of what it sees.
#![allow(missing_docs, clippy::all, clippy::pedantic)]

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Once;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

const NAMES: [&str; 12] =
    ["tick", "look", "limit", "coarse", "urgent", "rest", "gap", "late", "asked", "x", "y", "z"];
static VALUES: [AtomicI64; 12] = [const { AtomicI64::new(-1) }; 12];
static NOTES: Mutex<BTreeMap<&'static str, Vec<u64>>> = Mutex::new(BTreeMap::new());
static TRACES: AtomicI64 = AtomicI64::new(0);

#[derive(Clone, Copy)]
pub enum Knob { Tick, Look, Limit, Coarse, Urgent, Rest, Gap, Late, Asked, X, Y, Z }

pub fn get(knob: Knob) -> Option<u64> {
    VALUES[knob as usize].load(Relaxed).try_into().ok()
}

pub fn time(knob: Knob) -> Option<Duration> {
    get(knob).map(Duration::from_micros)
}

pub fn note(what: &'static str, value: u128) {
    if TRACES.load(Relaxed) > 0 {
        NOTES.lock().entry(what).or_default().push(value as u64);
    }
}

pub fn start() {
    static ONCE: Once = Once::new();
    let Ok(path) = std::env::var("DW_KNOBS") else { return };
    ONCE.call_once(|| _ = std::thread::Builder::new().name("knobs".into()).spawn(move || {
        let mut out = std::fs::File::create(format!("{path}.{}", std::process::id())).unwrap();
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            let value = |name: &str| text.split_whitespace().filter_map(|it| it.split_once('=')).find(|it| it.0 == name).map_or(-1, |it| it.1.parse().unwrap());
            NAMES.iter().zip(&VALUES).for_each(|(name, it)| it.store(value(name), Relaxed));
            TRACES.store(value("trace"), Relaxed);
            let (notes, now) = (std::mem::take(&mut *NOTES.lock()), std::time::UNIX_EPOCH.elapsed().unwrap());
            if !notes.is_empty() {
                _ = out.write_all(format!("[{}, {notes:?}]\n", now.as_secs_f64()).as_bytes());
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }));
}
