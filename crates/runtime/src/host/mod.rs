//! Everything outside the guest that the guest can see, as plain data.
//!
//! It changes in two ways only: by the guest's calls, and by [`Host::apply`]. It has no access to
//! a clock, a socket or a file, so nothing in here, or in an adapter over it, can make two runs of
//! the same records differ. It knows nothing of any WASI version either.

mod alarms;
mod clock;
mod console;
mod entropy;
mod error;
mod fs;
mod grants;
mod memory_limit;
mod net;
mod succession;
mod turns;
mod wait;

use std::sync::Arc;

use bytes::Buf;
use driftwood_protocol::alarms::Watched;
use driftwood_protocol::placed::Placed;
use driftwood_protocol::rewind::Firings;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{EgressRule, FormatLevel, Spec};
use xxhash_rust::xxh3::xxh3_64;

use self::alarms::Alarms;
pub(crate) use self::alarms::{Alarm, decode_firings, decode_watched, hash_of_alarm};
use self::clock::Clock;
pub(crate) use self::clock::Instant;
pub use self::console::Channel;
pub(crate) use self::console::{Console, RestingConsole};
use self::entropy::Entropy;
pub(crate) use self::entropy::{MAX_DRAW_BYTES, Seed};
pub(crate) use self::error::Error;
use self::fs::FileSystem;
pub(crate) use self::fs::decode_changes;
pub(crate) use self::fs::{AFTER_DOTS, Bundle, Gathering, Inode, Kind, NameError, Open, Pages};
pub use self::fs::{FILES_MEMORY, Files};
pub(crate) use self::grants::Grants;
use self::memory_limit::MemoryLimit;
use self::net::Net;
pub(crate) use self::net::{
    ALL_ABSENT_BYTES, STATE_PATH, final_head, fingerprint_of, last_of_keys,
};
pub(crate) use self::net::{
    Arrival, Carried, InvalidArrival, Key, RestingStreams, SocketId, Streams,
};
pub(crate) use self::turns::Mark;
use self::turns::Turns;
pub use self::wait::Demands;
use self::wait::Wait;
pub(crate) use self::wait::{Interest, Timer};
use crate::format::{Convert, Malformed, convert, stored};
use crate::record::Record;

/// A host call cannot be interrupted, so a longer write is cut short.
const MAX_WRITE_BYTES: usize = 1 << 20;

pub(crate) struct Host {
    spec: Spec,
    /// The level of the guest's module. A call answers as that level's release did, so that its
    /// journals replay.
    pub interface: FormatLevel,
    pub clock: Clock,
    pub entropy: Entropy,
    pub console: Console,
    pub fs: FileSystem,
    pub net: Net,
    pub grants: Grants,
    pub alarms: Alarms,
    pub firings: Firings,
    pub watched: Watched,
    pub placed: Placed,
    pub turns: Turns,
    pub wait: Wait,
    pub memory_limit: MemoryLimit,
    exit_code: Option<i32>,
    /// A hash of every call that the guest has made and every byte that it has written.
    digest: u64,
}

impl Host {
    pub fn new(spec: &Spec, interface: FormatLevel, bundle: Arc<Bundle>) -> Self {
        let (clock, entropy, console, wait) = Default::default();
        let (fs, net) = (FileSystem::new(bundle), Net::new(&spec.uid, interface));
        Self {
            spec: spec.clone(),
            interface,
            clock,
            entropy,
            console,
            fs,
            net,
            grants: Grants::default(),
            alarms: Alarms::default(),
            firings: Firings::default(),
            watched: Watched::default(),
            placed: Placed::default(),
            turns: Turns::default(),
            wait,
            memory_limit: MemoryLimit::default(),
            exit_code: None,
            digest: 0,
        }
    }

    /// Supplies what a checkpoint leaves out.
    pub fn reattach(&mut self, spec: &Spec, interface: FormatLevel, bundle: Arc<Bundle>) {
        (self.spec, self.interface) = (spec.clone(), interface);
        self.net.set_interface(interface);
        self.fs.mount(bundle);
    }

    /// Applies a record. This is the only way in which outside input changes host state.
    pub fn apply(&mut self, record: Record<'_>) -> Result<(), InvalidArrival> {
        match record {
            Record::Network(arrival) => {
                let next = Key(self.net.streams.last_key().0 + 1);
                self.net.apply(arrival)?;
                if self.net.streams.last_key() >= next && self.turns.under_way().is_some() {
                    self.net.streams.expect_reply(next);
                }
            }
            Record::Turn(mark) => self.turns.apply(mark),
            Record::Elapsed { us } => {
                self.clock.advance(us.saturating_mul(1000));
                self.net.streams.handle_time(self.clock.now());
                self.net.streams.expire_resumables(self.clock.now());
            }
            Record::EmptyStack | Record::Note(_) => {}
            Record::KeyTag(tag) => self.net.set_key_tag(tag),
            Record::Waiting { after_us } => {
                self.wait.since =
                    Some(self.clock.now().saturating_add(after_us.saturating_mul(1000)));
            }
            Record::WallJump { ns } => {
                self.clock.jump_wall(ns);
                // A deadline on the wall clock now falls at another instant.
                self.wait.begin_attempt();
            }
            Record::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed } => {
                self.clock.advance(elapsed_ns);
                self.clock.rebase(uptime_ns, wall_ns);
                self.entropy.reseed(seed);
                self.wait.begin_attempt();
            }
            Record::Stdin { bytes, more } => {
                self.console.stdin.extend_from_slice(bytes);
                self.console.stdin_open = more;
            }
            Record::MemoryLimit { bytes } => self.memory_limit.set(bytes),
            Record::FileDetails => self.fs.keep_details()?,
            Record::OutgoingApart => self.net.streams.set_outgoing_apart(),
            Record::LeaveChildrensAnchor => self.net.streams.set_childrens_anchor(None),
            Record::KeepClosedRequests => self.net.keep_closed_requests(),
            Record::AccountForRequests => self.net.streams.account_for_requests(),
            Record::Awaited(socket) => self.net.handle_wait(socket),
            Record::FileLimits(limits) => self.fs.set_limits(limits)?,
            Record::Copy { id, changes, gathering } => {
                let changes = decode_changes(changes)?;
                let placed = self.fs.copy_in(id, &changes, gathering, self.clock.wall())?;
                for (path, change) in placed.into_iter().filter(|_| gathering == Gathering::Unnamed)
                {
                    self.turns.has_copy_since_rest = true;
                    if change.ends_file() {
                        self.placed.add(id, path, self.turns.next_number());
                    }
                }
            }
            Record::DropPartialFile(version) => self.fs.drop_partial_file(version),
            Record::AlarmOfCall(alarm) => self.net.streams.name_alarm_call(alarm),
            Record::Log(line) => self.log(line),
            Record::Egress(rules) => self.grant::<stored::EgressRule>(rules)?,
            Record::EgressWithoutResume(rules) => self.grant::<stored::RuleWithoutResume>(rules)?,
            Record::LastAttempts(rules) => self.end_attempts(rules)?,
            Record::OwnAnswer { socket, bytes } => self.net.answer_own_request(socket, bytes)?,
            Record::SetAlarm { id, due_ms, path, cron } => {
                self.alarms
                    .set(id, Alarm { due_ms, path: path.into(), cron: cron.map(Into::into) });
            }
            Record::RemoveAlarm { id } => self.alarms.remove(id),
            Record::Fired(bytes) => self.handle_firings(&decode_firings(bytes)?),
            Record::Watched(bytes) => self.watched = decode_watched(bytes)?,
            Record::Predecessor(bytes) => self.succeed(bytes)?,
            Record::Files { piece, more } => self.fs.import(piece, more)?,
        }
        self.net.let_queued_through(self.clock.now());
        self.log_notes();
        Ok(())
    }

    /// Nobody reads the answer to a closed request, so its failure goes into the guest's own log.
    fn log_notes(&mut self) {
        for note in self.net.streams.take_notes() {
            self.log(&note);
        }
    }

    fn log(&mut self, note: &str) {
        let line = format!("driftwood: {note}\n");
        self.console.write(Channel::Stderr, line.as_bytes(), self.console_time());
    }

    pub fn pass_logs_to_tap(&mut self) {
        if self.net.streams.is_tapped() {
            self.console.take_tapped().iter().for_each(|(_, it)| self.net.streams.tap_logs(it));
        }
    }

    /// Only for a program that is ending, since it makes no record.
    pub fn log_unsettled_requests(&mut self) {
        self.net.streams.note_unsettled_requests();
        self.log_notes();
    }

    /// Adapters add each finished call's arguments and result.
    pub fn add_to_digest(&mut self, word: u64) {
        self.digest = (self.digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }

    pub fn digest(&self) -> u32 {
        ((self.digest >> 32) ^ self.digest & 0xffff_ffff).try_into().expect("half of 64 bits")
    }

    pub fn finish_call(&mut self) {
        self.wait.since = None;
        self.memory_limit.finish_call();
        if self.fs.take_workspace_change() {
            self.net.streams.outdate_answer();
        }
        if self.fs.take_tmp_change() {
            self.net.streams.note_change_to_tmp();
        }
        self.net.handle_call(self.clock.now());
        self.log_notes();
    }

    pub fn args(&self) -> Vec<String> {
        [&self.spec.app].into_iter().chain(&self.spec.args).cloned().collect()
    }

    pub fn env(&self) -> impl Iterator<Item = (&String, &String)> {
        self.spec.env.iter()
    }

    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// Peers receive all that was written. After a non-zero exit code their streams end as aborted,
    /// so that they do not take the output for complete.
    pub fn exit(&mut self, code: i32) {
        self.add_to_digest(code.cast_unsigned().into());
        self.exit_code = Some(code);
        self.net.close_all(if code == 0 {
            Ending::Clean
        } else {
            Ending::Broken(Failure::Aborted)
        });
    }

    pub fn exit_code(&self) -> Option<i32> {
        self.exit_code
    }

    pub fn print(&mut self, channel: Channel, bytes: &[u8]) -> usize {
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES)];
        self.add_to_digest(xxh3_64(bytes));
        self.console.write(channel, bytes, self.console_time());
        bytes.len()
    }

    /// Level 1 kept none, and a replay of its journal must come to the state that its checkpoint has.
    fn console_time(&self) -> Option<u64> {
        (!self.net.is_at_level_1()).then(|| self.clock.wall())
    }

    pub fn read_stdin(&mut self, out: &mut [u8]) -> Result<usize, Error> {
        self.require(Interest::Stdin)?;
        let count = self.console.stdin.len().min(out.len());
        self.console.stdin.copy_to_slice(&mut out[..count]);
        Ok(count)
    }

    /// Connects to `host:port` without waiting: a failure shows on a later read or write.
    pub fn connect(&mut self, address: &str) -> Result<SocketId, Error> {
        let rule = self.rule_at(address)?.ok_or_else(|| self.refuse(address))?;
        self.net.connect(&rule, self.clock.now())
    }

    /// Whether the anchor adds TLS to a connection to `host:port`. The answer holds for one that is
    /// open already, because a connection breaks if its rule's scheme changes.
    pub fn encrypts(&self, address: &str) -> Result<bool, Error> {
        Ok(self.rule_at(address)?.ok_or(Error::NotGranted)?.to.scheme.is_encrypted())
    }

    fn rule_at(&self, address: &str) -> Result<Option<EgressRule>, Error> {
        let (host, port) = address.rsplit_once(':').ok_or(Error::Invalid)?;
        let port = port.parse().map_err(|_| Error::Invalid)?;
        Ok(self.grants.rule_for_socket(host.trim_matches(['[', ']']), port))
    }

    /// Says in the guest's own log, which is bounded, that no rule lets it reach `place`.
    pub fn refuse(&mut self, place: &str) -> Error {
        // Not `escape_debug`, whose output depends on the compiler's version of Unicode.
        let place = place.escape_default().to_string();
        let line = format!("driftwood: no egress rule allows {place:.300}\n");
        self.console.write(Channel::Stderr, line.as_bytes(), self.console_time());
        Error::NotGranted
    }

    /// The next user. They queue from the program's start, whether or not it listens yet.
    pub fn accept(&mut self) -> Result<SocketId, Error> {
        self.require(Interest::Accept)?;
        self.net.accept()
    }

    /// Returns zero only at a clean end, or for an empty `out`.
    pub fn receive(&mut self, socket: SocketId, out: &mut [u8]) -> Result<usize, Error> {
        let count = self.peek(socket, out)?;
        self.net.consume(socket, count);
        Ok(count)
    }

    pub fn peek(&mut self, socket: SocketId, out: &mut [u8]) -> Result<usize, Error> {
        self.require(Interest::Read(socket))?;
        let unread = self.net.readable(socket)?;
        let count = unread.len().min(out.len());
        out[..count].copy_from_slice(&unread[..count]);
        Ok(count)
    }

    pub fn send(&mut self, socket: SocketId, bytes: &[u8]) -> Result<usize, Error> {
        self.require(Interest::Write(socket))?;
        let count = bytes.len().min(self.net.room(socket)?);
        self.send_whole(socket, &bytes[..count]).map(|()| count)
    }

    /// Sends all of `bytes`, past the socket's room if need be. The caller bounds by how much.
    pub fn send_whole(&mut self, socket: SocketId, bytes: &[u8]) -> Result<(), Error> {
        self.net.handle_call(self.clock.now());
        self.net.write(socket, bytes, &self.grants)?;
        self.add_to_digest(xxh3_64(bytes));
        Ok(())
    }

    fn require(&mut self, interest: Interest) -> Result<(), Error> {
        if self.poll(interest) { Ok(()) } else { Err(Error::WouldBlock) }
    }
}

convert!(struct Host as stored::Host {
    clock, entropy, console, fs, net, grants, alarms, wait, memory_limit, exit_code, digest,
} without { spec, interface, turns, firings, watched, placed });
convert!(struct Placed as stored::Placed { count, last, before_turn });

impl Host {
    pub fn store_appendix(&self) -> stored::Appendix {
        let (replies, pings) = (self.net.streams.store_replies(), self.net.streams.store_pings());
        stored::Appendix {
            turns: self.turns.store(),
            replies,
            pings,
            firings: self.firings.store(),
        }
    }

    pub fn store_addendum(&self) -> stored::Addendum {
        stored::Addendum {
            watched: self.watched.store(),
            earlier_effects: self.turns.earlier_effects,
            alarm_calls: self.net.streams.store_alarm_calls(),
            partial_files: self.fs.store_partial_files(),
            has_copy_since_rest: self.turns.has_copy_since_rest,
            placed: self.placed.store(),
        }
    }

    /// Of a predecessor's, new code needs only what belongs to its files.
    pub fn inherit_from_addendum(&mut self, addendum: stored::Addendum) -> Result<(), Malformed> {
        self.placed = Convert::load(addendum.placed)?;
        self.fs.load_partial_files(addendum.partial_files)
    }

    /// Call it after [`Self::load_appendix`].
    pub fn load_addendum(&mut self, addendum: stored::Addendum) -> Result<(), Malformed> {
        let stored::Addendum {
            watched,
            earlier_effects,
            alarm_calls,
            partial_files,
            has_copy_since_rest,
            placed,
        } = addendum;
        self.placed = Convert::load(placed)?;
        self.net.streams.load_alarm_calls(alarm_calls)?;
        self.fs.load_partial_files(partial_files)?;
        self.turns.has_copy_since_rest = has_copy_since_rest;
        (self.watched, self.turns.earlier_effects) = (Convert::load(watched)?, earlier_effects);
        Ok(())
    }

    pub fn load_appendix(&mut self, appendix: stored::Appendix) -> Result<(), Malformed> {
        let stored::Appendix { turns, replies, pings, firings } = appendix;
        self.firings = Convert::load(firings)?;
        self.turns = Convert::load(turns)?;
        self.net.streams.load_replies(replies)?;
        self.net.streams.load_pings(pings)
    }
}
