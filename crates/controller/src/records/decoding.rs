//! Makes a record of what the metadata store holds under a key, whichever level wrote it.

use std::sync::Arc;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::Access;
use driftwood_protocol::{Boot, EgressRule, FormatLevel, KeyRing, ProgramId, Retry, Spec};

use super::{
    App, BootRecord, FailoverRecord, FormerSpecs, Key, NameDigest, Page, ProgramRecord, Receipt,
    Reservation, Revisions, Secrets, Settings, decode, decrypt, split_level,
};
use crate::Vault;
use crate::view::{AuditEntry, Token};

/// What the store holds for one [`Key`].
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    pub value: Option<&'a [u8]>,
    /// Only a program has one.
    pub spec: Option<&'a [u8]>,
}

/// A program's spec, its record and its former specs.
pub type StoredProgram = (Spec, ProgramRecord, Vec<Arc<Spec>>);

/// A record, or that there is none.
#[allow(clippy::large_enum_variant, reason = "each is taken in as soon as it has been decoded")]
pub enum Record {
    DataKeys(Option<KeyRing>),
    Calls(u32, Option<Vec<AuditEntry>>),
    Receipt(u32, Option<Receipt>),
    Tokens(Option<Vec<Token>>),
    Secrets(Option<Secrets>),
    NextId(Option<ProgramId>),
    Settings(Option<Settings>),
    Boot(Boot, Option<BootRecord>),
    App(String, Option<Revisions>),
    Reservation(NameDigest, Option<Reservation>),
    Access(ProgramId, Option<Access>),
    Failover(u64, Option<FailoverRecord>),
    Points(ProgramId, u64, Option<Page>),
    /// Its archive lacks its pages.
    Program(ProgramId, Option<Box<StoredProgram>>),
    Damage(Subject, Option<Vec<Object>>),
}

impl Stored<'_> {
    pub const NOTHING: Self = Self { value: None, spec: None };

    pub fn decode(self, key: Key, vault: &Vault) -> Result<Record, String> {
        let Self { value, spec } = self;
        Ok(match key {
            Key::DataKeys => Record::DataKeys(value.map(|it| decrypt(it, vault)).transpose()?),
            Key::Calls(page) => {
                Record::Calls(page, value.map(|it| decrypt(it, vault)).transpose()?)
            }
            Key::Receipt(slot) => {
                Record::Receipt(slot, value.map(|it| decrypt(it, vault)).transpose()?)
            }
            Key::Tokens => Record::Tokens(value.map(|it| decrypt(it, vault)).transpose()?),
            Key::Secrets => Record::Secrets(value.map(|it| decrypt(it, vault)).transpose()?),
            Key::NextId => Record::NextId(value.map(decode).transpose()?),
            Key::Settings => Record::Settings(value.map(decode).transpose()?),
            Key::Boot(boot) => Record::Boot(boot, value.map(decode).transpose()?),
            Key::App(name) => Record::App(name, value.map(|it| app(it, vault)).transpose()?),
            Key::Reservation(name) => Record::Reservation(name, value.map(decode).transpose()?),
            Key::Access(id) => Record::Access(id, value.map(|it| decrypt(it, vault)).transpose()?),
            Key::Failover(number) => Record::Failover(number, value.map(decode).transpose()?),
            Key::Points(id, page) => {
                Record::Points(id, page, value.map(|it| Page::read(page, it)).transpose()?)
            }
            Key::Program(id) => Record::Program(
                id,
                value.map(|it| program(it, spec, vault).map(Box::new)).transpose()?,
            ),
            Key::Damage(subject) => Record::Damage(subject, value.map(decode).transpose()?),
        })
    }

    /// Whether it is encrypted with the key file that is being replaced.
    pub fn is_under_old_key(self, vault: &Vault) -> bool {
        self.oldest_part().is_some_and(|(_, body)| vault.decrypt_old(body).is_some())
    }

    /// Whether it is a program's, in the form that takes twice the memory of a metadata node.
    pub fn is_bulky(self) -> bool {
        self.spec.is_some() && self.oldest_part().is_some_and(|(level, _)| level == FormatLevel::V1)
    }

    fn oldest_part(&self) -> Option<(FormatLevel, &[u8])> {
        split_level(self.spec.unwrap_or(self.value?)).ok()
    }
}

/// Level 1 kept only the last deployment.
fn app(value: &[u8], vault: &Vault) -> Result<Revisions, String> {
    if split_level(value)?.0 > FormatLevel::V1 {
        return decrypt(value, vault);
    }
    let mut app: App = decrypt(value, vault)?;
    migrate_rules(&mut app.manifest.egress, value)?;
    Ok(Revisions::first(app, None))
}

fn program(value: &[u8], spec: Option<&[u8]>, vault: &Vault) -> Result<StoredProgram, String> {
    let stored = spec.ok_or("it has no spec")?;
    let mut spec: Spec = decrypt(stored, vault)?;
    migrate_rules(&mut spec.egress, stored)?;
    let mut record: ProgramRecord = decode(value)?;
    record.recover_parent(&spec.name, &spec.app);
    record.migrate_hold();
    let FormerSpecs { former } = match record.archive.may_await_copy() {
        true => decrypt(stored, vault)?,
        false => FormerSpecs::default(),
    };
    Ok((spec, record, former))
}

/// Level 1 stored `idempotent` for a rule that said nothing, too. `value` is what held the rules.
fn migrate_rules(rules: &mut [EgressRule], value: &[u8]) -> Result<(), String> {
    if split_level(value)?.0 == FormatLevel::V1 {
        let idempotent = rules.iter_mut().filter(|rule| rule.retry == Retry::Idempotent);
        idempotent.for_each(|rule| rule.retry = Retry::Default);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::records::at_level;
    use crate::records::{encode, encode_compactly, encrypt};

    #[test]
    fn a_rule_of_level_1_has_not_said_that_it_is_idempotent() {
        let rule = |retry| EgressRule { retry, ..EgressRule::new("http://a".parse().unwrap()) };
        let spec =
            Spec { egress: [Retry::Idempotent, Retry::Never].map(rule).into(), ..Spec::default() };
        let vault = Vault::new(b"one");
        for (level, said) in
            [(FormatLevel::V1, Retry::Default), (FormatLevel::V2, Retry::Idempotent)]
        {
            let (spec, record) = (
                at_level(level, encrypt(&spec, &vault, [7; 12])),
                at_level(level, encode(&ProgramRecord::default())),
            );
            let (read, ..) = program(&record, Some(&spec), &vault).unwrap();
            assert_eq!(read.egress, [said, Retry::Never].map(rule));
        }
    }

    proptest! {
        #[test]
        fn a_damaged_record_is_read_or_refused_and_a_shortened_one_is_refused(at: prop::sample::Index, byte: u8) {
            let record = ProgramRecord::default();
            for value in [at_level(FormatLevel::V1, encode(&record)), at_level(FormatLevel::V2, encode_compactly(&record))] {
                let (at, mut value) = (at.index(value.len()), value.to_vec());
                prop_assert!(decode::<ProgramRecord>(&value[..at]).is_err());
                value[at] = byte;
                _ = decode::<ProgramRecord>(&value);
            }
        }
    }
}
