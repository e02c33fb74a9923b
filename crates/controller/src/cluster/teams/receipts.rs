//! What the audit log knows of each change, so that no leader makes it twice.
//!
//! A receipt is stored at the end of its entry's `call`, as ` #TARGET-CALL-PROGRAM-MADE` in hex. Every format level
//! that has the log keeps that text, so receipts protect a cluster before its level is raised.

use std::collections::BTreeMap;

use crate::view::AuditEntry;

/// No call has this in it, since a space ends a path.
const SEPARATOR: &str = " #";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// A digest of what the command changes. Commands that could undo each other have the same.
    pub target: u64,
    /// A digest of the caller's id for the command, or 0.
    pub call: u64,
    /// The id of the program that had the name which the command gave, or 0.
    pub program: u64,
    /// The number by which a repeat knows what the command made or removed, if it needs one.
    pub made: u64,
}

impl Receipt {
    pub fn attach(self, entry: &mut AuditEntry) {
        let Self { target, call, program, made } = self;
        entry.call += &format!("{SEPARATOR}{target:x}-{call:x}-{program:x}-{made:x}");
    }

    /// The entry as operators see it.
    pub fn detach(mut entry: AuditEntry) -> AuditEntry {
        entry.call.truncate(entry.call.rfind(SEPARATOR).unwrap_or(entry.call.len()));
        entry
    }

    pub fn of(entry: &AuditEntry) -> Option<Self> {
        let mut parts = entry.call.rsplit_once(SEPARATOR)?.1.split('-');
        let mut next = || u64::from_str_radix(parts.next()?, 16).ok();
        Some(Self { target: next()?, call: next()?, program: next()?, made: next()? })
    }
}

/// A command that an earlier try has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Begun {
    pub program: u64,
    pub made: u64,
    /// Whether another command has changed its target since.
    pub is_superseded: bool,
}

/// An index of the receipts in the audit log, which bounds it.
#[derive(Default)]
pub struct Receipts {
    /// By target and serial. A try that was refused has none.
    by_target: BTreeMap<(u64, u64), Option<Receipt>>,
    /// Up to this serial, any target may have been changed.
    unknown_until: u64,
}

impl Receipts {
    pub fn insert(&mut self, entry: &AuditEntry) {
        let Some(receipt) = Receipt::of(entry) else { return self.forget_until(entry.serial) };
        let key = (receipt.target, entry.serial);
        self.by_target.insert(key, entry.refusal.is_none().then_some(receipt));
    }

    pub fn remove(&mut self, entry: &AuditEntry) {
        if let Some(receipt) = Receipt::of(entry) {
            self.by_target.remove(&(receipt.target, entry.serial));
        }
    }

    pub fn forget_until(&mut self, serial: u64) {
        self.unknown_until = self.unknown_until.max(serial);
    }

    /// No try at this target has been taken after this serial.
    pub fn last_try(&self, target: u64) -> u64 {
        self.of(target).next_back().map_or(0, |(serial, _)| serial).max(self.unknown_until)
    }

    pub fn begun(&self, target: u64, call: u64) -> Option<Begun> {
        let mut since = self.of(target).filter_map(|(_, it)| it).skip_while(|it| it.call != call);
        let Receipt { program, made, .. } = since.next()?;
        let first = Begun { program, made, is_superseded: false };
        Some(since.fold(first, |begun, later| match later.call == call {
            true => Begun { made: later.made.max(begun.made), ..begun },
            false => Begun { is_superseded: true, ..begun },
        }))
    }

    fn of(&self, target: u64) -> impl DoubleEndedIterator<Item = (u64, Option<Receipt>)> {
        self.by_target.range((target, 0)..=(target, u64::MAX)).map(|(key, it)| (key.1, *it))
    }
}
