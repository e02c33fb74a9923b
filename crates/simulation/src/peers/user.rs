//! A user, who talks to one program and reports any connection that ends without good reason.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use driftwood_protocol::ProgramId;
use driftwood_resuming::{Error, carry};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use super::bad_network::BadNetwork;
use super::transcript::{CloseReason, Transcript};
use crate::cluster::{Cluster, Lulls, user_address};
use crate::guest::Command;
use crate::history::{Cause, History, Needs, STALL_MAX};
use crate::world::net::{self, Stream};
use crate::world::{Host, Pid, chance, now, sleep, tally, violate};

/// No turn takes longer unless it has stalled.
const TURN_MAX: Duration = Duration::from_secs(10);
/// Most turns are over by then, and need not pay for a look at every disk.
const STORE_WATCHED_AFTER: Duration = Duration::from_secs(3);
const PONG_WITHIN: Duration = Duration::from_secs(1);
/// So that a sustained fault often begins while some connection is full, which must hold up no
/// other.
const FLOODS_UNTIL: Duration = Duration::from_secs(4);
const INTERNAL_ERROR: u16 = 1011;
const SERVICE_RESTART: u16 = 1012;

#[derive(Clone)]
pub struct User {
    pub cluster: Arc<Cluster>,
    pub program: ProgramId,
    pub credential: String,
    /// Whether the program's writes block, so that one user can keep another waiting.
    pub may_block: bool,
}

/// How a connection ended.
#[derive(Debug)]
enum End {
    Closed,
    Reset,
    /// We dropped the connection without closing it.
    Vanished,
}

impl User {
    /// Comes back again and again, until `faults_over` is cancelled or the program has gone.
    pub async fn keep_visiting(self, faults_over: CancellationToken) {
        while !faults_over.is_cancelled() {
            let anchor = chance::pick(&self.cluster.all(Host::Anchor));
            if self.visit(anchor, &faults_over).await == Some(CloseReason::Refused(410)) {
                return;
            }
            sleep(chance::millis(20..if self.cluster.lulls == Lulls::None { 500 } else { 4_000 }))
                .await;
        }
    }

    /// Whether the program can be reached through `anchor`, or else has ended.
    pub async fn probe(&self, anchor: Host) -> bool {
        matches!(self.look_in(anchor).await, Some(CloseReason::Closing | CloseReason::Refused(410)))
    }

    /// Whether the program itself answers through `anchor`.
    pub async fn is_served(&self, anchor: Host) -> bool {
        self.look_in(anchor).await == Some(CloseReason::Closing)
    }

    async fn look_in(&self, anchor: Host) -> Option<CloseReason> {
        let at_once = CancellationToken::new();
        at_once.cancel();
        self.visit(anchor, &at_once).await
    }

    async fn visit(&self, anchor: Host, faults_over: &CancellationToken) -> Option<CloseReason> {
        let stream = net::connect(&user_address(anchor)).await.ok()?;
        let anchor = stream.peer();
        let resumes = self.cluster.history().has_resuming_users
            && !faults_over.is_cancelled()
            && !chance::one_in(4);
        let silent_until = Arc::default();
        let (stream, carrier) = if resumes {
            let (near, far) = duplex(64 << 10);
            let secret = format!("{:016x}{:016x}", chance::bits(), chance::bits());
            let network =
                BadNetwork::new(self.cluster.all(Host::Anchor), Arc::clone(&silent_until));
            drop(stream);
            (
                Either::Right(near),
                Some(tokio::spawn(async move { carry(far, secret, &network).await })),
            )
        } else {
            (Either::Left(stream), None)
        };
        let (reader, writer) = tokio::io::split(stream);
        let (number, header) = self.cluster.refusals.number_request();
        let transcript = Transcript::new(self.program, &self.credential, &header);
        let received = BytesMut::with_capacity(1024);
        let mut visit = Visit {
            user: self,
            anchor,
            connected_at: now(),
            reader,
            writer,
            transcript,
            received,
            has_closed: false,
            resumes,
            reading_paused_until: Duration::ZERO,
            store_needed_at: Duration::ZERO,
            has_slept_on_store: false,
            dialling_at: Duration::ZERO,
            silent_until,
        };
        let Err(end) = visit.converse(faults_over).await;
        tracing::debug!(program = %self.program, ?anchor, ?end, close_reason = ?visit.transcript.close_reason);
        if let Some(CloseReason::Refused(status)) = visit.transcript.close_reason {
            self.cluster.refusals.handle_refusal(number, status);
        }
        match carrier.filter(|_| !matches!(end, End::Vanished)) {
            Some(carrier) => visit.judge_resuming(&end, carrier.await.expect("it does not panic")),
            None => visit.judge(&end),
        }
        visit.transcript.close_reason
    }
}

struct Visit<'a> {
    user: &'a User,
    anchor: Pid,
    connected_at: Duration,
    reader: ReadHalf<Either<Stream, DuplexStream>>,
    writer: WriteHalf<Either<Stream, DuplexStream>>,
    transcript: Transcript,
    received: BytesMut,
    has_closed: bool,
    /// If so, `anchor` is only one of those that it may use.
    resumes: bool,
    /// It reads nothing before this.
    reading_paused_until: Duration,
    /// When, in a long wait, its program was last found to need the store.
    store_needed_at: Duration,
    /// Whether, in this wait, no executor has had room for its sleeping program. That is a limit of promise 27.
    has_slept_on_store: bool,
    /// When an anchor may last have been dialling the model for it.
    dialling_at: Duration,
    /// Its own socket's silence is a fault that concerns it, so promise 8 then applies, and not 27.
    silent_until: Arc<parking_lot::Mutex<Duration>>,
}

impl Visit<'_> {
    async fn converse(
        &mut self,
        faults_over: &CancellationToken,
    ) -> Result<std::convert::Infallible, End> {
        let (turns_mean, thought_ms) =
            (chance::pick(&[3, 100]), chance::pick(&[1, 10, 50]) * self.user.cluster.tempo_ms);
        self.await_replies().await?;
        self.user.cluster.history().handle_served(self.user.program, self.connected_at);
        while !faults_over.is_cancelled() {
            self.take_turn();
            self.await_replies().await?;
            tally("turns");
            if chance::one_in(if self.user.cluster.lulls == Lulls::None { turns_mean } else { 1 }) {
                self.leave_early().await?;
            }
            let thought = sleep(chance::millis(0..thought_ms));
            tokio::pin!(thought);
            while faults_over.run_until_cancelled(self.exchange(&mut thought)).await.transpose()?
                == Some(true)
            {}
        }
        self.transcript.send_command(Command::Leave);
        loop {
            self.await_replies().await?;
        }
    }

    fn take_turn(&mut self) {
        let mut history = self.user.cluster.history();
        let may_trap = !history.has_early_corruption;
        // It would wait for a whole window for any user whose goodbye was lost.
        let may_exit = !history.has_resuming_users;
        let must_trap = history.traps_often && chance::one_in(20);
        let subject = history.subject(self.user.program);
        if !self.user.may_block && now() < FLOODS_UNTIL && chance::one_in(10) {
            return self.flood();
        }
        if must_trap {
            subject.may_trap = true;
            return self.transcript.send_command(Command::Trap);
        }
        match chance::within(0..1000) {
            0..400 => self.transcript.send_command(Command::AskModel),
            400..550 => self.transcript.send_command(Command::CallTool),
            550..650 => self.transcript.send_command(Command::DialRaw),
            650..750 => self.transcript.send_command(Command::SetTimer),
            750..770 => self.transcript.upload(chance::within(1..100_000)),
            770 => self.flood(),
            771..774 if may_exit => {
                subject.may_exit = true;
                self.transcript.send_command(Command::Exit);
            }
            774..776 if may_trap => {
                subject.may_trap = true;
                self.transcript.send_command(Command::Trap);
            }
            _ => self.transcript.chat(),
        }
    }

    /// More than a stream's window, and then more than every buffer on the way back.
    fn flood(&mut self) {
        self.transcript.upload(1_700_000);
        self.reading_paused_until = now() + chance::millis(0..3_000);
    }

    async fn leave_early(&mut self) -> Result<(), End> {
        match chance::within(0..3) {
            0 if self.user.cluster.lulls == Lulls::WithAlarms => {
                self.transcript.send_command(Command::Nap)
            }
            0 => self.transcript.send_command(Command::Leave),
            1 => {
                self.user.cluster.history().subject(self.user.program).clean_ends += 1;
                self.has_closed = true;
                _ = self.writer.shutdown().await;
            }
            _ => {
                // One who can resume says goodbye.
                self.user.cluster.history().subject(self.user.program).clean_ends +=
                    u64::from(self.resumes);
                self.transcript.send_command(Command::AskModel);
                let moment = sleep(chance::millis(0..500));
                tokio::pin!(moment);
                while self.exchange(&mut moment).await? {}
                return Err(End::Vanished);
            }
        }
        self.await_replies().await
    }

    /// Waits for all outstanding replies, and sends pings and chat meanwhile.
    async fn await_replies(&mut self) -> Result<(), End> {
        let began = now();
        let mut next_check = Box::pin(sleep(chance::millis(0..1_000)));
        while !self.transcript.is_answered() || self.has_closed {
            if self.exchange(&mut next_check).await? {
                continue;
            }
            next_check = Box::pin(sleep(chance::millis(0..1_000)));
            self.check_stall(began);
            if !self.transcript.is_upgraded() || self.transcript.is_leaving() || self.has_closed {
                continue;
            } else if !self.resumes && chance::one_in(2) {
                self.transcript.ping();
            } else {
                self.transcript.chat();
            }
        }
        Ok(())
    }

    /// Moves some bytes. Returns `false` instead if `alarm` rings first.
    async fn exchange(&mut self, alarm: &mut (impl Future + Unpin)) -> Result<bool, End> {
        let outbox = &mut self.transcript.outbox;
        self.received.reserve(512);
        let read: io::Result<usize> = tokio::select! {
            biased;
            read = self.reader.read_buf(&mut self.received), if self.reading_paused_until <= now() => read,
            Ok(_) = self.writer.write_buf(outbox), if !outbox.is_empty() => return Ok(true),
            _ = alarm => return Ok(false),
        };
        if read.map_err(|_| End::Reset)? == 0 {
            return Err(End::Closed);
        }
        let checked =
            self.transcript.handle_input(&mut self.received, &mut self.user.cluster.history());
        checked.map_err(|wrong| self.report_violation(&wrong)).map_err(|()| End::Vanished)?;
        Ok(true)
    }

    /// A whole turn counts, and not just a silence, as echoes would hide an effect that hangs.
    fn check_stall(&mut self, began: Duration) {
        if now() > began + STORE_WATCHED_AFTER
            && self.user.cluster.fails_over_from_store(self.user.program)
        {
            self.store_needed_at = now();
        }
        let is_late = now() > began + TURN_MAX;
        self.has_slept_on_store = is_late
            && (self.has_slept_on_store || self.user.cluster.sleeps_on_store(self.user.program));
        if self.transcript.awaits_model() && self.transcript.effect_tied_to_an_anchor().is_none() {
            self.dialling_at = now();
        }
        let history = self.user.cluster.history();
        // A message may wait for as long as there is no room for its turn.
        if is_late && began < history.overloaded_until {
            tally("long waits for a turn");
        }
        let began = began.max(history.overloaded_until);
        if is_late {
            let needs = self.needs();
            let must_run_on = !self.has_slept_on_store
                && *self.silent_until.lock() <= began
                && history.must_run_on(self.user.program, &needs, began);
            let (since, limit) = match must_run_on {
                true => (began, TURN_MAX),
                false => (self.stall_counts_from(&history, &needs, began), STALL_MAX),
            };
            // Its outages can follow each other, and an anchor rightly goes on dialling through them.
            let model_down_for = history.model_down_for(since..self.dialling_at);
            if now() > since + limit + model_down_for {
                let outstanding = self.transcript.outstanding();
                self.report_violation(&format!(
                    "stall: since {since:.3?} it has waited for {outstanding}"
                ));
            }
        }
        let absent_until = history.impairments.down_until(self.anchor.host);
        let pinged_at =
            self.transcript.pings.front().filter(|_| self.transcript.close_reason.is_none());
        if pinged_at.is_some_and(|at| {
            now() > absent_until.max(self.reading_paused_until).max(*at) + PONG_WITHIN
        }) {
            self.report_violation("stall: a ping has gone unanswered");
        }
    }

    fn needs(&self) -> Needs {
        let (cluster, roles) = (&self.user.cluster, self.user.cluster.metadata.roles());
        let may_use_any = self.user.may_block || self.resumes || self.transcript.effect().is_some();
        Needs {
            holders: roles.holders(self.user.program),
            leaders: roles.leaders(),
            anchors: if may_use_any { cluster.all(Host::Anchor) } else { vec![self.anchor.host] },
            store_until: self.store_needed_at,
        }
    }

    /// Besides a quorum, a turn needs the user's anchor, and the one that its effect cannot leave.
    fn stall_counts_from(&self, history: &History, needs: &Needs, began: Duration) -> Duration {
        let (impairments, anchors) = (&history.impairments, self.user.cluster.all(Host::Anchor));
        let last_fault = impairments.stall_counts_from(needs);
        let waits = |it| {
            [
                impairments.last_cut_from_executors(it),
                impairments.last_wait_for_verdict(it, last_fault),
            ]
        };
        // The guest may be blocked in a write to a user at any anchor.
        let may_block = self.user.may_block || self.resumes;
        let needed = anchors.into_iter().filter(|_| may_block).flat_map(waits);
        let own =
            if self.resumes { self.user.cluster.all(Host::Anchor) } else { vec![self.anchor.host] };
        let own =
            own.into_iter().map(|it| impairments.unreachable_until(it)).max().unwrap_or(began);
        let others = needed.map(|wait| wait.end);
        others.chain([began, own, last_fault]).max().unwrap_or(began)
    }

    /// No socket's loss and no anchor's is an excuse, once the program has answered.
    fn judge_resuming(&self, end: &End, carried: Result<(), Error>) {
        match carried {
            Ok(()) => self.judge(end),
            Err(Error::Unreachable { .. }) if !self.transcript.is_upgraded() => {}
            Err(error) => match self.user.cluster.history().explain_ending(self.user.program) {
                Some(cause) => cause.tally(),
                None => {
                    self.report_violation(&format!("needless reset: a resuming user got: {error}"))
                }
            },
        }
    }

    fn judge(&self, end: &End) {
        let (mut history, program) = (self.user.cluster.history(), self.user.program);
        let (anchor, time) = (self.anchor, self.connected_at..now());
        let draining = history.was_draining(anchor, &time).then_some(Cause::AnchorDraining);
        let cause = match (end, self.transcript.close_reason) {
            (End::Vanished, _) | (End::Closed, Some(CloseReason::Closing)) => return,
            (End::Closed, None) if self.has_closed => return,
            // A program that exits closes every connection that it has accepted.
            (End::Closed, None) if history.subject(program).may_exit => {
                history.explain_ending(program)
            }
            (End::Closed, None) => {
                return self.report_violation("false end: its connection was closed cleanly");
            }
            (_, Some(CloseReason::Refused(503)))
                if self.connected_at < history.overloaded_until
                    && self.says("no room for another turn") =>
            {
                Some(Cause::Overload)
            }
            // A program that is exiting, with any code, accepts nobody.
            (_, Some(CloseReason::Refused(503))) => {
                history.explain_refusal(anchor, &time).or_else(|| {
                    let subject = history.subject(program);
                    (subject.may_exit || subject.may_trap)
                        .then(|| history.explain_ending(program))?
                })
            }
            (_, Some(CloseReason::Closed(SERVICE_RESTART))) => draining,
            (_, Some(CloseReason::Refused(502))) if self.says("anchor is restarting") => draining,
            (_, Some(CloseReason::Closed(INTERNAL_ERROR) | CloseReason::Refused(410 | 502))) => {
                history.explain_ending(program)
            }
            (End::Reset, None | Some(CloseReason::Closing)) if !anchor.is_alive() => {
                Some(Cause::AnchorDied)
            }
            // The anchor has no way to say why, behind output that is unread or half a frame.
            (End::Reset, None) if self.transcript.is_backed_up() => {
                draining.or_else(|| history.explain_ending(program))
            }
            _ => None,
        };
        match cause {
            Some(cause) => cause.tally(),
            None => self.report_violation(&format!(
                "needless reset: {end:?} after {:?}, on a connection of {:.3?}",
                self.transcript.close_reason, time.start
            )),
        }
    }

    /// Call it after a refusal, whose body is then all that is left unread.
    fn says(&self, words: &str) -> bool {
        String::from_utf8_lossy(&self.received).contains(words)
    }

    fn report_violation(&self, wrong: &str) {
        violate(format!(
            "{wrong} (a user of program {} at {})",
            self.user.program, self.anchor.host
        ));
    }
}
