//! Serves HTTP, and bounds the memory and time that callers without the token can take up.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use driftwood_net::pre_auth::PreAuthQueue;
use driftwood_net::{Listener, Socket};
use futures::future::{Either, ok};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Access;

const HEAD_BYTES_MAX: usize = 64 << 10;
/// Longer than clients keep an idle connection, so that none is closed as it is being reused.
const IDLE_MAX: Duration = Duration::from_secs(120);

/// Serves `router`. A connection stays in the [`PreAuthQueue`] until `access` admits one of its
/// requests.
pub async fn serve(listener: Box<dyn Listener>, router: Router, access: Access) -> Infallible {
    let mut pre_auth = PreAuthQueue::new(listener, |socket| {
        let admitted = Arc::new(Notify::new());
        let mut connection =
            Box::pin(serve_connection(socket, router.clone(), access.clone(), admitted.clone()));
        async move {
            tokio::select! {
                biased;
                () = &mut connection => None,
                () = admitted.notified() => Some(connection),
            }
        }
    });
    let mut callers = JoinSet::new();
    loop {
        callers.spawn(pre_auth.next().await);
        while callers.try_join_next().is_some() {}
    }
}

async fn serve_connection(socket: Socket, router: Router, access: Access, admitted: Arc<Notify>) {
    let router = TowerToHyperService::new(router);
    let peer = socket.peer;
    let service = service_fn(|request| {
        if let Err(refusal) = access.check_user(&request, peer) {
            return Either::Left(ok(refusal.into_response()));
        }
        if access.admit(&request).is_ok() {
            admitted.notify_one();
        }
        Either::Right(router.call(request))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    let stream = TokioIo::new(tokio::io::join(socket.reader, socket.writer));
    _ = http.serve_connection(stream, service).await;
}
