//! Effects to `http://APP.app.driftwood`, by which a program starts and calls programs of its own.
//!
//! | Request | |
//! |---|---|
//! | `PUT /NAME` | Starts the child, unless it has been started. |
//! | `DELETE /NAME` | Stops it and removes it. |
//! | any method, `/NAME/PATH` | Reaches it as a request for `/PATH`. The URLs in its answer's head get `/NAME` back. |
//!
//! The controller orders them by their effects' keys, so a copy that is repeated or late changes nothing.
//! For a call, the child's host does: it is given the key.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use driftwood_http::{Headers, Malformed, Notice, Request, StatusCode};
use driftwood_protocol::control::{ChildAction, ChildAnswer, ChildRequest};
use driftwood_protocol::errand::Errand;
use driftwood_protocol::stream::Opening;
use driftwood_protocol::{ProgramId, egress};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;
use url::{Position, Url};

use super::offers::AtChild;
use crate::handover::Stage;
use crate::hub::Port;
use crate::questions::run_errand;
use crate::session::Session;
use crate::site::location;
use crate::switchboard::Refusal;
use crate::wire::Wire;
use crate::{ingress, relay};

/// The controller answers only once there is something to say, so it is asked again and again.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
const BODY_BYTES_MAX: usize = 64 << 10;
const KNOWN_MAX: usize = 65_536;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct FullName {
    parent: ProgramId,
    /// The leader raises this when a fork takes the parent's children over. It comes before any of the
    /// parent's frames, so no anchor can miss it.
    secrets_version: u64,
    /// How often the parent is known to have ended, which is all that a leader of 0.4.0 tells of that.
    endings: u64,
    app: String,
    name: String,
}

impl FullName {
    fn new(port: &Port, app: &str, name: &str) -> Self {
        let parent = port.with(|stream| stream.program());
        let endings = port.hub.switchboard().endings(port.slot());
        let secrets_version = port.hub.switchboard().secrets_version(port.slot());
        Self { parent, secrets_version, endings, app: app.to_owned(), name: name.to_owned() }
    }
}

/// Asks the controller about children, and remembers them, so that calls do not depend on it.
#[derive(Default)]
pub struct Children(Mutex<Directory>);

#[derive(Default)]
struct Directory {
    last_id: u64,
    waiting: BTreeMap<u64, (ChildRequest, oneshot::Sender<ChildAnswer>)>,
    /// With the key of the effect that found each. An earlier effect may mean an earlier child.
    known: BTreeMap<FullName, (ProgramId, String)>,
}

/// What becomes of a request.
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub enum Handled {
    /// It is to be sent on this connection, as these bytes.
    Call { wire: Wire, rewritten: Bytes, at_child: AtChild, callee: Callee },
    /// This is the whole answer.
    Done(&'static [u8]),
}

/// The child that a call is for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Callee {
    name: String,
    /// What the child takes to have been asked for.
    url: Url,
}

impl Callee {
    /// Puts `/NAME` back. Without it, a parent that followed a redirect would call, start or remove another child.
    pub fn rewrite_urls(&self, answer: &mut Headers) {
        let lead_to = |url: &Url| format!("/{}{}", self.name, &url[Position::BeforePath..]);
        location::rewrite(answer, &self.url, lead_to);
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Start {
    #[serde(default)]
    env: BTreeMap<String, String>,
}

/// Cancel safe. After a refusal, this attempt has done nothing. A call opens its child's stream with
/// `opening`.
pub async fn handle(
    port: &Port,
    app: &str,
    key: &str,
    opening: Opening,
    request: &[u8],
) -> Result<Handled, Notice> {
    let (mut head, length) = Request::parse(request)?.ok_or(Malformed::LONG_HEAD)?;
    let (body, target) = (&request[length..], head.target.clone());
    let path = target.split('?').next().unwrap_or_default();
    let (name, rest) = path[1..].split_at(path[1..].find('/').unwrap_or(path.len() - 1));
    if !egress::is_plain(&path[..=name.len()]) {
        return Err(Malformed("the child's name could be read in different ways").into());
    }
    let full_name = FullName::new(port, app, name);
    let action = match (&*head.method, rest) {
        ("PUT", "") => ChildAction::Start(read_start(body)?.env),
        ("DELETE", "") => ChildAction::Remove,
        (_, "") => {
            let message =
                "PUT /NAME starts a program, DELETE /NAME removes it, and /NAME/ calls it";
            return Err(Notice::new(StatusCode::METHOD_NOT_ALLOWED, message));
        }
        _ => {
            head.target = target[1 + name.len()..].to_owned();
            ingress::refuse_host_paths(&head)?;
            head.headers.set("Connection", "close");
            ingress::remove_own_headers(&mut head.headers);
            let rewritten = Bytes::from([&head.encode(), body].concat());
            let (wire, at_child) = connect(port, &full_name, key, opening, rewritten.len()).await?;
            let callee = Callee { name: name.to_owned(), url: location::requested(&head) };
            return Ok(Handled::Call { wire, rewritten, at_child, callee });
        }
    };
    port.hub.children.ask(port, &full_name, key, action).await?;
    Ok(Handled::Done(b"HTTP/1.1 204 No Content\r\n\r\n"))
}

fn read_start(body: &[u8]) -> Result<Start, Notice> {
    let bad = |problem| {
        let message =
            format!(r#"the body must be empty, or like {{"env": {{"A": "b"}}}}: {problem}"#);
        Notice::new(StatusCode::BAD_REQUEST, message)
    };
    match body.len() {
        0 => Ok(Start::default()),
        1..=BODY_BYTES_MAX => serde_json::from_slice(body).map_err(|error| bad(error.to_string())),
        _ => Err(bad("it is over 64 KiB".into())),
    }
}

/// The two streams are joined by a real connection, so that each is handed over like any other.
async fn connect(
    port: &Port,
    full_name: &FullName,
    key: &str,
    opening: Opening,
    request_bytes: usize,
) -> Result<(Wire, AtChild), Notice> {
    let (hub, ended) = (&port.hub, || ingress::explain(Refusal::Ended));
    let mut remembered = hub.children.remembered(full_name, key);
    let (slot, at_child) = loop {
        let find = hub.children.ask(port, full_name, key, ChildAction::Find);
        let child = match remembered {
            Some(child) if hub.switchboard().is_attached(child) => Some(child),
            // It may have been removed unheard of, but calls must go on while there is no controller.
            Some(child) => timeout(PAUSE_MAX, find).await.unwrap_or(Ok(Some(child)))?,
            None => find.await?,
        };
        let child = child.ok_or_else(ended)?;
        hub.gate.until(Stage::Open).await;
        let mut switchboard = hub.switchboard();
        match hub.gate.is_open().then(|| switchboard.connect(child, Some(opening.clone()))) {
            None => {}
            Some(Ok(slot)) => {
                break (slot, switchboard.with(slot, |it| AtChild::watch(it, request_bytes)));
            }
            // The name may have been given to another since.
            Some(Err(Refusal::Ended)) if remembered.take().is_some() => {}
            Some(Err(refusal)) => return Err(ingress::explain(refusal)),
        }
    };
    let child = Port::new(hub.clone(), slot);
    let (near, far) = hub.upstreams.network.pair().map_err(|error| {
        Notice::new(StatusCode::SERVICE_UNAVAILABLE, format!("cannot connect: {error}"))
    })?;
    relay::start(child, Wire::plain(far), Session::raw());
    Ok((Wire::plain(near), at_child))
}

impl Children {
    pub fn handle_answer(&self, id: u64, answer: ChildAnswer) {
        if let Some((_, waiter)) = self.0.lock().waiting.remove(&id) {
            _ = waiter.send(answer);
        }
    }

    pub fn handle_relayed_answer(&self, asked: &ChildRequest, answer: &ChildAnswer) {
        if self.0.lock().waiting.get(&asked.id).is_some_and(|(ours, _)| ours == asked) {
            self.handle_answer(asked.id, answer.clone());
        }
    }

    /// The anchor has forgotten `parent`.
    pub fn forget(&self, parent: ProgramId) {
        let known = &mut self.0.lock().known;
        let first = FullName { parent, ..FullName::default() };
        let names = known.range(first..).map(|(name, _)| name).take_while(|it| it.parent == parent);
        Vec::from_iter(names.cloned()).iter().for_each(|name| _ = known.remove(name));
    }

    fn remembered(&self, full_name: &FullName, key: &str) -> Option<ProgramId> {
        let directory = self.0.lock();
        let (child, found_by) = directory.known.get(full_name)?;
        (!egress::is_earlier_key(key, found_by)).then_some(*child)
    }

    /// Waits for as long as there is no controller, as a program does for any store. Returns the
    /// child, unless it has been removed.
    async fn ask(
        &self,
        port: &Port,
        full_name: &FullName,
        key: &str,
        action: ChildAction,
    ) -> Result<Option<ProgramId>, Notice> {
        let FullName { parent, app, name, .. } = full_name.clone();
        let (waiter, answer) = oneshot::channel();
        if !port.hub.questions.is_in_cluster() {
            let message = "only in a cluster can programs have children";
            return Err(Notice::new(StatusCode::NOT_IMPLEMENTED, message));
        }
        let errand = {
            let mut directory = self.0.lock();
            directory.waiting.retain(|_, (_, waiter)| !waiter.is_closed());
            directory.last_id += 1;
            let id = directory.last_id;
            let request = ChildRequest { id, parent, app, name, key: key.to_owned(), action };
            directory.waiting.insert(id, (request.clone(), waiter));
            Errand::Child(request)
        };
        let mut pause = FIRST_PAUSE / 2;
        let pauses = || {
            pause = PAUSE_MAX.min(2 * pause);
            pause
        };
        let answer = run_errand(port, errand, pauses, answer).await;
        let answer = answer.expect("only a closed waiter is dropped unanswered");
        let known = &mut self.0.lock().known;
        known.remove(full_name);
        match answer {
            ChildAnswer::Is(child) => {
                if known.len() >= KNOWN_MAX {
                    known.pop_first();
                }
                known.insert(full_name.clone(), (child, key.to_owned()));
                Ok(Some(child))
            }
            ChildAnswer::Removed => Ok(None),
            ChildAnswer::Refused { status, message } => {
                Err(Notice::new(status.try_into().unwrap_or(StatusCode::BAD_GATEWAY), message))
            }
        }
    }
}
