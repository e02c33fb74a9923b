//! The host's state, apart from its network.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Clock, Console, Entropy, FileSystem, Grants, MemoryLimit, Net, Wait, v1};

#[derive(Serialize, Deserialize)]
pub(crate) struct Host {
    pub clock: Clock,
    pub entropy: Entropy,
    pub console: Console,
    pub fs: FileSystem,
    pub net: Net,
    pub grants: Grants,
    pub alarms: Alarms,
    pub wait: Wait,
    pub memory_limit: MemoryLimit,
    pub exit_code: Option<i32>,
    pub digest: u64,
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
            console: old.console,
            fs: old.fs,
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
