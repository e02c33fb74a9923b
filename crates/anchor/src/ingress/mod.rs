//! Lets users in.

mod route;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_http::{Notice, Request, StatusCode};
use driftwood_net::{Listener, Socket, lobby};
use route::Route;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::hub::{Hub, Port};
use crate::session::Session;
use crate::switchboard::Refusal;
use crate::{outside, relay};

const PARTING_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter than the lobby's patience, which would end in a reset with no explanation.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn listen(hub: Arc<Hub>, listener: Box<dyn Listener>) {
    lobby::host(listener, |socket| {
        let hub = hub.clone();
        async move { _ = greet(hub, socket).await }
    })
    .await;
}

async fn greet(hub: Arc<Hub>, mut socket: Socket) -> io::Result<()> {
    let mut bytes = Vec::new();
    let head = loop {
        outside::read_more(&mut socket.reader, &mut bytes).await?;
        if let Some(head) = Request::parse(&bytes).transpose() {
            break head;
        }
    };
    let admitted = match head {
        Ok((request, length)) => admit(&hub, request, &bytes[length..]).await,
        Err(problem) => Err(problem.into()),
    };
    match admitted {
        Ok((port, session)) => hub.scheduler.spawn(relay::run(port, socket, session)),
        Err(notice) => {
            socket.writer.write_all(&notice.to_user()).await?;
            timeout(PARTING_TIMEOUT, outside::part(socket)).await??;
        }
    }
    Ok(())
}

async fn admit(hub: &Arc<Hub>, request: Request, rest: &[u8]) -> Result<(Port, Session), Notice> {
    let settings = timeout(SETTINGS_TIMEOUT, hub.settings()).await.map_err(|_| {
        let message = "this anchor has not reached a controller yet; use another of the URLs";
        Notice::new(StatusCode::SERVICE_UNAVAILABLE, message)
    })?;
    let route = Route::of(request, &settings.url_key)?;
    let slot = hub.switchboard().admit(route.program).map_err(explain)?;
    let port = Port::new(hub.clone(), slot);
    let mut session = Session::user(route.body, route.wants_websocket);
    port.with(|stream| {
        stream.write(&route.head);
        session.handle_input(rest, stream);
    });
    Ok((port, session))
}

fn explain(refusal: Refusal) -> Notice {
    let unavailable = |message| Notice::new(StatusCode::SERVICE_UNAVAILABLE, message);
    match refusal {
        Refusal::Draining => unavailable("this anchor is restarting; use another of the URLs"),
        Refusal::Crowded => unavailable("the program has too many connections; try again later"),
        Refusal::Ended => Notice::new(StatusCode::GONE, "the program has ended"),
    }
}
