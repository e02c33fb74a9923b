//! The tool: gives a fresh nonce to every attempt, or hangs up after reading it.

use std::time::Instant;

use anyhow::{Context, Result};
use http_body_util::{BodyExt, Full};
use rand::Rng;

use super::{Request, Response, attempt};
use crate::observer::Observer;
use crate::record::Entry;

/// Fewer than the eight attempts that an effect gets, so that bad luck alone never fails a turn.
const MAX_DROPS_PER_EFFECT: u64 = 4;

pub fn handle(observer: &Observer, request: &Request) -> Result<Response> {
    let attempt = attempt(observer, request)?;
    let (harness, turn) = (attempt.origin.harness, attempt.origin.turn);
    let (workload, mut result) = (&observer.workload, None);
    let text = workload.conversations.as_ref().map_or("", |it| it.result(workload, harness, turn));
    observer.judge(harness, |history| {
        let drops = history.tool_drops_this_turn();
        let mut rng = workload.rng(format_args!("tool {harness} {turn} {drops}"));
        if drops >= MAX_DROPS_PER_EFFECT || !rng.random_bool(workload.tool_fail_share) {
            result = Some(format!("{:032x}{text}", rand::random::<u128>()));
        }
        history.handle_tool_request(&attempt, result.as_deref(), Instant::now())
    });
    observer.record.add(Some(harness), Entry::ToolSent { turn, result: result.as_deref() });
    let result = result.context("hanging up on purpose")?;
    Ok(Response::new(Full::from(result).map_err(|never| match never {}).boxed_unsync()))
}
