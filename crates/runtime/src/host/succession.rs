//! How the host changes when its program gets new egress rules or new code, becomes a fork, or is rewound.

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::rewind::Carried;
use driftwood_protocol::{Boot, EgressRule, Offset, Spec, Target};
use serde::de::DeserializeOwned;

use super::{Grants, Host, InvalidArrival};
use crate::format::{self, Convert, Malformed, stored};

fn rules_of(spec: &Spec) -> Vec<EgressRule> {
    [&spec.egress[..], &[EgressRule::new(Target::own_host())]].concat()
}

impl Host {
    /// Whether going live with `spec` would break a connection or an effect, or put it under other terms.
    pub fn has_outdated_streams(&self, spec: &Spec) -> bool {
        let mut next = Grants::default();
        next.set(rules_of(spec));
        let is_outdated = |rule| next.in_place_of(rule).as_ref() != Some(rule);
        next.rules != self.grants.rules && self.net.streams.rules().any(is_outdated)
    }

    /// The record that gives the guest its spec's egress rules and its own host, unless it has them.
    pub fn new_egress(&self) -> Option<Vec<u8>> {
        let rules = rules_of(&self.spec);
        let encode = || format::encode::<Vec<stored::EgressRule>>(&rules.store());
        (self.grants.rules != rules).then(encode)
    }

    pub(super) fn grant<Stored: DeserializeOwned>(
        &mut self,
        rules: &[u8],
    ) -> Result<(), InvalidArrival>
    where
        EgressRule: Convert<Stored>,
    {
        let rules: Vec<Stored> = format::decode_whole(rules)?;
        self.grants.set(Convert::load(rules)?);
        self.net.regrant(&self.grants);
        Ok(())
    }

    pub(super) fn end_attempts(&mut self, rules: &[u8]) -> Result<(), InvalidArrival> {
        let (rules, mut next) =
            (format::decode_whole::<Vec<stored::EgressRule>>(rules)?, Grants::default());
        next.set(Convert::load(rules)?);
        self.net.end_attempts(&next);
        Ok(())
    }

    /// What new code must know of this, apart from its streams.
    pub fn as_predecessor(&self) -> Vec<u8> {
        let Excerpt { from: Offset(console_start), bytes, times, .. } =
            self.console.since(Offset(0));
        let serials = self.net.streams.stored_serials();
        let times: Vec<(u64, u64)> = times.store();
        format::encode(&(
            stored::Predecessor { serials, console_start, console: bytes.into() },
            times,
        ))
    }

    /// Comes after the streams have been inherited, as those may follow rules that are gone.
    pub(super) fn succeed(&mut self, predecessor: &[u8]) -> Result<(), InvalidArrival> {
        let (stored::Predecessor { serials, console_start, console }, rest) =
            postcard::take_from_bytes(predecessor).map_err(|_| InvalidArrival)?;
        let (times, rest): (Vec<(u64, u64)>, _) = match rest {
            [] => (Vec::new(), rest),
            _ => postcard::take_from_bytes(rest).map_err(|_| InvalidArrival)?,
        };
        let anchor = (!rest.is_empty()).then(|| format::decode_whole(rest)).transpose()?;
        let (bytes, times) = (console.into(), Convert::load(times)?);
        self.net.streams.set_serials(Convert::load(serials)?);
        self.net.streams.inherit_closed_calls(anchor.map(Boot));
        self.console.follow(Excerpt { bytes, times, ..Excerpt::empty(Offset(console_start)) });
        self.net.regrant(&self.grants);
        Ok(())
    }

    /// Becomes the host of `child`, which has none of this program's connections, effects or alarms.
    pub fn fork(&mut self, child: &Spec, is_paused: bool) {
        self.spec = child.clone();
        (self.alarms, self.firings, self.watched) = Default::default();
        self.turns.earlier_effects = self.all_effects();
        self.net.fork(&child.uid, is_paused);
        self.net.let_queued_through(self.clock.now());
        self.turns.inherit();
    }

    /// The same for the program itself, which keeps its alarms unless this moment is from before it was forked.
    /// No replay depends on when those are due, since only records tell the guest.
    pub fn rewind(
        &mut self,
        spec: &Spec,
        is_paused: bool,
        carried: &Carried,
        next_time: impl Fn(&str, u64) -> Option<u64>,
    ) {
        let own = (std::mem::take(&mut self.alarms), std::mem::take(&mut self.watched));
        let own = (self.spec.id == spec.id).then_some(own);
        let fired = carried.firings.since(&self.firings);
        self.fork(spec, is_paused);
        (self.alarms, self.watched) = own.unwrap_or_default();
        self.firings = carried.firings.clone();
        self.watched.handle_firings(&self.alarms.skip_fired(&fired, &carried.unfired, next_time));
        self.net.streams.take_up(carried, self.clock.now());
        self.turns.handle_rewind(carried);
    }

    /// How many effects the program has made, under this uid and before.
    pub fn all_effects(&self) -> u64 {
        self.turns.earlier_effects.saturating_add(self.net.issued_effects())
    }
}

impl From<Malformed> for InvalidArrival {
    fn from(_: Malformed) -> Self {
        Self
    }
}
