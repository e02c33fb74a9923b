//! One HTTP exchange with a controller.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_net::SharedKey;
use driftwood_tls::{ClientConfig, Connector};
use http::header::HOST;
use http::{Request, Response, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::proof::{CHALLENGE_HEADER, PROOF_HEADER, proof};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HEALTH_CHECK_EVERY: Duration = Duration::from_millis(500);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const ANSWER_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Debug)]
pub struct Transport {
    tls: Connector,
    /// What a controller without TLS must [prove](super::proof) that it has.
    node_key: Option<SharedKey>,
    /// A client, and the certificates that it was made with. A node may have reloaded them since.
    current: Arc<Mutex<(Arc<ClientConfig>, HttpClient)>>,
}

type HttpClient = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

#[derive(Debug)]
pub struct Broken {
    /// Whether the request may have arrived.
    pub is_in_doubt: bool,
    pub why: String,
}

impl Transport {
    pub fn new(tls: &Connector) -> Self {
        Self {
            tls: tls.clone(),
            node_key: None,
            current: Arc::new(Mutex::new(Self::connect(tls.config()))),
        }
    }

    pub fn with_node_key(self, node_key: Option<SharedKey>) -> Self {
        Self { node_key, ..self }
    }

    pub fn with_tls(self, tls: &Connector) -> Self {
        Self::new(tls).with_node_key(self.node_key)
    }

    fn client(&self) -> HttpClient {
        let (mut current, config) = (self.current.lock(), self.tls.config());
        if !Arc::ptr_eq(&current.0, &config) {
            *current = Self::connect(config);
        }
        current.1.clone()
    }

    fn connect(config: Arc<ClientConfig>) -> (Arc<ClientConfig>, HttpClient) {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.enforce_http(false);
        let connector = HttpsConnector::from((connector, config.clone()));
        (config, Client::builder(TokioExecutor::new()).build(connector))
    }

    /// A call may take minutes and so has no timeout. A controller that is paused or out of reach is
    /// detected by polling `/healthz` meanwhile.
    pub async fn exchange_while_alive(
        &self,
        api: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, Broken> {
        let silence = async {
            sleep(HEALTH_CHECK_EVERY).await;
            while self.answers_health_check(api).await {
                sleep(HEALTH_CHECK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            answer = self.exchange(request) => answer,
            () = silence => Err(Broken { is_in_doubt: true, why: "it does not answer".into() }),
        }
    }

    pub async fn answers_health_check(&self, api: &str) -> bool {
        let Ok(request) = Request::get(format!("{api}/healthz")).body(Bytes::new()) else {
            return false;
        };
        matches!(timeout(HEALTH_CHECK_TIMEOUT, self.exchange(request)).await, Ok(Ok(_)))
    }

    async fn exchange(&self, request: Request<Bytes>) -> Result<Response<Bytes>, Broken> {
        let request = request.map(Full::new);
        let response = match &self.node_key {
            Some(key) if request.uri().scheme_str() == Some("http") => {
                send_after_proof(key, request).await?
            }
            _ => {
                let response = self.client().request(request).await;
                response.map_err(|error| broken(&error, !error.is_connect()))?
            }
        };
        let (head, body) = response.into_parts();
        let body = Limited::new(body, ANSWER_BYTES_MAX).collect().await;
        Ok(Response::from_parts(head, body.map_err(|error| broken(&*error, true))?.to_bytes()))
    }
}

async fn send_after_proof(
    key: &SharedKey,
    mut request: Request<Full<Bytes>>,
) -> Result<Response<Incoming>, Broken> {
    let uri = request.uri().clone();
    let mut sender = challenge(key, &uri).await.map_err(|error| broken(&*error, false))?;
    *request.uri_mut() = uri.path_and_query().cloned().map(Uri::from).unwrap_or_default();
    request
        .headers_mut()
        .extend(uri.authority().and_then(|it| Some((HOST, it.as_str().parse().ok()?))));
    sender.send_request(request).await.map_err(|error| broken(&error, true))
}

async fn challenge(
    key: &SharedKey,
    uri: &Uri,
) -> Result<SendRequest<Full<Bytes>>, Box<dyn Error + Send + Sync>> {
    let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(format!("{host}:{port}"))).await??;
    stream.set_nodelay(true)?;
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let challenge = rand::random();
    let question = Request::get("/healthz").header(HOST, host);
    let question =
        question.header(CHALLENGE_HEADER, hex::encode(challenge)).body(Full::default())?;
    let answer = sender.send_request(question).await?;
    if answer.headers().get(PROOF_HEADER) != Some(&proof(key, port, challenge)) {
        return Err("what listens there is not a controller of this cluster".into());
    }
    answer.into_body().collect().await?;
    sender.ready().await?;
    Ok(sender)
}

fn broken(mut error: &(dyn Error + 'static), is_in_doubt: bool) -> Broken {
    while let Some(cause) = error.source() {
        error = cause;
    }
    Broken { is_in_doubt, why: error.to_string() }
}
