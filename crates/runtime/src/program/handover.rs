//! The old code's part in an upgrade.
//!
//! ```text
//!        ┌── 503, or it has spoken since ──┐
//!        ▼                                 │
//!     Waiting ── between turns ──▶ Asking ─┴─ 200 ──▶ its state and its streams
//! ```
//!
//! From the question on, its embedder must deliver nothing from users. From the answer on, it must not
//! run the program either, unless the upgrade is called off.

use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::plan::{Plan, Question};
use driftwood_protocol::turn::Turn;
use driftwood_protocol::upgrade::{LEGACY_BYTES_MAX, NotUpgraded, STATE_BYTES_MAX};
use serde::{Deserialize, Serialize};

use super::Program;
use super::call::{Call, clipped_survey, is_about_state, is_by_plan};
use crate::chunk::RECORD_BYTES_MAX;
use crate::format;
use crate::host::{ALL_ABSENT_BYTES, Carried};
use crate::recorder::{ALARMS_BYTES_MAX, Recorder};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// The SDK searches the heap for suspended functions, which mostly go on only in a turn.
const ASK_SDK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// How long users wait for a guest that sits on the question, and for one that computes its answer.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

const _: () = assert!(
    STATE_BYTES_MAX + ALARMS_BYTES_MAX + ALL_ABSENT_BYTES + (48 << 20) <= LEGACY_BYTES_MAX,
    "a program at all these limits must fit, with its handshakes and its console"
);

/// All that passes from old code to new. Both ends are the same executable.
#[derive(Serialize, Deserialize)]
pub(super) struct Legacy {
    pub state: Bytes,
    /// The plan by which the SDK has made that, as JSON. There is none if a handler has.
    pub plan: Option<String>,
    pub is_dry_run: bool,
    pub streams: Vec<Carried>,
    pub parents_calls: Bytes,
    pub alarms: Bytes,
    pub predecessor: Bytes,
    pub last_turn: Option<Turn>,
    /// See [`Mark::Count`](crate::host::Mark::Count).
    pub turn_counts: (u64, u64),
    pub effects: u64,
}

/// Gets a live program's state from it, at a moment when it is between turns. Times are uptimes.
pub struct Handover {
    stage: Stage,
    give_up_at: Duration,
    why_busy: String,
    plan: Option<Plan>,
    /// The last turn when the SDK last found a suspended function.
    suspended_after: Option<Option<Turn>>,
    dry_run: Option<DryRun>,
}

/// A copy gets no input, so its turn would never end. It is asked anyway.
#[derive(Default)]
struct DryRun {
    /// Why the program itself would not have been.
    obstacle: Option<String>,
    survey: Option<Bytes>,
}

enum Stage {
    Waiting {
        not_before: Option<Duration>,
    },
    Asking {
        call: Call,
        began_at: Duration,
        /// The size of the answer when the guest was last found waiting, and since when it has been that.
        silence: Option<(usize, Duration)>,
    },
}

/// Its turn must be finished, and its streams must be such that they can pass on. A paused program's
/// calls never end, so its turn passes on too.
fn why_busy(recorder: &Recorder) -> Option<&'static str> {
    let (host, is_paused) = (&recorder.state.host, recorder.is_paused);
    let turn = host.turns.under_way().filter(|_| !is_paused);
    host.net.why_busy(is_paused).or(turn.map(|_| "a turn is under way"))
}

impl Handover {
    /// One that waits for its moment until `give_up_at`.
    pub fn new(give_up_at: Duration) -> Self {
        Self {
            stage: Stage::Waiting { not_before: None },
            give_up_at,
            why_busy: "it was not seen to wait in the time that was left".into(),
            plan: None,
            suspended_after: None,
            dry_run: None,
        }
    }

    /// Has the guest's SDK follow this plan, unless the program has handlers.
    #[must_use]
    pub fn by_plan(self, plan: Option<&Plan>) -> Self {
        Self { plan: plan.cloned(), ..self }
    }

    /// One for a copy of a program, whose SDK then lists what it finds and refuses nothing.
    pub fn dry_run(give_up_at: Duration, plan: &Plan) -> Self {
        Self { dry_run: Some(DryRun::default()), ..Self::new(give_up_at).by_plan(Some(plan)) }
    }

    /// What the SDK has found in a dry run, as JSON.
    pub fn take_survey(&mut self) -> Option<Bytes> {
        self.dry_run.as_mut()?.survey.take()
    }

    /// What a real hand-over would have waited for.
    pub fn take_obstacle(&mut self) -> Option<String> {
        self.dry_run.as_mut()?.obstacle.take()
    }

    /// Whether input from users must wait.
    pub fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::Asking { .. })
    }

    /// When to call [`Self::advance`] again, if the guest has not run by then.
    pub fn deadline(&self) -> Duration {
        match self.stage {
            Stage::Waiting { not_before } => {
                not_before.map_or(self.give_up_at, |at| at.min(self.give_up_at))
            }
            Stage::Asking { silence, .. } => {
                silence.map_or(self.give_up_at, |(_, since)| since + SILENCE_MAX)
            }
        }
    }

    /// Takes the next step after a slice, and may make records. In the end it returns what a
    /// [`Takeover`](super::Takeover) needs.
    pub fn advance(
        &mut self,
        program: &mut Program,
        is_blocked: bool,
        now: Duration,
    ) -> Result<Option<Bytes>, NotUpgraded> {
        let recorder = &mut *program.recorder.lock();
        let outcome = match self.stage {
            _ if recorder.state.host.exit_code().is_some() => {
                Err(NotUpgraded::Refused("the old code has exited".into()))
            }
            Stage::Asking { began_at, .. } => {
                match if is_blocked { self.read_answer(recorder, now) } else { Ok(None) } {
                    Ok(None) if self.is_asking() && now >= began_at + ANSWER_WITHIN => Err(
                        NotUpgraded::Refused("the old code took too long to give its state".into()),
                    ),
                    outcome => outcome,
                }
            }
            Stage::Waiting { .. } if now >= self.give_up_at => {
                Err(NotUpgraded::Busy(self.why_busy.clone()))
            }
            Stage::Waiting { not_before } => {
                let last_turn = recorder.state.host.turns.last;
                let has_had_turn = self.suspended_after.is_some_and(|it| it != last_turn);
                if is_blocked && (has_had_turn || not_before.is_none_or(|at| at <= now)) {
                    self.try_to_ask(recorder, now);
                }
                Ok(None)
            }
        };
        if outcome.is_err() {
            self.hang_up(recorder, now);
        }
        // A program that takes one request at a time says nothing during a turn.
        match (outcome, self.dry_run.as_mut().filter(|it| it.obstacle.is_some())) {
            (Err(NotUpgraded::NoHandler(_)), Some(dry_run)) => {
                Err(NotUpgraded::Busy(dry_run.obstacle.take().unwrap_or_default()))
            }
            (outcome, _) => outcome,
        }
    }

    /// Lets the old code go on.
    pub fn call_off(mut self, program: &mut Program) {
        self.hang_up(&mut program.recorder.lock(), Duration::ZERO);
    }

    fn try_to_ask(&mut self, recorder: &mut Recorder, now: Duration) {
        let why_busy = why_busy(recorder).or_else(|| {
            recorder.refresh_clock(true);
            recorder.state.host.is_runnable().then_some("its timers never rest")
        });
        self.suspended_after = None;
        self.dry_run.iter_mut().for_each(|it| it.obstacle = why_busy.map(str::to_owned));
        self.stage = match why_busy.filter(|_| self.dry_run.is_none()) {
            Some(why) => {
                self.why_busy = why.into();
                Stage::Waiting { not_before: None }
            }
            None => {
                recorder.hold_still(true);
                let call = Call::about_state(recorder, "GET", Some(&self.question(recorder)), None);
                Stage::Asking { call, began_at: now, silence: None }
            }
        };
    }

    /// Without a plan, an SDK would pass the request on to routes that are meant for users.
    fn question(&self, recorder: &Recorder) -> String {
        let question = Question {
            plan: &self.plan.clone().unwrap_or_default(),
            is_paused: recorder.is_paused,
            is_dry_run: self.dry_run.is_some(),
        };
        serde_json::json!(question).to_string()
    }

    fn read_answer(
        &mut self,
        recorder: &mut Recorder,
        now: Duration,
    ) -> Result<Option<Bytes>, NotUpgraded> {
        let Stage::Asking { call, silence, .. } = &mut self.stage else { return Ok(None) };
        let head = call.head(recorder);
        let head =
            head.map_err(|why| NotUpgraded::NoHandler(format!("no answer came, as {why}")))?;
        let state = match &head {
            None => None,
            Some(head) if !is_about_state(head) => {
                let why = format!("it answered {}, without `Driftwood-State: 1`", head.status);
                return Err(NotUpgraded::NoHandler(why));
            }
            Some(head) if is_by_plan(head) && self.plan.is_none() => {
                return Err(NotUpgraded::NoHandler("the manifest has no `[upgrade]`".into()));
            }
            Some(head) if is_by_plan(head) && head.status == 503 => {
                let why = call.reason(recorder);
                recorder.refuse_calls_if_paused();
                self.ask_later(recorder, &why, now);
                self.stage = Stage::Waiting { not_before: Some(now + ASK_SDK_AGAIN_AFTER) };
                self.suspended_after = Some(recorder.state.host.turns.last);
                return Ok(None);
            }
            Some(head) if is_by_plan(head) && head.status != 200 => {
                return Err(NotUpgraded::Refused(call.reason(recorder)));
            }
            Some(head) if head.status == 503 && self.dry_run.is_some() => {
                return Err(NotUpgraded::Busy("its handler says that it is busy".into()));
            }
            Some(head) if head.status == 503 => {
                recorder.refuse_calls_if_paused();
                return Ok(self.ask_later(recorder, "it answers 503", now));
            }
            Some(head) if head.status != 200 => {
                let why = format!("the old code answered {} {}", head.status, head.reason);
                return Err(NotUpgraded::Refused(why));
            }
            Some(_) => call.body(recorder).map_err(|why| {
                NotUpgraded::Refused(format!("the old code's state cannot be used, as {why}"))
            })?,
        };
        let Some(state) = state else {
            let bytes = call.answered_bytes(recorder);
            let since = silence.filter(|(before, _)| *before == bytes).map_or(now, |(_, at)| at);
            *silence = Some((bytes, since));
            return match head {
                _ if now < since + SILENCE_MAX => Ok(None),
                None => Err(NotUpgraded::NoHandler("it did not answer".into())),
                Some(_) => Err(NotUpgraded::Refused("the old code broke off its answer".into())),
            };
        };

        let host = &recorder.state.host;
        let why_stale =
            recorder.is_answer_stale().then_some("it goes on writing while it gives its state");
        let why_busy = why_busy(recorder).or(why_stale);
        if let Some(why) = why_busy.filter(|_| self.dry_run.is_none()) {
            return Ok(self.ask_later(recorder, why, now));
        }
        let streams = if why_busy.is_none() { host.net.streams.carry() } else { Vec::new() };
        let predecessor = host.as_predecessor().into();
        if streams.iter().any(|it| it.stream.len() > RECORD_BYTES_MAX) {
            return Ok(self.ask_later(recorder, "an absent user's buffer is all but full", now));
        }
        let parents_calls = host.net.streams.carry_parents_calls().into();
        let (last_turn, turn_counts) =
            (host.turns.last, (host.turns.used, host.turns.last_of_timer));
        let effects = host.all_effects();
        let (state, alarms) = (Bytes::from(state), recorder.carry_alarms().into());
        let plan = head.as_ref().is_some_and(is_by_plan).then(|| self.question(recorder));
        let is_dry_run = self.dry_run.is_some();
        if let Some(dry_run) = self.dry_run.as_mut().filter(|_| plan.is_some()) {
            dry_run.survey = state.split(|it| *it == b'\n').next().map(clipped_survey);
        }
        let legacy = Legacy {
            state,
            plan,
            is_dry_run,
            streams,
            parents_calls,
            alarms,
            predecessor,
            last_turn,
            turn_counts,
            effects,
        };
        let legacy = format::encode_within(&legacy, LEGACY_BYTES_MAX).ok_or_else(|| {
            let most = LEGACY_BYTES_MAX >> 20;
            NotUpgraded::Refused(format!("its state, alarms and connections hold over {most} MiB"))
        })?;
        Ok(Some(legacy.into()))
    }

    fn ask_later(&mut self, recorder: &mut Recorder, why: &str, now: Duration) -> Option<Bytes> {
        self.why_busy = why.into();
        self.hang_up(recorder, now);
        None
    }

    fn hang_up(&mut self, recorder: &mut Recorder, now: Duration) {
        let waiting = Stage::Waiting { not_before: Some(now + ASK_AGAIN_AFTER) };
        if let Stage::Asking { call, .. } = std::mem::replace(&mut self.stage, waiting) {
            call.hang_up(recorder);
            recorder.hold_still(false);
        }
    }
}
