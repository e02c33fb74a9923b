//! Where the guest may connect to, as the journal last gave it.
//!
//! An upgrade can change the rules in a program's spec, so a replay must not take them from there.

use driftwood_protocol::EgressRule;

use crate::format::{convert, stored};

/// A name is remembered until at least this many others have been looked up.
const LOOKUPS_KEPT: usize = 512;
const LOOPBACK: [&str; 2] = ["localhost", "127.0.0.1"];

#[derive(Default)]
pub(crate) struct Grants {
    pub rules: Vec<EgressRule>,
    /// Every host that a rule has ever named. The guest may remember the address that stands for one,
    /// so none ever moves in this list.
    pub hosts: Vec<String>,
    /// The latest names that were looked up under wildcards, and how many came before them.
    looked_up: Vec<String>,
    forgotten: u64,
}

impl Grants {
    /// The rule that lets the guest reach `host:port`, if any does. Where one rule carries effects and
    /// another raw bytes, this is the first, and the other is [for WebSockets](Self::raw_twin).
    pub fn rule_for(&self, host: &str, port: u16) -> Option<EgressRule> {
        let rules = EgressRule::select(&self.rules, host, port);
        rules.max_by_key(|rule| rule.to.scheme.carries_effects())
    }

    /// The same for a socket. A guest that has looked `localhost` up can no longer tell it from its
    /// address, so a rule that names either stands for both.
    pub fn rule_for_socket(&self, host: &str, port: u16) -> Option<EgressRule> {
        let aliases: &[_] = if LOOPBACK.contains(&host) { &LOOPBACK } else { &[] };
        let rules = [&host].into_iter().chain(aliases).filter_map(|it| self.rule_for(it, port));
        rules.min_by_key(|rule| rule.public_only)
    }

    /// The rule for raw bytes to the same host and port as `rule`, if there is one.
    pub fn raw_twin(&self, rule: &EgressRule) -> Option<EgressRule> {
        let is_raw = |it: &EgressRule| !it.to.scheme.carries_effects();
        // This is asked at every write of a request, and most programs have no such rule at all.
        self.rules.iter().any(is_raw).then(|| self.rules_like(rule).find(is_raw))?
    }

    /// The rule for what was opened under `old`, unless that is no longer allowed.
    pub fn in_place_of(&self, old: &EgressRule) -> Option<EgressRule> {
        // It may have been connected to a private address.
        self.rules_like(old).find(|new| new.to == old.to && (old.public_only || !new.public_only))
    }

    /// Numbers a name that only a wildcard grants. No number is ever given to another name, so one
    /// that has been forgotten leads nowhere.
    pub fn remember(&mut self, name: &str) -> Option<u32> {
        let name = name.to_ascii_lowercase();
        self.rules.iter().find(|rule| rule.to.stands_for(&name))?;
        // One that is about to be forgotten is numbered anew.
        let known = self.looked_up.iter().rposition(|known| *known == name);
        let known =
            known.filter(|index| *index >= LOOKUPS_KEPT || self.looked_up.len() <= LOOKUPS_KEPT);
        let index = known.unwrap_or_else(|| {
            if self.looked_up.len() >= 2 * LOOKUPS_KEPT {
                self.looked_up.drain(..LOOKUPS_KEPT);
                self.forgotten = self.forgotten.saturating_add(LOOKUPS_KEPT as u64);
            }
            self.looked_up.push(name);
            self.looked_up.len() - 1
        });
        self.forgotten.saturating_add(index as u64).try_into().ok()
    }

    pub fn recall(&self, number: u32) -> Option<&str> {
        let index = u64::from(number).checked_sub(self.forgotten)?;
        self.looked_up.get(usize::try_from(index).ok()?).map(String::as_str)
    }

    fn rules_like(&self, rule: &EgressRule) -> impl Iterator<Item = EgressRule> {
        EgressRule::select(&self.rules, &rule.to.host, rule.to.port)
    }

    pub(super) fn set(&mut self, rules: Vec<EgressRule>) {
        for rule in &rules {
            if !rule.to.is_wildcard() && !self.hosts.contains(&rule.to.host) {
                self.hosts.push(rule.to.host.clone());
            }
        }
        self.rules = rules;
    }
}

convert!(struct Grants as stored::Grants { rules, hosts, looked_up, forgotten });
