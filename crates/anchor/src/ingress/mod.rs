//! Accepts users' connections and routes each to its program.

mod by_name;
mod client_files;
mod forwarded;
mod host_paths;
mod idle;
mod resuming;
mod route;
mod waiting;

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use by_name::Authenticated;
use driftwood_http::{Notice, Request, StatusCode, may_have_ended};
use driftwood_net::{Listener, Socket, pre_auth};
use driftwood_protocol::control::{AnchorSettings, UrlId};
use driftwood_protocol::naming::Lookup;
use driftwood_tasks::yield_turn;
use driftwood_tls::{Acceptor, Records};
pub use forwarded::{Front, Proxies, PublicUrl};
pub use host_paths::refuse as refuse_host_paths;
pub use idle::IdleUsers;
pub use route::remove_own_headers;
use route::{Destination, Route};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::handover::{Exit, Stage};
use crate::hub::{Hub, Port};
use crate::session::Session;
use crate::site::Recipient;
use crate::switchboard::{Phase, Refusal, Resumption};
use crate::wire::Wire;
use crate::{door, outside, relay};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter than the pre-auth queue's timeout, which would end in a reset with no explanation.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a connection is kept for another request. Load balancers give up theirs after a minute,
/// and must be the first to, or a request could cross our close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

/// A connection whose request has not been routed yet.
pub struct Visitor {
    pub wire: Wire,
    pub received: Vec<u8>,
}

impl Visitor {
    /// Goes to the process that has replaced this one.
    fn leave_by(self, exit: Option<Exit>) {
        if let Some(exit) = exit {
            _ = exit.send(self);
        }
    }
}

pub async fn listen(hub: Arc<Hub>, listener: Box<dyn Listener>, tls: Option<Acceptor>) {
    pre_auth::serve(listener, |socket| {
        let (hub, tls, exit) = (hub.clone(), tls.clone(), hub.gate.exit());
        async move {
            if let Some(wire) = secure(socket, tls).await {
                _ = attend(&hub, Visitor { wire, received: Vec::new() }, exit, pending()).await;
            }
        }
    })
    .await;
}

/// Serves a visitor who has been here before, or at the process that this one has replaced.
pub fn await_request(hub: Arc<Hub>, visitor: Visitor, exit: Option<Exit>) {
    hub.clone().scheduler.spawn(async move {
        _ = attend(&hub, visitor, exit, hub.idle_users.until_displaced()).await;
    });
}

async fn secure(socket: Socket, tls: Option<Acceptor>) -> Option<Wire> {
    let mut wire = Wire::plain(socket);
    if let Some(acceptor) = tls {
        let accepted = Records::accept(&acceptor.config(), &mut wire.bare()).await;
        // Not a warning, or unauthenticated clients could fill the disk with them.
        let accepted = accepted.inspect_err(|error| tracing::debug!(%error, "a handshake failed"));
        wire.tls = Some(Box::new(accepted.ok()?));
    }
    Some(wire)
}

async fn attend(
    hub: &Arc<Hub>,
    mut visitor: Visitor,
    exit: Option<Exit>,
    displaced: impl Future<Output = ()>,
) -> io::Result<()> {
    let admission = tokio::select! {
        biased;
        () = hub.gate.until(Stage::HandedOver) => {
            visitor.leave_by(exit);
            return Ok(());
        }
        admission = receive(hub, &mut visitor) => admission.ok(),
        () = sleep(IDLE_TIMEOUT) => None,
        () = displaced => None,
    };
    let admission = match admission {
        Some(Reception::Decided(admission)) => admission,
        Some(Reception::ByName(user)) => {
            by_name::admit(hub.clone(), visitor, exit, user);
            return Ok(());
        }
        Some(Reception::Resuming(route)) => {
            return resuming::attend(hub, visitor.wire, exit, route).await;
        }
        None => return close(visitor.wire).await,
    };
    conclude(visitor.wire, admission).await
}

async fn conclude(mut wire: Wire, admission: Admission) -> io::Result<()> {
    let answer = match admission {
        Admission::Admitted(port, session) => {
            relay::start(port, wire, *session);
            return Ok(());
        }
        Admission::Answered(answer) => answer,
    };
    timeout(IDLE_TIMEOUT, wire.write_all(&answer)).await??;
    close(wire).await
}

async fn close(wire: Wire) -> io::Result<()> {
    timeout(CLOSE_TIMEOUT, outside::close_gracefully(wire)).await?
}

enum Reception {
    Decided(Admission),
    /// The user can resume, and has yet to say what it wants.
    Resuming(Box<Route>),
    /// The user's program has yet to be found.
    ByName(Box<Authenticated>),
}

enum Admission {
    Admitted(Port, Box<Session>),
    /// The anchor has this answer, and the program is not asked.
    Answered(Vec<u8>),
}

/// Cancel safe: all that it has read is still in `visitor`.
async fn receive(hub: &Arc<Hub>, visitor: &mut Visitor) -> io::Result<Reception> {
    let answer = |bytes| Reception::Decided(Admission::Answered(bytes));
    let (mut request, length) = loop {
        match Request::parse(&visitor.received) {
            Ok(None) => read_until_head_may_end(visitor).await?,
            Ok(Some(head)) => break head,
            Err(problem) => return Ok(answer(Notice::from(problem).to_user())),
        }
    };
    if request.target == "/healthz" {
        return Ok(answer(health(hub).to_user_with(request.method != "HEAD")));
    }
    if let Some(file) = client_files::answer(&request) {
        return Ok(answer(file));
    }
    let recipient = Recipient::of(&request);
    let refuse = |notice| answer(recipient.refuse(&notice));
    hub.front.vouch(&mut request.headers, visitor.wire.socket.peer.map(|peer| peer.ip()));
    let Ok(settings) = timeout(SETTINGS_TIMEOUT, hub.settings()).await else {
        let message = "this anchor has not reached a controller yet; use another of the URLs";
        return Ok(refuse(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message)));
    };
    Ok(admit(hub, &settings, request, visitor.received.split_at(length))
        .await
        .unwrap_or_else(refuse))
}

async fn read_until_head_may_end(Visitor { wire, received }: &mut Visitor) -> io::Result<()> {
    loop {
        let seen_bytes = received.len();
        outside::read_more(wire, received).await?;
        if may_have_ended(received, seen_bytes) {
            return Ok(());
        }
        yield_turn().await;
    }
}

/// For a load balancer, which knows only the users' port.
fn health(hub: &Hub) -> Notice {
    match hub.problem() {
        Some(problem) => Notice::new(StatusCode::SERVICE_UNAVAILABLE, problem),
        None => Notice::new(StatusCode::OK, "ok"),
    }
}

async fn admit(
    hub: &Arc<Hub>,
    settings: &AnchorSettings,
    request: Request,
    (head, rest): (&[u8], &[u8]),
) -> Result<Reception, Notice> {
    let mut route = Route::of(request, &settings.url_key, hub.domain.as_ref())?;
    if let Some(answer) = route.site.preflight(&route.request) {
        return Ok(Reception::Decided(Admission::Answered(answer)));
    }
    // Before any handshake: a user who is asked to move keeps its socket until another one succeeds.
    if hub.switchboard().phase() != Phase::Serving {
        return Err(explain(Refusal::Draining));
    }
    if resuming::is_asked_for(&route) {
        return Ok(Reception::Resuming(route.into()));
    }
    match &route.to {
        Destination::Url(url) => {
            let port = open_stream(hub, *url, None).await.map_err(explain)?;
            Ok(Reception::Decided(begin_session(port, route, rest)))
        }
        Destination::Name(address) => {
            let checking = door::authenticate(
                hub,
                settings,
                address,
                &mut route.request,
                door::Purpose::Begin,
            );
            // Boxed, or every idle connection's task would carry the room for it.
            let (proof, login) = Box::pin(checking).await?;
            let lookup = Lookup { name: address.name.clone(), proof, may_create: true };
            let user = Authenticated { route, lookup, login, head_bytes: head.len() };
            Ok(Reception::ByName(user.into()))
        }
    }
}

/// `rest` is what has followed the request's head so far.
fn begin_session(port: Port, route: Route, rest: &[u8]) -> Admission {
    let Route { site, request, body, wants_websocket, wants_reuse, .. } = route;
    let mut session = Session::user(site, &request, body, wants_websocket, wants_reuse);
    let head = request.encode();
    port.with(|stream| {
        stream.write(&head);
        session.handle_input(rest, stream);
    });
    Admission::Admitted(port, Box::new(session))
}

async fn open_stream(
    hub: &Arc<Hub>,
    url: UrlId,
    user: Option<Resumption>,
) -> Result<Port, Refusal> {
    loop {
        hub.gate.until(Stage::Open).await;
        let mut switchboard = hub.switchboard();
        // Under the lock, so that a freeze either counts this stream or prevents it.
        if hub.gate.is_open() {
            return Ok(Port::new(hub.clone(), switchboard.admit_as(url, user)?));
        }
    }
}

pub fn explain(refusal: Refusal) -> Notice {
    let unavailable = |message| Notice::new(StatusCode::SERVICE_UNAVAILABLE, message);
    match refusal {
        Refusal::Draining => unavailable("this anchor is restarting; use another of the URLs"),
        Refusal::TooManyConnections => {
            unavailable("the program or its app has too many connections; try again later")
        }
        Refusal::Overloaded => {
            unavailable("this anchor is overloaded; try again later, or use another of the URLs")
        }
        Refusal::UrlRotated => route::unknown_url(),
        Refusal::Ended => Notice::new(StatusCode::GONE, "the program has ended"),
    }
}
