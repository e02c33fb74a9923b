//! HTTP headers and trailers.

use driftwood_component::Value;
use driftwood_http::Headers;
use http::{HeaderName, HeaderValue};

use crate::format::{convert, stored};
use crate::preview2::handles::Handle;
use crate::preview2::{Call, Outcome, Stop, functions};

/// No head that is larger could be sent.
const MAX_BYTES: usize = 64 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Default)]
pub(in crate::preview2) struct Fields {
    entries: Vec<(String, Vec<u8>)>,
    frozen: bool,
}

functions! { call;
    "types#[constructor]fields"() => call.handles.insert(Fields::default())?;
    "types#[static]fields.from-list"(entries: Vec<(&str, &[u8])>) => {
        let mut fields = Fields::default();
        entries.into_iter().try_for_each(|(name, value)| fields.append(name, value))?;
        call.handles.insert(fields)?
    };
    "types#[method]fields.clone"(this) => {
        call.handles.insert(Fields { frozen: false, ..call.fields(this)?.clone() })?
    };
    "types#[method]fields.entries"(this) => Value::list(call.fields(this)?.entries.clone());
    "types#[method]fields.get"(this, name) => {
        Value::list(call.fields(this)?.get(name).map(<[u8]>::to_vec))
    };
    "types#[method]fields.has"(this, name) => call.fields(this)?.get(name).next().is_some();
    "types#[method]fields.append"(this, name, value) => {
        call.change(this, |fields| fields.append(name, value))?
    };
    "types#[method]fields.delete"(this, name) => call.change(this, |fields| fields.set(name, &[]))?;
    "types#[method]fields.set"(this, name, values: Vec<&[u8]>) => {
        call.change(this, |fields| fields.set(name, &values))?
    };
}

impl Call<'_> {
    fn fields(&self, fields: Handle) -> Outcome<&Fields> {
        self.handles.get(fields)
    }

    fn change(&mut self, fields: Handle, change: impl FnOnce(&mut Fields) -> Outcome) -> Outcome {
        self.handles.edit(fields, |fields: &mut Fields| {
            if fields.frozen { Err(Stop::code("immutable")) } else { change(fields) }
        })
    }
}

impl Fields {
    pub fn received(headers: &Headers) -> Self {
        let entry = |(name, value): (&str, &[u8])| (name.to_ascii_lowercase(), value.to_vec());
        Self { entries: headers.iter().map(entry).collect(), frozen: true }
    }

    pub fn frozen(self) -> Self {
        Self { frozen: true, ..self }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.entries.iter().map(|(name, value)| (name.as_str(), value.as_slice()))
    }

    pub fn get(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.iter().filter(move |entry| entry.0.eq_ignore_ascii_case(name)).map(|entry| entry.1)
    }

    pub fn content_length(&self) -> Option<u64> {
        str::from_utf8(self.get("content-length").next()?).ok()?.trim().parse().ok()
    }

    pub fn heap_bytes(&self) -> usize {
        self.iter().map(|(name, value)| name.len() + value.len() + ENTRY_OVERHEAD_BYTES).sum()
    }

    pub(super) fn append(&mut self, name: &str, value: &[u8]) -> Outcome {
        if self.heap_bytes() + name.len() + value.len() > MAX_BYTES {
            return Err(Stop::code("forbidden"));
        }
        if HeaderName::try_from(name).is_err() || HeaderValue::try_from(value).is_err() {
            return Err(Stop::code("invalid-syntax"));
        }
        self.entries.push((name.to_owned(), value.to_vec()));
        Ok(())
    }

    fn set(&mut self, name: &str, values: &[&[u8]]) -> Outcome {
        let mut changed = self.clone();
        changed.entries.retain(|entry| !entry.0.eq_ignore_ascii_case(name));
        values.iter().try_for_each(|value| changed.append(name, value))?;
        *self = changed;
        Ok(())
    }
}

convert!(struct Fields as stored::Fields { entries, frozen });
