//! Effects, their keys, and the connections that a guest makes them on.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{EgressRule, Request, Splitter, Try, v1};

#[derive(Serialize, Deserialize)]
pub(crate) struct EffectKeys {
    pub uid: String,
    pub tag: Option<u64>,
    pub issued: u64,
    pub repeats: Repeats,
}

impl From<v1::EffectKeys> for EffectKeys {
    fn from(v1::EffectKeys { uid, issued, tries }: v1::EffectKeys) -> Self {
        let guessed = tries.into_iter().map(Into::into).collect();
        Self { uid, tag: None, issued, repeats: Repeats { guessed, named: NamedCalls::default() } }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Repeats {
    pub guessed: Vec<Remembered>,
    pub named: NamedCalls,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Remembered {
    pub of: Try,
    pub fate: Fate,
    pub seen_at: Option<u64>,
    pub retry_after_s: u32,
}

impl From<v1::Remembered> for Remembered {
    fn from(v1::Remembered { of, fate, seen_at, retry_after_s }: v1::Remembered) -> Self {
        let fate = match fate {
            v1::Fate::Declined => Fate::Declined,
            v1::Fate::Abandoned(v1::Abandoned { key, stream, sends, count, digest }) => {
                let count = Some(count);
                Fate::Abandoned(Abandoned { key, stream, sends, count, call: None, digest })
            }
            v1::Fate::Taken => Fate::Taken,
            v1::Fate::Interrupted => Fate::Interrupted,
        };
        Self { of, fate, seen_at, retry_after_s }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NamedCalls {
    pub failed: Vec<(NamedTry, Fate)>,
    pub taken: Vec<NamedTry>,
    pub forgotten: u64,
    pub forgotten_contents: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NamedTry {
    pub name: CallName,
    pub number: u32,
    pub is_spent: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CallName {
    Given(u64),
    Content(u64),
    /// From level 3 on.
    Refused(u64),
    /// From level 5 on.
    Redirected(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SdkTry {
    Guessed(Try),
    Named(NamedTry),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fate {
    Declined,
    Abandoned(Abandoned),
    Taken,
    Interrupted,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Abandoned {
    pub key: String,
    pub stream: u64,
    pub sends: u8,
    pub count: Option<u32>,
    pub call: Option<String>,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HttpConnection {
    pub rule: EgressRule,
    pub splitter: Splitter,
    pub waiting: Vec<Request>,
    pub answer: super::Answer,
    pub sdk_try: Option<SdkTry>,
    pub gathered: Bytes,
    pub closing: bool,
    pub refusal: Option<Bytes>,
}

impl From<v1::HttpConnection> for HttpConnection {
    fn from(old: v1::HttpConnection) -> Self {
        Self {
            rule: old.rule.into(),
            splitter: old.splitter,
            waiting: old.waiting,
            answer: old.answer.into(),
            sdk_try: old.sdk_try.map(SdkTry::Guessed),
            gathered: old.gathered,
            closing: old.closing,
            refusal: old.refusal,
        }
    }
}
