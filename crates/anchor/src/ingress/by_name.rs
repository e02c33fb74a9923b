//! Admits a user whose ticket or JWT has been checked, once it is known which program has the name.

use std::sync::Arc;

use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::naming::{Denial, Lookup};
use driftwood_protocol::stream::Failure;

use super::route::Route;
use super::{Admission, Visitor, begin_session, conclude, explain, open_stream};
use crate::door::{self, Login};
use crate::handover::{Exit, Stage};
use crate::hub::{Hub, Port};
use crate::switchboard::{Refusal, Resumption};

pub struct Authenticated {
    pub route: Route,
    pub lookup: Lookup,
    pub login: Option<Box<Login>>,
    /// How much of what the visitor has sent is the request's head.
    pub head_bytes: usize,
}

/// The wait may outlast an election, so the user leaves the queue of strangers, and takes a place among the
/// idle connections. A successor is given the request unread.
pub fn admit(hub: Arc<Hub>, visitor: Visitor, exit: Option<Exit>, user: Box<Authenticated>) {
    hub.clone().scheduler.spawn(async move {
        let Authenticated { route, lookup, login, head_bytes } = *user;
        let opened = tokio::select! {
            biased;
            () = hub.gate.until(Stage::HandedOver) => return visitor.leave_by(exit),
            opened = open(&hub, &lookup, login, None) => opened,
            () = hub.idle_users.until_displaced() => {
                let message = "too many users wait at this anchor; try again later";
                Err(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message))
            }
        };
        drop(exit);
        let admission = match opened {
            Ok(port) => begin_session(port, route, &visitor.received[head_bytes..]),
            Err(notice) => Admission::Answered(route.site.refuse(&notice)),
        };
        _ = conclude(visitor.wire, admission).await;
    });
}

/// Cancel safe.
pub async fn open(
    hub: &Arc<Hub>,
    lookup: &Lookup,
    login: Option<Box<Login>>,
    user: Option<Resumption>,
) -> Result<Port, Notice> {
    let withdrawn = || Notice::new(StatusCode::SERVICE_UNAVAILABLE, Login::WITHDRAWN);
    let holder = tokio::select! {
        biased;
        () = hub.until_withdrawn(login.as_deref()) => return Err(withdrawn()),
        holder = hub.directory.find(hub, lookup) => holder?,
    };
    let port = open_stream(hub, holder.url, user).await.map_err(|refusal| match refusal {
        Refusal::UrlRotated => door::explain(Denial::revoked()),
        refusal => explain(refusal),
    })?;
    hub.directory.remember(&lookup.name, holder);
    // From here on the switchboard hears of a withdrawal.
    port.with(|stream| stream.login.clone_from(&login));
    if login.is_none_or(|it| hub.is_in_force(&it)) {
        return Ok(port);
    }
    // A resuming user's request may be on its way already.
    let is_undone = port.with(|stream| {
        stream.cut(Failure::PeerLost);
        stream.is_undone()
    });
    Err(if is_undone { withdrawn() } else { withdrawn().in_doubt() })
}
