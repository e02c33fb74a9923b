//! Accepts users' connections and routes each to its program.

mod route;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_http::{Notice, Request, StatusCode};
use driftwood_net::{Listener, Socket, pre_auth};
use route::Route;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::hub::{Hub, Port};
use crate::session::Session;
use crate::switchboard::Refusal;
use crate::{outside, relay};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter than the pre-auth queue's timeout, which would end in a reset with no explanation.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn listen(hub: Arc<Hub>, listener: Box<dyn Listener>) {
    pre_auth::serve(listener, |socket| {
        let hub = hub.clone();
        async move { _ = handle_connection(hub, socket).await }
    })
    .await;
}

async fn handle_connection(hub: Arc<Hub>, mut socket: Socket) -> io::Result<()> {
    let mut bytes = Vec::new();
    let head = loop {
        outside::read_more(&mut socket.reader, &mut bytes).await?;
        if let Some(head) = Request::parse(&bytes).transpose() {
            break head;
        }
    };
    let answer = match head {
        Ok((request, length)) => match admit(&hub, request, &bytes[length..]).await {
            Ok(Admission::Admitted(port, session)) => {
                hub.scheduler.spawn(relay::run(port, socket, *session));
                return Ok(());
            }
            Ok(Admission::Answered(answer)) => answer,
            Err(notice) => notice.to_user(),
        },
        Err(problem) => Notice::from(problem).to_user(),
    };
    socket.writer.write_all(&answer).await?;
    timeout(CLOSE_TIMEOUT, outside::close_gracefully(socket)).await?
}

enum Admission {
    Admitted(Port, Box<Session>),
    /// The anchor has this answer, and the program is not asked.
    Answered(Vec<u8>),
}

async fn admit(hub: &Arc<Hub>, request: Request, rest: &[u8]) -> Result<Admission, Notice> {
    let settings = timeout(SETTINGS_TIMEOUT, hub.settings()).await.map_err(|_| {
        let message = "this anchor has not reached a controller yet; use another of the URLs";
        Notice::new(StatusCode::SERVICE_UNAVAILABLE, message)
    })?;
    let Route { program, site, request, body, wants_websocket } =
        Route::of(request, &settings.url_key, hub.domain.as_ref())?;
    if let Some(answer) = site.preflight(&request) {
        return Ok(Admission::Answered(answer));
    }
    let slot = hub.switchboard().admit(program).map_err(explain)?;
    let port = Port::new(hub.clone(), slot);
    let mut session = Session::user(site, &request, body, wants_websocket);
    let head = request.encode();
    port.with(|stream| {
        stream.write(&head);
        session.handle_input(rest, stream);
    });
    Ok(Admission::Admitted(port, Box::new(session)))
}

fn explain(refusal: Refusal) -> Notice {
    let unavailable = |message| Notice::new(StatusCode::SERVICE_UNAVAILABLE, message);
    match refusal {
        Refusal::Draining => unavailable("this anchor is restarting; use another of the URLs"),
        Refusal::TooManyConnections => {
            unavailable("the program has too many connections; try again later")
        }
        Refusal::Ended => Notice::new(StatusCode::GONE, "the program has ended"),
    }
}
