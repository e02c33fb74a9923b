//! The host's state, apart from its network.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Clock, Entropy, Grants, MemoryLimit, Net, Wait, WritableFiles, v1};

#[derive(Serialize, Deserialize)]
pub(crate) struct Host {
    pub clock: Clock,
    pub entropy: Entropy,
    pub console: Console,
    pub fs: WritableFiles,
    pub net: Net,
    pub grants: Grants,
    pub alarms: Alarms,
    pub wait: Wait,
    pub memory_limit: MemoryLimit,
    pub exit_code: Option<i32>,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Console {
    pub ring: Bytes,
    pub ring_start: u64,
    pub times: Vec<(u64, u64)>,
    pub stdin: Bytes,
    pub stdin_open: bool,
}

impl From<v1::Console> for Console {
    fn from(v1::Console { ring, ring_start, stdin, stdin_open }: v1::Console) -> Self {
        Self { ring, ring_start, times: Vec::new(), stdin, stdin_open }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Alarms {
    pub all: BTreeMap<String, Alarm>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Alarm {
    pub due_ms: u64,
    pub path: String,
    pub cron: Option<String>,
}

impl From<v1::Host> for Host {
    fn from(old: v1::Host) -> Self {
        Self {
            clock: old.clock,
            entropy: old.entropy,
            console: old.console.into(),
            fs: old.fs.into(),
            net: old.net.into(),
            grants: old.grants.into(),
            alarms: Alarms::default(),
            wait: old.wait,
            memory_limit: old.memory_limit,
            exit_code: old.exit_code,
            digest: old.digest,
        }
    }
}
