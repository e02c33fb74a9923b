//! The HTTP client for S3. That of `object_store` can neither show a certificate, nor tell an upload
//! that is slow from one that has stopped.

use std::time::Duration;

use async_trait::async_trait;
use driftwood_tls::Credentials;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use reqwest::header::CONTENT_LENGTH;
use tokio::sync::watch;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 64 << 10;
/// After the last piece, the socket still has megabytes to send, and the server must sync them.
const UPLOAD_SILENCE_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Debug)]
pub(crate) struct Client(reqwest::Client);

impl Client {
    /// With `tls`, the server may be a member of the cluster, and is shown that we are one.
    pub fn new(tls: Option<&Credentials>) -> reqwest::Result<Self> {
        let mut builder = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).http1_only();
        if let Some(tls) = tls {
            builder = builder
                .tls_certs_merge(reqwest::Certificate::from_pem_bundle(tls.authority_pem())?)
                .identity(reqwest::Identity::from_pem(tls.identity_pem())?);
        }
        builder.build().map(Self)
    }
}

impl HttpConnector for Client {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        if bytes <= PIECE_BYTES {
            return HttpService::call(&self.0, request).await;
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
        let request = self.0.request(head.method, head.uri.to_string()).body(body);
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
