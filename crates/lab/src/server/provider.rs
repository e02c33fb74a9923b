//! A model behind TLS and a key, for trying the official SDKs of OpenAI and Anthropic.
//!
//! It streams numbers until it is told to stop, so any fault can be made to strike mid-answer.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use rustls::ServerConfig;
use tempfile::NamedTempFile;
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::TlsAcceptor;

use super::{Request, Response, anthropic, event_stream, listen, openai, serve_over};

const WORD_EVERY: Duration = Duration::from_millis(10);
const ID: &str = "answer";

/// The server, which runs until it is dropped.
pub struct Provider {
    url: String,
    certificate: NamedTempFile,
    tally: Arc<Tally>,
    _runtime: Runtime,
}

#[derive(Default)]
struct Tally {
    requests: AtomicUsize,
    words: AtomicUsize,
    is_ending: AtomicBool,
    last_call: std::sync::Mutex<Option<String>>,
    last_prompt: std::sync::Mutex<String>,
}

#[derive(Clone, Copy)]
enum Format {
    OpenAi,
    Anthropic,
}

impl Provider {
    /// It hangs up on a request that lacks this key.
    pub const KEY: &str = "sk-only-the-anchor-knows";

    /// Listens on a free port of `localhost`, with a new certificate.
    pub fn start() -> Result<Self> {
        let identity = rcgen::generate_simple_self_signed(["localhost".into()])?;
        let certificate = NamedTempFile::new()?;
        std::fs::write(&certificate, identity.cert.pem())?;
        #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
        let ring = Arc::new(rustls::crypto::ring::default_provider());
        let config = ServerConfig::builder_with_provider(ring)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.into()], identity.signing_key.into())?;
        let tls = TlsAcceptor::from(Arc::new(config));

        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(async { listen((Ipv4Addr::LOCALHOST, 0).into()) })?;
        let url = format!("https://localhost:{}", listener.local_addr()?.port());
        let tally = Arc::<Tally>::default();
        let shared = tally.clone();
        let handle = move |request| answer(&request, shared.clone());
        runtime.spawn(serve_over(listener, move |socket| tls.accept(socket), handle));
        Ok(Self { url, certificate, tally, _runtime: runtime })
    }

    /// Its scheme, host and port.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// A PEM file for anchors to trust.
    pub fn certificate(&self) -> &Path {
        self.certificate.path()
    }

    /// The `index`-th piece of its answer.
    pub fn word(index: usize) -> String {
        format!("№{index} ")
    }

    /// How many requests it has had, good or bad.
    pub fn requests(&self) -> usize {
        self.tally.requests.load(SeqCst)
    }

    /// The body of the last of them.
    pub fn last_prompt(&self) -> String {
        self.tally.last_prompt.lock().expect("nothing panics with the lock").clone()
    }

    /// The name that its SDK gave to the last of them.
    pub fn last_call(&self) -> Option<String> {
        self.tally.last_call.lock().expect("nothing panics with the lock").clone()
    }

    /// How many words it has said.
    pub fn words(&self) -> usize {
        self.tally.words.load(SeqCst)
    }

    /// Has the next answer go on until [`Self::finish`] too.
    pub fn begin_again(&self) {
        self.tally.is_ending.store(false, SeqCst);
    }

    /// Brings the answer to a proper end.
    pub fn finish(&self) {
        self.tally.is_ending.store(true, SeqCst);
    }
}

fn answer(request: &Request, tally: Arc<Tally>) -> Result<Response> {
    tally.requests.fetch_add(1, SeqCst);
    *tally.last_prompt.lock().expect("nothing panics with the lock") =
        String::from_utf8_lossy(request.body()).into();
    let call = request.headers().get("driftwood-call").and_then(|it| it.to_str().ok());
    *tally.last_call.lock().expect("nothing panics with the lock") = call.map(Into::into);
    let (format, header, key) = match request.uri().path() {
        "/v1/chat/completions" => {
            (Format::OpenAi, "authorization", format!("Bearer {}", Provider::KEY))
        }
        "/v1/messages" => (Format::Anthropic, "x-api-key", Provider::KEY.into()),
        path => bail!("there is nothing at {path}"),
    };
    ensure!(request.headers().get_all(header).iter().eq([&key]), "that is not the key");

    let (mut start, mut end) = (String::new(), String::new());
    match format {
        Format::OpenAi => {
            openai::write_start(&mut start, ID);
            openai::write_end(&mut end, ID, None);
        }
        Format::Anthropic => {
            anthropic::write_start(&mut start, ID);
            anthropic::write_end(&mut end);
        }
    }
    let words = stream::unfold(tally, move |tally| async move {
        tokio::time::sleep(WORD_EVERY).await;
        if tally.is_ending.load(SeqCst) {
            return None;
        }
        let (mut event, word) = (String::new(), Provider::word(tally.words.fetch_add(1, SeqCst)));
        match format {
            Format::OpenAi => openai::write_text(&mut event, ID, &word),
            Format::Anthropic => anthropic::write_text(&mut event, &word),
        }
        Some((event, tally))
    });
    event_stream(stream::iter([start]).chain(words).chain(stream::iter([end])))
}
