//! Over real HTTP.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use driftwood_controller::api::{self, Access, Client, Compiler, StoreHealth, Upload, router};
use driftwood_controller::view::{
    Drain, PAGE_MAX, ProblemKind, ProgramQuery, ProgramState, ProgramView, Refusal, RefusalKind,
    Start, Upgrade,
};
use driftwood_controller::view::{StoreNodeState, StoreNodeView};
use driftwood_metadata::Metadata;
use driftwood_net::{Listener, Network, Tcp};
use driftwood_protocol::control::{Binding, Secret};
use driftwood_protocol::{ModuleHash, Offset};
use driftwood_tls::Connector;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::rig::{Rig, Running, until};

#[derive(Default)]
pub struct Counting(pub AtomicUsize);

impl Compiler for Counting {
    fn check(
        &self,
        wasm: Bytes,
        _: BTreeMap<String, Bytes>,
        limit_bytes: u64,
    ) -> Result<(), String> {
        if wasm == "narrow" && limit_bytes > 2 << 30 { Err("too much".into()) } else { Ok(()) }
    }

    fn prepare(
        &self,
        wasm: &[u8],
        _: BTreeMap<String, Bytes>,
    ) -> Result<(ModuleHash, Vec<u8>), String> {
        assert_ne!(wasm, b"poison");
        Ok((ModuleHash(String::from_utf8_lossy(wasm).into()), wasm.into()))
    }

    fn check_overlay(
        &self,
        _: Bytes,
        _: BTreeMap<String, Bytes>,
    ) -> Result<std::collections::BTreeSet<String>, String> {
        Ok(["lib".into()].into())
    }

    fn compile(&self, module: &[u8], earlier: &[u8]) -> Result<Vec<u8>, String> {
        self.0.fetch_add(1, Relaxed);
        Ok([earlier, module].concat())
    }

    fn fingerprint(&self) -> String {
        "test".into()
    }
}

struct Health(Option<&'static str>);

impl StoreHealth for Health {
    fn report(&self) -> BoxFuture<'_, api::StoreReport> {
        let problems = ProblemKind::Metadata.of(self.0.map(Into::into));
        let (name, role, state) = ("journal-1".into(), "journal".into(), StoreNodeState::Down);
        let nodes = Vec::from_iter(self.0.and(Some(StoreNodeView { name, role, state })));
        Box::pin(async { api::StoreReport { problems, nodes } })
    }
}

pub const TOKEN: &str = "the-clusters-token";

pub async fn serve(rig: &Rig, name: &str, compiler: Arc<Counting>) -> (Running, String) {
    serve_with(rig, name, compiler, None).await
}

/// `problem` is what the stores' nodes say.
pub async fn serve_with(
    rig: &Rig,
    name: &str,
    compiler: Arc<Counting>,
    problem: Option<&'static str>,
) -> (Running, String) {
    let listener = Tcp.listen("127.0.0.1:0").await.unwrap();
    let url = format!("http://127.0.0.1:{}", listener.port());
    let running = rig.controller(name, &url).await;
    answer_calls(rig, &running, listener, compiler, problem);
    (running, url)
}

fn answer_calls(
    rig: &Rig,
    running: &Running,
    listener: Box<dyn Listener>,
    compiler: Arc<Counting>,
    problem: Option<&'static str>,
) {
    let access = Access::token(Secret(TOKEN.into()));
    let router = router(
        running.handle.clone(),
        rig.stores(),
        Arc::new(Health(problem)),
        compiler,
        access.clone(),
        &Connector::default(),
        None,
    );
    tokio::spawn(api::serve(listener, router, access));
}

pub fn client(urls: &[&String]) -> Client {
    Client::new(urls.iter().map(ToString::to_string).collect(), Some(TOKEN.into()))
}

pub fn upload(wasm: &'static str) -> Upload {
    let manifest = "name = 'chat'\nmodule = 'chat.wasm'".into();
    Upload { manifest, wasm: wasm.into(), files: BTreeMap::new() }
}

async fn status_without_token(url: &str, request: &str) -> u16 {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    stream
        .write_all(format!("{request} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    answer.split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn even_on_loopback_only_the_health_check_and_the_dashboard_need_no_token() {
    let rig = Rig::new();
    let (_running, url) = serve(&rig, "c0", Arc::default()).await;
    for (request, status) in [
        ("GET /v1/programs", 401),
        ("POST /v1/programs", 401),
        ("GET /v1/status", 401),
        ("GET /v1/secrets", 401),
        ("GET /healthz", 200),
        ("GET /", 200),
    ] {
        assert_eq!(status_without_token(&url, request).await, status, "{request}");
    }
    let guess = Client::new(vec![url], Some("guess".into()));
    assert_eq!(guess.nodes().await.unwrap_err().kind, RefusalKind::Unauthorized);
}

#[tokio::test]
async fn a_module_is_compiled_once_and_one_that_breaks_the_compiler_harms_nothing() {
    let (rig, compiler) = (Rig::new(), Arc::new(Counting::default()));
    let (_running, url) = serve(&rig, "c0", compiler.clone()).await;
    let client = client(&[&url]);
    assert_eq!(client.deploy(&upload("poison")).await.unwrap_err().kind, RefusalKind::Invalid);

    let upload = upload("m");
    tokio::try_join!(client.deploy(&upload), client.deploy(&upload)).unwrap();
    assert_eq!(compiler.0.load(Relaxed), 1);
    let stored = rig.store.list("modules/").await.unwrap();
    assert_eq!(stored, ["modules/m/compiled-test", "modules/m/module"]);
}

#[tokio::test]
async fn machine_code_outlives_the_key_that_its_module_has_left_by_a_second_deploy() {
    let (rig, compiler) = (Rig::new(), Arc::new(Counting::default()));
    let (_running, url) = serve(&rig, "c0", compiler.clone()).await;
    let client = client(&[&url]);
    client.deploy(&upload("m")).await.unwrap();
    client.rotate_key().await.unwrap();
    client.deploy(&upload("m")).await.unwrap();
    assert_eq!(client.retire_keys().await.unwrap().keys.len(), 1);
    assert_eq!(rig.store.get("modules/m/compiled-test").await.unwrap(), "m");
    assert_eq!(compiler.0.load(Relaxed), 1);
}

#[tokio::test]
async fn the_compiler_is_offered_the_machine_code_of_the_apps_last_module() {
    let rig = Rig::new();
    let (_running, url) = serve(&rig, "c0", Arc::default()).await;
    for module in ["m", "n"] {
        client(&[&url]).deploy(&upload(module)).await.unwrap();
    }
    assert_eq!(rig.store.get("modules/n/compiled-test").await.unwrap(), "mn");
}

#[tokio::test]
async fn calls_through_a_follower_outlive_the_leader() {
    let rig = Rig::new();
    let (leader, _) = serve(&rig, "c0", Arc::default()).await;
    let (_follower, url) = serve(&rig, "c1", Arc::default()).await;
    // A port that accepts and never answers, like that of a paused process.
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = client(&[&format!("http://{}", paused.local_addr().unwrap()), &url]);
    let _executor = rig.executor(1);
    until("it joins", async || client.status().await.unwrap().executors_up == 1).await;
    client.deploy(&upload("m")).await.unwrap();
    client.set_secret("KEY", "hunter2".into(), &Default::default()).await.unwrap();

    let start = async |n| {
        let start = Start { app: "chat".into(), name: format!("p{n}"), ..Start::default() };
        client.start(start).await.unwrap().state
    };
    let kill = async {
        while rig.metadata.list("programs").await.unwrap().is_empty() {
            tokio::task::yield_now().await;
        }
        leader.task.abort();
    };
    let (states, ()) = tokio::join!(futures::future::join_all((0..50).map(start)), kill);
    assert_eq!(states, [ProgramState::Running; 50]);
    assert_eq!(client.status().await.unwrap().leader.unwrap(), "c1");
    assert_eq!(client.secrets().await.unwrap()[0].name, "KEY");
    let stored = rig.metadata.get("cluster/secrets").await.unwrap().unwrap().value;
    assert!(!stored.windows(7).any(|window| window == b"hunter2"));

    let id = client.stop("p0").await.unwrap().id;
    let console = [&10u64.to_be_bytes()[..], b"abcdef"].concat();
    rig.store
        .put(&id.console_key("of-another-program"), "12345678 its output".into())
        .await
        .unwrap();
    let unstored = client.console("p0", Offset(0), false);
    assert!(tokio::time::timeout(std::time::Duration::from_secs(1), unstored).await.is_err());
    rig.store.put(&id.level_1_console_key(), console.into()).await.unwrap();
    for (asked, from, text) in [(0, 10, "abcdef"), (13, 13, "def"), (99, 99, "")] {
        let console = client.console("p0", Offset(asked), false).await.unwrap();
        assert_eq!(
            (console.from, console.bytes, console.has_ended),
            (Offset(from), text.into(), true)
        );
    }
    client.remove("p0").await.unwrap();
    assert_eq!(client.remove("p0").await.unwrap_err().kind, RefusalKind::NotFound);
    until("its data is gone", async || rig.store.list(&id.prefix()).await.unwrap().is_empty())
        .await;
}

/// Passes connections on to `api`, and returns its own URL. Each request that is no `GET` is first
/// announced, and held until the announcement is dropped.
async fn hold_commands(api: String) -> (String, mpsc::UnboundedReceiver<oneshot::Sender<()>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (announce, announced) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let server = TcpStream::connect(api.trim_start_matches("http://")).await.unwrap();
            let ((mut requests, mut to_caller), (mut answers, mut to_server)) =
                (caller.into_split(), server.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_caller).await });
            let announce = announce.clone();
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(count @ 1..) = requests.read(&mut bytes).await {
                    if ["POST ", "PUT ", "DELETE "]
                        .iter()
                        .any(|it| bytes.starts_with(it.as_bytes()))
                    {
                        let (hold, released) = oneshot::channel();
                        _ = announce.send(hold);
                        _ = released.await;
                    }
                    _ = to_server.write_all(&bytes[..count]).await;
                }
            });
        }
    });
    (url, announced)
}

/// A request that is held up is the same to the controller as one that is repeated.
#[tokio::test]
async fn a_command_that_arrives_late_leaves_the_next_program_of_that_name_alone() {
    let rig = Rig::new();
    let (_running, url) = serve(&rig, "c0", Arc::default()).await;
    let (slow_url, mut held) = hold_commands(url.clone()).await;
    let (direct, slow) = (client(&[&url]), client(&[&slow_url]));
    let _executor = rig.executor(1);
    until("it joins", async || direct.status().await.unwrap().executors_up == 1).await;
    direct.deploy(&upload("m")).await.unwrap();
    let start = || direct.start(Start { app: "chat".into(), name: "p".into(), ..Start::default() });
    start().await.unwrap();

    let (upgrade, binding) = (Upgrade::default(), Binding::default());
    let commands = [
        slow.stop("p").map_ok(drop).boxed_local(),
        slow.remove("p").boxed_local(),
        slow.migrate("p", None).map_ok(drop).boxed_local(),
        slow.upgrade("p", &upgrade).map_ok(drop).boxed_local(),
        slow.fork("p", driftwood_controller::view::Fork { name: "q".into(), ..Default::default() })
            .map_ok(drop)
            .boxed_local(),
        async { slow.retry(&slow.inspect("p").await?.program).await }.map_ok(drop).boxed_local(),
        slow.rotate_url("p").map_ok(drop).boxed_local(),
        slow.set_secret_of(Some("p"), "KEY", "value".into(), &binding).boxed_local(),
        slow.remove_secret_of("p", "KEY").boxed_local(),
    ];
    for command in commands {
        let replace = async {
            let _hold = held.recv().await;
            direct.stop("p").await.unwrap();
            direct.remove("p").await.unwrap();
            start().await.unwrap()
        };
        let (outcome, successor) = tokio::join!(command, replace);
        let refusal = outcome.unwrap_err();
        assert!(refusal.error.contains("another program's name"), "{refusal:?}");
        assert_eq!(
            direct.find_programs(ProgramQuery::default(), |_| true).await.unwrap(),
            [successor]
        );
    }
}

/// One leader is lost at once, a second after long work, and the third answers.
async fn lose_two_leaders(loss: fn() -> Response) -> Result<(), Refusal> {
    let calls = Arc::new(AtomicUsize::new(0));
    let answer = move || async move {
        match calls.fetch_add(1, Relaxed) {
            0 => loss(),
            1 => {
                sleep(Duration::from_secs(30)).await;
                loss()
            }
            _ => ().into_response(),
        }
    };
    let router = axum::Router::new().route("/v1/format/raise", post(answer));
    let listener = Tcp.listen("127.0.0.1:0").await.unwrap();
    let url = format!("http://127.0.0.1:{}", listener.port());
    tokio::spawn(api::serve(listener, router, Access::token(Secret(TOKEN.into()))));
    client(&[&url]).raise_format().await
}

mod long {
    use super::*;

    #[tokio::test]
    async fn a_long_call_outlives_two_leaders_that_are_lost_far_apart() {
        let told = || {
            RefusalKind::Unavailable
                .because("the leader did not answer: it was replaced")
                .into_response()
        };
        let cut_off = || {
            let body = futures::stream::iter([Err::<Bytes, _>(io::Error::other("killed"))]);
            Body::from_stream(body).into_response()
        };
        tokio::try_join!(lose_two_leaders(told), lose_two_leaders(cut_off)).unwrap();
    }
}

async fn list(url: &str, query: &str) -> Result<Vec<String>, Refusal> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let request = format!(
        "GET /v1/programs{query} HTTP/1.0\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {TOKEN}\r\n\r\n"
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    let (_, body) = answer.split_once("\r\n\r\n").unwrap();
    let programs: Vec<ProgramView> =
        serde_json::from_str(body).map_err(|_| serde_json::from_str::<Refusal>(body).unwrap())?;
    Ok(programs.into_iter().map(|it| it.name).collect())
}

#[tokio::test]
async fn a_limit_on_memory_that_the_module_cannot_reach_is_refused() {
    let rig = Rig::new();
    let (leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (client, _executor) = (client(&[&url]), rig.executor(1));
    until("it joins", async || leader.handle.status().await.unwrap().executors_up == 1).await;
    for (memory, is_refused) in [("3GiB", true), ("2GiB", false)] {
        let manifest = format!("name = 'app'\nmodule = 'a.wasm'\nmemory = '{memory}'");
        let outcome = client.deploy(&Upload { manifest, ..upload("narrow") }).await;
        assert_eq!(outcome.is_err_and(|it| it.to_string().contains("too much")), is_refused);
        assert_eq!(leader.handle.apps().await.unwrap().is_empty(), is_refused);
    }
}

#[tokio::test]
async fn any_controller_lists_all_programs_or_a_filtered_page_of_them() {
    let rig = Rig::new();
    let (leader, leaders_url) = serve(&rig, "c0", Arc::default()).await;
    let (_follower, followers_url) = serve(&rig, "c1", Arc::default()).await;
    let (client, _executor) = (client(&[&leaders_url]), rig.executor(1));
    until("it joins", async || leader.handle.status().await.unwrap().executors_up == 1).await;
    for app in ["even", "odd"] {
        let manifest = format!("name = '{app}'\nmodule = 'a.wasm'");
        client.deploy(&Upload { manifest, ..upload("m") }).await.unwrap();
    }
    let all = Vec::from_iter((0..2 * PAGE_MAX).map(|index| format!("p{index:04}")));
    for (name, app) in all.iter().zip(["even", "odd"].into_iter().cycle()) {
        client
            .start(Start { app: app.into(), name: name.clone(), ..Start::default() })
            .await
            .unwrap();
    }
    for name in ["p0007", "p1998"] {
        client.stop(name).await.unwrap();
    }

    for url in [&leaders_url, &followers_url] {
        assert_eq!(list(url, "").await.unwrap(), all);
        assert_eq!(list(url, "?limit=1500&after=p0009").await.unwrap(), all[10..1510]);
        assert_eq!(list(url, "?app=odd&limit=2&after=p0005").await.unwrap(), ["p0007", "p0009"]);
        assert_eq!(list(url, "?state=exited").await.unwrap(), ["p0007", "p1998"]);
        assert_eq!(list(url, "?state=running&app=even").await.unwrap().len(), PAGE_MAX - 1);
        for none in ["?limit=0", "?app=none", "?after=q"] {
            assert!(list(url, none).await.unwrap().is_empty());
        }
        for wrong in ["?limit=-1", "?state=awake"] {
            assert_eq!(list(url, wrong).await.unwrap_err().kind, RefusalKind::Invalid);
        }
    }
    let paged = client.find_programs(ProgramQuery::default(), |_| true).await.unwrap();
    assert!(paged.iter().map(|it| &it.name).eq(&all));
}

#[tokio::test]
async fn a_drain_is_waited_for_until_its_deadline() {
    let calls = Arc::new(AtomicUsize::new(0));
    let answer = move || async move {
        if calls.fetch_add(1, Relaxed) > 0 {
            return ().into_response();
        }
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(590)).await;
        tokio::time::resume();
        RefusalKind::Pending.because("it still has 1 connections").into_response()
    };
    let router = axum::Router::new().route("/v1/nodes/a/drain", post(answer));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    client(&[&url]).drain("a", &Drain { deadline_ms: Some(600_000), force: false }).await.unwrap();
}

#[tokio::test]
async fn a_call_that_reaches_a_follower_which_is_cut_off_from_the_leader_goes_on_to_that() {
    let rig = Rig::new();
    let url_of = |port: u16| format!("http://127.0.0.1:{port}");
    let dead_link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let leader = rig.controller("c0", &url_of(dead_link.local_addr().unwrap().port())).await;
    until("it leads", async || leader.leads()).await;
    let (_follower, follower_url) = serve(&rig, "c1", Arc::default()).await;
    let listener = Tcp.listen("127.0.0.1:0").await.unwrap();
    let client = client(&[&follower_url, &url_of(listener.port())]);

    // The leader answers the client only once both calls have gone the wrong way.
    let open_leader = async {
        let stuck = [dead_link.accept().await.unwrap(), dead_link.accept().await.unwrap()];
        answer_calls(&rig, &leader, listener, Arc::default(), None);
        stuck
    };
    let calls = async { tokio::join!(client.status(), client.nodes(), open_leader) };
    let (status, nodes, _stuck) =
        tokio::time::timeout(Duration::from_secs(120), calls).await.unwrap();
    assert_eq!(status.unwrap().leader.as_deref(), Some("c0"));
    nodes.unwrap();
}
