//! Workloads of agents on OpenAI's SDKs. Such an agent invents no text: it keeps what its user, the
//! model and its tool say, and sends all of that in each prompt.

use anyhow::{Result, ensure};
use rand::Rng;
use serde::Deserialize;

use crate::corpus::{self, PIECE_BYTES_MAX};
use crate::guest::Language;
use crate::wire::Question;
use crate::workload::{Range, Workload};

/// A workload's `conversations`. The first question of each has the workload's `prompt_bytes`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conversations {
    /// The harnesses have these in turn.
    pub languages: Vec<Language>,
    /// The text in each later question.
    pub question_bytes: Range,
    /// The text in a tool's result.
    pub result_bytes: Range,
    /// After so many turns the agent forgets the conversation, and its user opens another.
    pub turns: u32,
}

impl Conversations {
    pub(crate) fn validate(&self, workload: &Workload) -> Result<()> {
        for (key, Range(low, high)) in [
            ("prompt_bytes", workload.prompt_bytes),
            ("question_bytes", self.question_bytes),
            ("result_bytes", self.result_bytes),
        ] {
            ensure!(
                1 <= low && low <= high && high <= PIECE_BYTES_MAX,
                "in a conversation, `{key}` must be a range between 1 and {PIECE_BYTES_MAX}"
            );
        }
        ensure!(!self.languages.is_empty(), "`languages` must name at least one");
        ensure!(self.turns > 0, "`turns` must be at least 1");
        ensure!(!workload.model_resumes, "`model_resumes` cannot go with `conversations`");
        Ok(())
    }

    /// The same whenever it is asked.
    pub(crate) fn question(&self, workload: &Workload, harness: usize, turn: u64) -> Question {
        let (at, opens) = self.place(workload, harness, turn);
        let mut rng = workload.rng(format_args!("question {harness} {turn}"));
        let range = if opens { workload.prompt_bytes } else { self.question_bytes };
        let bytes = range.draw(&mut rng);
        Question { text: corpus::code(at - u64::from(bytes), bytes), opens }
    }

    pub(crate) fn result(&self, workload: &Workload, harness: usize, turn: u64) -> &'static str {
        let mut rng = workload.rng(format_args!("result {harness} {turn}"));
        corpus::code(self.place(workload, harness, turn).0, self.result_bytes.draw(&mut rng))
    }

    /// Where in the corpus a turn's question ends and its result begins, and whether it opens a
    /// conversation. Each turn has a stretch of its own, so no text comes twice until all has been used.
    fn place(&self, workload: &Workload, harness: usize, turn: u64) -> (u64, bool) {
        let (before, turns) = (turn.saturating_sub(1), u64::from(self.turns));
        let first: u32 = workload.rng(format_args!("corpus {harness}")).random();
        let openings = (before / turns + 1) * u64::from(workload.prompt_bytes.1);
        let stretch = u64::from(self.question_bytes.1 + self.result_bytes.1);
        (u64::from(first) + openings + turn * stretch, before.is_multiple_of(turns))
    }
}
