//! A live program: mail in, a time slice, records and output to the log, and chores in between.

use std::pin::Pin;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Outcome, Recovery, Report, Status};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{Frame, Offset, Serial, StreamId};
use driftwood_runtime::{Fault, Input, Program, Step};
use tokio::time::{Sleep, sleep, sleep_until, timeout};

use super::allowance::Allowance;
use super::attachments::{Anchors, Attachments};
use super::cadence::Chore;
use super::guest::Guest;
use super::keeper::Keeper;
use super::replica::{Lap, Replica, Setback};
use super::streak::Streak;
use super::{End, Life, Mail};
use crate::log::Output;
use crate::machine::{Clock, Urgency};
use crate::services::News;

/// How long one slow anchor may keep a program from its users on the others.
const AGREEMENT_PATIENCE: Duration = Duration::from_millis(250);
/// How long a program that has exited waits for anchors to confirm its last output.
const LINGER_ROUNDS: u32 = 30;
const LINGER_ROUND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Exit {
    code: i32,
    round_ends: Duration,
    rounds_left: u32,
}

/// A computation that has [gone on for long](Live::absorb).
#[derive(Default)]
struct Absorption {
    /// How many chunks the supervisor has been told of.
    chunks: u64,
    /// The streams' windows bound these.
    withheld: Vec<(StreamId, Frame)>,
}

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
        live.life.report(Status::Running(recovery));

        let Err(end) = live.serve().await;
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

    async fn serve(&mut self) -> Result<std::convert::Infallible, End> {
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
            if self.keeper.poll_rebase() {
                self.guest.rebase();
            }
            match self.next_chore().filter(|(at, _)| *at <= now) {
                Some((_, Chore::Capture)) => Box::pin(self.capture()).await?,
                Some((_, Chore::Store)) => self.keeper.store(self.guest.memory_bytes()),
                Some((_, Chore::Sleep)) => self.keeper.shelve(),
                None => {}
            }
            self.wait().await?;
        }
    }

    /// Ends a program that has exited, once its anchors have its last output or have had their chance.
    async fn linger(&mut self, now: Duration) -> Result<(), End> {
        let Some(exit) = &mut self.exit else { return Ok(()) };
        if self.guest.is_drained() || exit.rounds_left == 0 {
            return Err(End::Ended(Outcome::Exited(exit.code)));
        }
        if now >= exit.round_ends {
            // Nothing can leave while the journal is down, so that time is not counted.
            self.life.services.log.sync().await;
            exit.round_ends = self.life.services.clock.uptime() + LINGER_ROUND;
            // Nor is the time for which a living anchor is out of reach.
            let is_in_touch = self.guest.anchors().all(|it| self.attachments.link(it).is_some());
            exit.rounds_left -= u32::from(is_in_touch);
        }
        Ok(())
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

    fn handle(&mut self, mail: Mail) -> Result<(), End> {
        match mail {
            // A turn could teach a sleeper a new route, and that record would need a checkpoint.
            Mail::Frame(stream, frame)
                if self.guest.is_asleep() && self.guest.is_old_news(stream, &frame) => {}
            Mail::Frame(stream, frame) if self.attachments.link(stream.anchor).is_some() => {
                match frame {
                    Frame::Open(_) => self.attachments.handle_user(stream.anchor),
                    Frame::Data { .. } => {
                        self.life.gauges.events.add(1);
                        self.streak.handle_data();
                    }
                    Frame::End { ending: Ending::Broken(Failure::AnchorLost), .. }
                    | Frame::Reset(Failure::AnchorLost) => {
                        self.attachments.handle_turned_away(self.life.services.clock.uptime());
                    }
                    _ => {}
                }
                match &mut self.absorption {
                    Some(absorption) => absorption.withheld.push((stream, frame)),
                    None => self.deliver(Input::Frame(stream, frame)),
                }
            }
            Mail::Attached { anchor, epoch, seen } if epoch == self.life.id.epoch => {
                let place = format_args!("epoch {epoch}, attaching to anchor {anchor}");
                self.guest.resync(anchor, &seen).map_err(|fault| Setback::new(&fault, place))?;
                self.attachments.handle_attached(anchor);
            }
            // Meant for an earlier link or incarnation.
            Mail::Frame(..) | Mail::Attached { .. } => {}
            Mail::Anchors(anchors) => self.handle_anchors(anchors),
            Mail::ReadConsole { request, from } => {
                let (from, bytes) = self.guest.console(from);
                self.life.answer(Report::Console { request, from, bytes });
            }
            Mail::ListStreams { request } => {
                self.life.answer(Report::Streams { request, streams: self.guest.streams() });
            }
            Mail::Standby(standby) => self.keeper.handle_standby(standby),
            Mail::Done(done) => {
                if self.keeper.handle_done(*done) && !self.runnable && self.guest.sleep() {
                    self.life.gauges.memory_bytes.set(0);
                    self.life.report(Status::Sleeping);
                }
            }
            Mail::Halt(halt) => return Err(halt.into()),
        }
        Ok(())
    }

    fn handle_anchors(&mut self, anchors: Anchors) {
        let Incarnation { program, epoch } = self.life.id;
        self.life.anchors = anchors.clone();
        let attaches =
            self.attachments.handle_anchors(anchors).into_iter().map(|(anchor, link)| {
                Output::Anchor(
                    link,
                    ToAnchor::Attach { program, epoch, holdings: self.guest.attach(anchor) },
                )
            });
        self.life.services.log.submit(None, attaches.collect::<Vec<_>>());
        if let Some(absorption) = &mut self.absorption {
            // What came over a link that is gone will come again over the next.
            absorption
                .withheld
                .retain(|(stream, _)| self.attachments.link(stream.anchor).is_some());
        }
        // A sleeper learns its new route when something else wakes it, unless it may be waiting for one.
        let is_affected = self.attachments.lacks_route() || self.absences().next().is_some();
        self.runnable |= !self.guest.is_asleep() || is_affected;
    }

    /// What the program must know of those that hold its streams.
    fn absences(&self) -> impl Iterator<Item = Input> {
        self.guest.anchors().filter_map(|anchor| match self.attachments.is_dead(anchor) {
            true => Some(Input::AnchorLost(anchor)),
            false => self.attachments.is_away(anchor).then_some(Input::AnchorAway(anchor)),
        })
    }

    fn deliver(&mut self, input: Input) {
        self.guest.deliver(input);
        self.runnable = true;
    }

    fn deliver_routes(&mut self) {
        if let Some(route) = self.attachments.poll_route(self.life.services.clock.uptime()) {
            self.deliver(Input::Route(route));
        }
        for absence in self.absences().collect::<Vec<_>>() {
            self.deliver(absence);
        }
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
                let round_ends = self.life.services.clock.uptime() + LINGER_ROUND;
                self.exit.get_or_insert(Exit { code, round_ends, rounds_left: LINGER_ROUNDS });
            }
        }
        if !self.runnable {
            self.end_absorption();
        }
        Ok(())
    }

    /// Also returns how long the slice took, without any wait for a thread.
    async fn run_slice(&mut self) -> (Result<Step, Fault>, Duration) {
        let timed = |program: &mut Program, clock: &Clock| {
            let started = clock.uptime();
            (program.run(), clock.uptime() - started)
        };
        let services = &self.life.services;
        let _slicing = services.slicer.begin();
        let (step, took) = match self.streak.urgency() {
            None => timed(&mut self.guest, &services.clock),
            Some(urgency) => {
                let clock = services.clock.clone();
                self.guest.offload(urgency, move |program| timed(program, &clock)).await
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

    fn next_chore(&self) -> Option<(Duration, Chore)> {
        let is_asleep = self.guest.is_asleep();
        let is_moot = |chore| chore == Chore::Sleep && (self.runnable || is_asleep);
        let next = self.keeper.next_chore(self.timer, is_asleep);
        next.filter(|(_, chore)| self.exit.is_none() && !is_moot(*chore))
    }

    /// Changed pages are copied beside the guest, which pauses only for those it changes meanwhile.
    async fn capture(&mut self) -> Result<(), End> {
        if self.guest.is_asleep() {
            self.wake().await?;
        }
        let began = self.life.services.clock.uptime();
        if !self.guest.approach_checkpoint() {
            self.runnable = true;
            if self.keeper.cadence.handle_unsavable(began) {
                self.absorb().await;
            }
            return Ok(());
        }
        let is_last_chance = self.keeper.cadence.are_chances_rare(began);
        let snapshot = match self.guest.precopy().filter(|_| !is_last_chance) {
            Some(_) if self.keeper.is_precopied() => self.guest.checkpoint(),
            Some(precopy) => {
                self.keeper.precopy(precopy);
                return Ok(());
            }
            None => self.guest.offload(Urgency::Stalling, Program::checkpoint).await,
        };
        let pause = self.life.services.clock.uptime() - began;
        let snapshot = snapshot.map_err(|fault| self.setback(&fault))?.expect("it was savable");
        self.keeper.draft(snapshot, self.chunks, pause);
        self.end_absorption();
        Ok(())
    }

    fn end_absorption(&mut self) {
        for (stream, frame) in self.absorption.take().into_iter().flat_map(|it| it.withheld) {
            self.deliver(Input::Frame(stream, frame));
        }
    }

    /// Lets the log be trimmed behind a long computation. The guest cannot look at input before its
    /// next host call, so none is journaled until then, and its records stay in one stretch of the log.
    async fn absorb(&mut self) {
        let absorption = self.absorption.get_or_insert_default();
        if std::mem::replace(&mut absorption.chunks, self.chunks) != self.chunks {
            let at = self.life.services.log.sync().await;
            self.life.services.tell(News::Absorbed(self.life.id, at, self.chunks));
        }
    }

    async fn wake(&mut self) -> Result<(), End> {
        let (services, mut lap) = (self.life.services.clone(), Lap::start());
        let fetch = services.fetch_image(self.life.id.program, self.keeper.layers());
        // If the checkpoint has rotted, the next incarnation will try the fallback or say so.
        let image = self.life.unless_halted(fetch).await?;
        let image = image.map_err(|rot| Setback::Host(rot.to_string()))?;
        let fetch_us = lap.take_us();
        let woken = self.guest.offload(Urgency::Stalling, |program| program.wake(image)).await;
        woken.map_err(|fault| Setback::Host(fault.to_string()))?;
        let recovery = Recovery { fetch_us, load_us: lap.take_us(), ..Default::default() };
        self.life.report(Status::Running(recovery));
        Ok(())
    }

    fn setback(&self, fault: &Fault) -> Setback {
        match fault {
            // It was sound when it was opened, so the damage is to this machine's copy.
            Fault::Corrupt(_) => Setback::Host(fault.to_string()),
            _ => Setback::new(fault, format_args!("epoch {}, live", self.life.id.epoch)),
        }
    }
}
