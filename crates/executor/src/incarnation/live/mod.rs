//! A live program: mail in, a time slice, records and output to the log, and chores in between.

mod chores;
mod exit;
mod mail;

use std::convert::Infallible;
use std::pin::Pin;
use std::time::Duration;

use driftwood_protocol::control::{Outcome, Status};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::{Offset, Serial};
use driftwood_runtime::{Fault, Program, Step};
use tokio::time::{Sleep, sleep, sleep_until, timeout};

use self::chores::Absorption;
use self::exit::Exit;
use super::allowance::Allowance;
use super::attachments::Attachments;
use super::guest::Guest;
use super::keeper::Keeper;
use super::replica::{Lap, Replica, Setback};
use super::streak::Streak;
use super::{End, Life};
use crate::log::Output;
use crate::machine::Machine;

const STINT_MAX: Duration = Duration::from_millis(40);
/// How long one slow anchor may keep a program from its users on the others.
const AGREEMENT_PATIENCE: Duration = Duration::from_millis(250);

pub struct Live<'a> {
    life: &'a mut Life,
    guest: Guest,
    attachments: Attachments,
    allowance: Allowance,
    keeper: Keeper,
    /// The sequence number of the next chunk.
    chunks: u64,
    /// Whether running the guest might do anything.
    runnable: bool,
    /// The uptime of its next timer.
    timer: Option<Duration>,
    streak: Streak,
    absorption: Option<Box<Absorption>>,
    exit: Option<Exit>,
    alarm: Pin<Box<Sleep>>,
}

impl<'a> Live<'a> {
    /// Returns an error if the program never went live, so that another lineage may still be tried.
    pub async fn run(life: &'a mut Life, replica: Replica) -> Result<End, End> {
        let Replica { guest, base, drafts, chunks, tail, stopped_at, mut recovery, .. } = replica;
        let mut live = Self {
            attachments: Attachments::new(life.id.program.0),
            keeper: Keeper::new(life, base.layers, drafts, tail),
            life,
            guest,
            allowance: Allowance::default(),
            chunks,
            runnable: true,
            timer: None,
            streak: Streak::default(),
            absorption: None,
            exit: None,
            alarm: Box::pin(sleep(Duration::ZERO)),
        };

        let mut lap = Lap::start();
        timeout(AGREEMENT_PATIENCE, live.agree()).await.unwrap_or(Ok(()))?;
        recovery.attach_us = lap.take_us();
        live.guest.go_live(live.life.services.clock.clone(), stopped_at);
        live.runnable = true;
        live.life.services.tray.discard(live.life.id.program);
        tracing::info!(?recovery, "live");
        // Whoever retries a program that has only replayed its failure is to hear just of that.
        if !live.guest.has_failed() {
            live.life.report(Status::Running(recovery));
        }

        let end = match (live.serve().await, live.exit) {
            // A stop would delete the state that a failure keeps.
            (Err(End::Ended(Outcome::Stopped)), Some(exit)) => End::Ended(exit.outcome()),
            (Err(end), _) => end,
        };
        if let End::Ended(_) = end {
            live.life.save_console(live.guest.console(Offset::default())).await;
        }
        Ok(end)
    }

    /// Checks the replay against what peers saw, before it can add to the journal.
    async fn agree(&mut self) -> Result<(), End> {
        for anchor in self.guest.anchors() {
            let streams = self.guest.attach(anchor).streams;
            if streams.iter().any(|stream| matches!(stream.serial, Serial::Ingress(_))) {
                self.attachments.handle_user(anchor);
            }
        }
        self.handle_anchors(self.life.anchors.clone());
        let is_settled = |attachments: &Attachments, anchor| {
            attachments.is_dead(anchor) || attachments.link(anchor).is_some()
        };
        while !self.guest.anchors().all(|anchor| is_settled(&self.attachments, anchor)) {
            let mail = self.life.next_mail().await;
            self.handle(mail)?;
        }
        Ok(())
    }

    async fn serve(&mut self) -> Result<Infallible, End> {
        loop {
            if self.runnable {
                self.step().await?;
            } else {
                self.submit();
            }
            if self.allowance.is_due() {
                self.settle_allowance().await;
            }

            let now = self.life.services.clock.uptime();
            self.linger(now).await?;
            self.do_chore(now).await?;
            self.wait().await?;
        }
    }

    /// Waits until there is something to do, and takes in all mail.
    async fn wait(&mut self) -> Result<(), End> {
        let clock = &self.life.services.clock;
        let chore = self.next_chore().map(|(at, _)| at);
        let deadline =
            [self.timer, chore, self.exit.map(|exit| exit.round_ends)].into_iter().flatten().min();
        let deadline = clock.instant(deadline.unwrap_or(Duration::MAX));
        // Ringing early costs one idle round. Resetting it for every event would cost more.
        if self.alarm.is_elapsed() || deadline < self.alarm.deadline() {
            self.alarm.as_mut().reset(deadline);
        }

        if self.runnable || !self.life.inbox.is_empty() {
            tokio::task::yield_now().await;
        }
        if !self.runnable {
            tokio::select! {
                biased;
                mail = self.life.next_mail() => self.handle(mail)?,
                () = &mut self.alarm => {
                    let now = self.life.services.clock.uptime();
                    self.runnable = self.timer.is_some_and(|timer| timer <= now);
                }
            }
        }
        while let Ok(mail) = self.life.inbox.try_recv() {
            self.handle(mail)?;
        }
        Ok(())
    }

    /// Runs the guest for one time slice, and hands what it did to the log.
    async fn step(&mut self) -> Result<(), End> {
        if self.absorption.is_none() {
            self.deliver_routes();
        }
        let (step, took) = self.run_slice().await;
        // After any other fault the guest may have run on damaged memory, so the slice must not count.
        let had_output = matches!(step, Ok(_) | Err(Fault::Trap { .. })) && self.submit();
        let step = step.map_err(|fault| self.setback(&fault))?;

        (self.runnable, self.timer) = (true, None);
        self.streak.handle_slice(took, matches!(step, Step::Yielded), had_output);
        match step {
            Step::Blocked { until } => {
                self.runnable = false;
                self.timer = until.into_iter().chain(self.attachments.deadline()).min();
            }
            Step::Yielded => {}
            Step::AwaitingSync => _ = self.life.services.log.sync().await,
            Step::NeedsWake => Box::pin(self.wake()).await?,
            Step::Exited(code) => {
                self.runnable = false;
                self.exit.get_or_insert(Exit::new(code, self.life.services.clock.uptime()));
            }
        }
        if !self.runnable {
            self.end_absorption();
        }
        Ok(())
    }

    /// Also returns how long the slice took, without any wait for a thread.
    async fn run_slice(&mut self) -> (Result<Step, Fault>, Duration) {
        let services = &self.life.services;
        let _slicing = services.slicer.begin();
        let (step, took) = match self.streak.urgency() {
            None => {
                let started = services.clock.uptime();
                (self.guest.run(), services.clock.uptime() - started)
            }
            Some(urgency) => {
                let machine = services.machine.clone();
                self.guest.offload(urgency, move |program| run_stint(program, &*machine)).await
            }
        };
        self.keeper.handle_run(took);
        self.life.gauges.busy_us.add(took.as_micros());
        self.life.gauges.memory_bytes.set(self.guest.memory_bytes());
        (step, took)
    }

    /// Appends the guest's new records, and puts its output behind them, if it has any.
    fn submit(&mut self) -> bool {
        let Life { services, id, gauges, .. } = &*self.life;
        let records = self.guest.take_chunk();
        let chunk = records.as_deref().map(|records| {
            self.allowance.spend(records.len());
            self.keeper.handle_chunk(records.len());
            self.chunks += 1;
            // Before the append, so that no floor is ever raised over this chunk.
            gauges.chunks.set(self.chunks);
            (*id, self.chunks - 1, records)
        });
        let frames = std::iter::from_fn(|| self.guest.poll_output());
        let outputs = frames.filter_map(|(stream, frame)| {
            let link = self.attachments.link(stream.anchor)?.clone();
            Some(Output::Anchor(link, ToAnchor::Frame(id.program, stream.serial, frame)))
        });
        let outputs: Vec<_> = outputs.collect();
        let has_output = !outputs.is_empty();
        services.log.submit(chunk, outputs);
        has_output
    }

    async fn settle_allowance(&mut self) {
        let (log, clock) = (&self.life.services.log, &self.life.services.clock);
        let wait = self.allowance.settle(clock.uptime(), log.next());
        if log.durable() <= wait.entry {
            log.sync().await;
        }
        if wait.until > clock.uptime() {
            sleep_until(clock.instant(wait.until)).await;
        }
    }

    fn setback(&self, fault: &Fault) -> Setback {
        match fault {
            // It was sound when it was verified, so the damage is to this machine's copy.
            Fault::Corrupt(_) => Setback::Host(fault.to_string()),
            _ => Setback::new(fault, format_args!("epoch {}, live", self.life.id.epoch)),
        }
    }
}

/// Runs one slice, or on an overloaded executor several. There each trip through the queue takes
/// hundreds of slices' time, and a computation of 50 ms would keep a user waiting for half a minute.
fn run_stint(program: &mut Program, machine: &dyn Machine) -> (Result<Step, Fault>, Duration) {
    let (started, length) = (machine.thread_time(), STINT_MAX.min(machine.backlog() / 4));
    loop {
        let (step, took) = (program.run(), machine.thread_time() - started);
        if took >= length || !matches!(step, Ok(Step::Yielded)) || !program.is_cpu_bound() {
            return (step, took);
        }
    }
}
