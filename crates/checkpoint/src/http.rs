//! The HTTP client for S3. That of `object_store` can neither show a certificate, nor tell an upload
//! that is slow from one that has stopped.

use std::time::Duration;

use async_trait::async_trait;
use driftwood_tls::Credentials;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Certificate, ClientBuilder, Identity, NoProxy, Proxy};
use tokio::sync::watch;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 64 << 10;
/// After the last piece, the socket still has megabytes to send, and the server must sync them.
const UPLOAD_SILENCE_MAX: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(crate) enum Connector {
    /// For a server that may be a member of the cluster, and is shown that we are one.
    Member { authorities: Vec<Certificate>, identity: Identity },
    /// For any other. It follows the options that `AWS_*` variables set.
    Provider,
}

#[derive(Debug)]
struct Client {
    for_uploads: reqwest::Client,
    for_the_rest: HttpClient,
}

impl Connector {
    pub fn new(tls: Option<&Credentials>) -> reqwest::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Provider) };
        Ok(Self::Member {
            authorities: Certificate::from_pem_bundle(tls.authority_pem())?,
            identity: Identity::from_pem(tls.identity_pem())?,
        })
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let invalid = |error: reqwest::Error| object_store::Error::Generic {
            store: "S3",
            source: error.into(),
        };
        let (for_the_rest, for_uploads) = match self {
            Self::Member { authorities, identity } => {
                let builder = reqwest::Client::builder()
                    .tls_certs_merge(authorities.clone())
                    .identity(identity.clone())
                    .connect_timeout(CONNECT_TIMEOUT)
                    .http1_only();
                let client =
                    with_proxy(builder, options).and_then(ClientBuilder::build).map_err(invalid)?;
                (HttpClient::new(client.clone()), client)
            }
            Self::Provider => {
                (ReqwestConnector::default().connect(options)?, uploader(options).map_err(invalid)?)
            }
        };
        Ok(HttpClient::new(Client { for_uploads, for_the_rest }))
    }
}

/// Follows the options that say how a server is reached and trusted. An upload has its own limit on time.
fn uploader(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let value = |key| options.get_config_value(&key);
    let is_set = |key| {
        value(key)
            .is_some_and(|it| matches!(&*it.to_lowercase(), "1" | "true" | "on" | "yes" | "y"))
    };
    let mut builder = reqwest::Client::builder()
        .user_agent(value(Key::UserAgent).as_deref().unwrap_or("driftwood"))
        .https_only(!is_set(Key::AllowHttp))
        .tls_danger_accept_invalid_certs(is_set(Key::AllowInvalidCertificates));
    builder = with_proxy(builder, options)?;
    if is_set(Key::NoSystemCertificates) {
        builder = builder.tls_certs_only([]);
    }
    if is_set(Key::Http2Only) { builder.http2_prior_knowledge() } else { builder.http1_only() }
        .build()
}

fn with_proxy(
    mut builder: ClientBuilder,
    options: &ClientOptions,
) -> reqwest::Result<ClientBuilder> {
    let value = |key| options.get_config_value(&key);
    if let Some(url) = value(Key::ProxyUrl) {
        let excluded = value(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        if let Some(pem) = value(Key::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    Ok(builder)
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        if bytes <= PIECE_BYTES {
            return self.for_the_rest.execute(request).await;
        }
        let ((head, body), (taken, mut progress)) = (request.into_parts(), watch::channel(()));
        let pieces = body.into_data_stream().map_ok(|data| {
            let starts = (0..data.len()).step_by(PIECE_BYTES);
            stream::iter(starts)
                .map(move |at| Ok::<_, HttpError>(data.slice(at..data.len().min(at + PIECE_BYTES))))
        });
        let note = taken.clone();
        let body = reqwest::Body::wrap_stream(
            pieces.try_flatten().inspect(move |_| note.send_replace(())),
        );
        let request = self.for_uploads.request(head.method, head.uri.to_string()).body(body);
        let mut headers = head.headers;
        headers.insert(CONTENT_LENGTH, bytes.into());
        let stopped =
            async { while timeout(UPLOAD_SILENCE_MAX, progress.changed()).await.is_ok() {} };
        let broken = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        tokio::select! {
            biased;
            response = request.headers(headers).send() => {
                let response = http::Response::from(response.map_err(broken)?);
                Ok(response.map(|body| HttpResponseBody::new(body.map_err(broken))))
            }
            () = stopped => {
                let why = format!("no answer, and no progress in {UPLOAD_SILENCE_MAX:?}");
                Err(HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(why)))
            }
        }
    }
}
