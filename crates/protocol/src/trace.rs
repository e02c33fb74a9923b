//! An experiment: follows one event in eight through every process, by its text.
//!
//! With `DW_TRACE=DIR`, each process writes `stage key monotonic_ns` lines there. `knob` reads a
//! constant from the environment, so that one build serves many settings.
#![allow(missing_docs, clippy::all, clippy::pedantic, reason = "an experiment")]

use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use crate::Frame;

static MARKS: Mutex<Vec<(&'static str, u32, Instant)>> = Mutex::new(Vec::new());
static IS_ON: LazyLock<bool> = LazyLock::new(|| {
    let Ok(dir) = std::env::var("DW_TRACE") else { return false };
    let mut file = std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(300));
            let mut text = Vec::new();
            let marks = std::mem::take(&mut *MARKS.lock().unwrap());
            for (stage, key, at) in marks {
                let at = format!("{at:?}").replace(|c: char| !c.is_ascii_digit(), " ");
                writeln!(text, "{stage} {key} {at}").unwrap();
            }
            file.write_all(&text).unwrap();
        }
    });
    true
});

pub fn note(stage: &'static str, key: u32) {
    if *IS_ON {
        MARKS.lock().unwrap().push((stage, key, Instant::now()));
    }
}

pub fn bytes_at(stage: &'static str, bytes: &[u8], at: Instant) {
    if !*IS_ON || bytes.len() > 4000 {
        return;
    }
    let pieces = bytes.split(|&byte| byte == b'"').collect::<Vec<_>>();
    for three in pieces.windows(3) {
        if matches!(three[0], b"content" | b"text") && three[2].len() >= 22 {
            MARKS.lock().unwrap().push((stage, crc32fast::hash(three[2]), at));
        }
    }
}

pub fn bytes(stage: &'static str, bytes: &[u8]) {
    if *IS_ON {
        bytes_at(stage, bytes, Instant::now());
    }
}

pub fn frame(stage: &'static str, frame: &Frame) {
    if let Frame::Data { bytes: data, .. } = frame {
        bytes(stage, data);
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("DW_", $name)).map_or($default, |text| text.parse().unwrap())
        });
        *VALUE
    }};
}
