//! `/alarms`: setting, listing and deleting them.

use chrono::{DateTime, SecondsFormat};
use driftwood_http::{Notice, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::cron::{as_given, next_time, to_stored};
use super::{Answer, Recorder, bad_request};
use crate::host::Alarm;
use crate::record::Record;

const ID_BYTES_MAX: usize = 200;
const PATH_BYTES_MAX: usize = 2048;
/// They are in every checkpoint.
pub(crate) const ALARMS_BYTES_MAX: usize = 8 << 20;
/// A page is one record.
const PAGE_BYTES: usize = 128 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Setting {
    at: Option<String>,
    cron: Option<String>,
    path: String,
}

impl Recorder {
    pub(super) fn put_alarm(&mut self, id: &str, body: &[u8]) -> Result<Answer, Notice> {
        let is_visible =
            |text: &str, max| text.len() <= max && text.bytes().all(|it| it.is_ascii_graphic());
        if id.is_empty() || !is_visible(id, ID_BYTES_MAX) {
            return Err(bad_request("an alarm's id has 1 to 200 characters, percent-encoded"));
        }
        let Setting { at, cron, path } = serde_json::from_slice(body).map_err(|why| {
            let example = r#"{"at": "2030-01-01T09:00:00Z", "path": "/wake"}"#;
            bad_request(format!("the body is not like {example}: {:.300}", why.to_string()))
        })?;
        if !path.starts_with('/') || !is_visible(&path, PATH_BYTES_MAX) {
            let rule = "`path` begins with `/`, and has up to 2048 characters, percent-encoded";
            return Err(bad_request(rule));
        }
        let alarms = &self.state.host.alarms;
        let earlier = alarms.get(id);
        let (due_ms, cron) = match (&at, &cron, earlier) {
            (Some(at), None, _) => (parse_time(at)?, None),
            // Code that sets its schedule at every start must not skip a time that fell in its upgrade.
            (None, Some(_), Some(earlier)) if earlier.cron.as_deref().map(as_given) == cron => {
                (earlier.due_ms, earlier.cron.clone())
            }
            (None, Some(given), _) => {
                let cron = to_stored(given).map_err(bad_request)?;
                (next_time(&cron, self.wall_ms()).map_err(bad_request)?, Some(cron))
            }
            _ => return Err(bad_request("an alarm has either `at` or `cron`")),
        };
        let alarm = Alarm { due_ms, path, cron };
        let others_bytes = alarms.bytes() - earlier.map_or(0, |it| it.bytes(id));
        if others_bytes + alarm.bytes(id) > ALARMS_BYTES_MAX {
            let why = "a program's alarms may take 8 MiB together: delete some first";
            return Err(Notice::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        self.set_alarm(id, &alarm);
        Ok(Answer::json(describe(id, &alarm)))
    }

    pub(super) fn show_alarm(&self, id: &str) -> Result<Answer, Notice> {
        let missing =
            || Notice::new(StatusCode::NOT_FOUND, format!("no alarm is called {id:.200}"));
        Ok(Answer::json(describe(id, self.state.host.alarms.get(id).ok_or_else(missing)?)))
    }

    pub(super) fn delete_alarm(&mut self, id: &str) -> Answer {
        if self.state.host.alarms.get(id).is_some() {
            self.admit_own(Record::RemoveAlarm { id });
        }
        Answer::empty()
    }

    pub(super) fn list_alarms(&self, query: &str) -> Result<Answer, Notice> {
        let mut after = String::new();
        for (name, value) in url::form_urlencoded::parse(query.as_bytes()) {
            if name != "after" {
                return Err(bad_request(format!(
                    "`after` is the only parameter, not `{name:.50}`"
                )));
            }
            after = value.into_owned();
        }
        let (mut page, mut bytes, mut last) = (Vec::new(), 0, "");
        let mut rest = self.state.host.alarms.after(&after).peekable();
        while let Some((id, alarm)) = rest.next_if(|_| bytes < PAGE_BYTES) {
            (bytes, last) = (bytes + alarm.bytes(id), id);
            page.push(describe(id, alarm));
        }
        let mut answer = Answer::json(page.into());
        if rest.peek().is_some() {
            let last = String::from_iter(url::form_urlencoded::byte_serialize(last.as_bytes()));
            answer.headers.add("Link", format!("</alarms?after={last}>; rel=\"next\""));
        }
        Ok(answer)
    }
}

fn describe(id: &str, Alarm { due_ms, path, cron }: &Alarm) -> Value {
    let at = DateTime::from_timestamp_millis(due_ms.cast_signed());
    let at = at.map(|at| at.to_rfc3339_opts(SecondsFormat::AutoSi, true));
    let mut description = json!({"id": id, "at": at, "path": path});
    cron.iter().for_each(|cron| description["cron"] = json!(as_given(cron)));
    description
}

/// Rounds up, as an alarm is never early.
fn parse_time(text: &str) -> Result<u64, Notice> {
    let at = DateTime::parse_from_rfc3339(text).map_err(|why| {
        bad_request(format!(
            "`at` needs a date, a time and a zone, as in 2030-01-01T09:00:00Z: {why}"
        ))
    })?;
    let has_rest = !at.timestamp_subsec_nanos().is_multiple_of(1_000_000);
    Ok(u64::try_from(at.timestamp_millis() + i64::from(has_rest)).unwrap_or(0))
}
