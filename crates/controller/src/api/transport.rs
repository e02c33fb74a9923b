//! One HTTP exchange with a controller.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_tls::{ClientConfig, Connector};
use http::{Request, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Debug)]
pub struct Transport {
    tls: Connector,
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
        Self { tls: tls.clone(), current: Arc::new(Mutex::new(Self::connect(tls.config()))) }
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

    pub async fn exchange(&self, request: Request<Bytes>) -> Result<Response<Bytes>, Broken> {
        let response = self.client().request(request.map(Full::new)).await;
        let response = response.map_err(|error| broken(&error, !error.is_connect()))?;
        let (head, body) = response.into_parts();
        let body = Limited::new(body, ANSWER_BYTES_MAX).collect().await;
        Ok(Response::from_parts(head, body.map_err(|error| broken(&*error, true))?.to_bytes()))
    }
}

fn broken(mut error: &(dyn Error + 'static), is_in_doubt: bool) -> Broken {
    while let Some(cause) = error.source() {
        error = cause;
    }
    Broken { is_in_doubt, why: error.to_string() }
}
