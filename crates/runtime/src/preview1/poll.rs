//! `poll_oneoff`.

use super::descriptors::Object;
use super::errno::{Errno, Stop};
use super::memory::{field, words};
use super::process::{MONOTONIC, REALTIME};
use super::{Call, Done};
use crate::host::{Error, Interest, Timer};

/// Both directions of every descriptor, and as many timers.
const MAX_SUBSCRIPTIONS: u32 = 4096;

const CLOCK: u8 = 0;
const READ: u8 = 1;
const WRITE: u8 = 2;

type Subscription = [u8; 48];

/// `None` while the subscription has not fired; then how many bytes can be read.
type Readiness = Result<Option<usize>, Errno>;

impl Call<'_> {
    pub fn poll_oneoff(
        &mut self,
        subscriptions: u32,
        events: u32,
        count: u32,
        fired_out: u32,
    ) -> Done {
        if count == 0 || count > MAX_SUBSCRIPTIONS {
            return Err(Errno::Invalid.into());
        }
        let mut fired = 0;
        // Input comes first, so that a guest late for both sees the answer before its timeout.
        for timers in [false, true] {
            for index in 0..count {
                let subscription: Subscription = self.memory.element(subscriptions, index)?;
                let kind = subscription[8];
                let readiness = match kind {
                    CLOCK if timers => self.poll_clock(&subscription),
                    READ | WRITE if !timers => self.poll_descriptor(&subscription),
                    CLOCK | READ | WRITE => continue,
                    _ => return Err(Errno::Invalid.into()),
                };
                let (errno, bytes) = match readiness {
                    Ok(None) => continue,
                    Ok(Some(bytes)) => (0, bytes as u64),
                    Err(errno) => (errno as u64, 0),
                };
                let userdata = u64::from_le_bytes(field(&subscription, 0));
                let event = words::<32>(&[userdata, errno | u64::from(kind) << 16, bytes, 0]);
                self.memory.set_element(events, fired, event)?;
                fired += 1;
            }
        }
        if fired == 0 {
            return Err(Stop::Block);
        }
        Ok(self.memory.write_size(fired_out, fired as usize)?)
    }

    fn poll_clock(&mut self, subscription: &Subscription) -> Readiness {
        let clock = u32::from_le_bytes(field(subscription, 16));
        let ns = u64::from_le_bytes(field(subscription, 24));
        let absolute = subscription[40] & 1 != 0;
        let timer = match clock {
            _ if clock != REALTIME && !MONOTONIC.contains(&clock) => return Err(Errno::Invalid),
            _ if !absolute => Timer::After(ns),
            REALTIME => Timer::At(self.host.clock.instant_of_wall(ns)),
            _ => Timer::At(ns),
        };
        Ok(self.host.poll_timer(timer).then_some(0))
    }

    /// A broken connection is reported as ready and nothing more. Go takes an error here to mean
    /// that the descriptor cannot be polled, and would hide the one that the next read returns.
    fn poll_descriptor(&mut self, subscription: &Subscription) -> Readiness {
        let object = self.fds.get(u32::from_le_bytes(field(subscription, 16)))?.object;
        let (interest, bytes) = match (object, subscription[8]) {
            (Object::Socket(socket), READ) => {
                (Interest::Read(socket), self.host.net.unread(socket))
            }
            // Only a socket from `dial` can be in this state, so no older module replays differently.
            (Object::Socket(socket), _)
                if self.host.net.dial_outcome(socket) == Err(Error::WouldBlock) =>
            {
                (Interest::Dial(socket), 1)
            }
            (Object::Socket(socket), _) => (Interest::Write(socket), 1),
            (Object::Listener, READ) => (Interest::Accept, 1),
            (Object::Listener, _) => return Ok(None),
            (Object::Stdin, READ) => (Interest::Stdin, self.host.console.unread_stdin()),
            _ => return Ok(Some(1)),
        };
        Ok(self.host.poll(interest).then_some(bytes))
    }
}
