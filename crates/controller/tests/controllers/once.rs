//! Tries of a command that arrive late, or whose answers are lost.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use driftwood_controller::Command;
use driftwood_controller::api::Client;
use driftwood_controller::view::RefusalKind::{Conflict, NotFound, Unavailable};
use driftwood_controller::view::{Drain, Fork, ProgramQuery, Quota, Refusal, TokenRole, Upgrade};
use driftwood_protocol::control::Binding;
use driftwood_protocol::copy;
use http::{Method, StatusCode};
use hyper_util::rt::TokioExecutor;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::api::{TOKEN, client, serve, upload};
use crate::rig::{Rig, Running, until};
use crate::teams::{call, manifest, start, token};

/// A try of a command, and where its caller waits for the answer.
type Try = (http::Request<Bytes>, oneshot::Sender<Response>);

struct Scene {
    rig: Rig,
    leader: Running,
    /// The follower's.
    url: String,
    direct: Client,
    /// Each try of its commands goes to `tries`.
    unlucky: Client,
    tries: tokio::sync::Mutex<mpsc::UnboundedReceiver<Try>>,
}

async fn deliver(url: &str, mut request: http::Request<Bytes>) -> Response {
    *request.uri_mut() = format!("{url}{}", request.uri()).parse().unwrap();
    let client = hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build_http();
    client.request(request.map(Body::from)).await.unwrap().map(Body::new)
}

fn lost() -> Response {
    Unavailable.because("lost on purpose").into_response()
}

impl Scene {
    async fn new() -> Self {
        let rig = Rig::new();
        let (leader, _) = serve(&rig, "c0", Arc::default()).await;
        let (_, url) = serve(&rig, "c1", Arc::default()).await;
        let ((announce, tries), api) = (mpsc::unbounded_channel(), url.clone());
        let proxy = axum::Router::new().fallback(async move |request: Request| {
            let (head, body) = request.into_parts();
            let request = http::Request::from_parts(head, to_bytes(body, 1 << 20).await.unwrap());
            if request.method() == Method::GET {
                return deliver(&api, request).await;
            }
            let (reply, answer) = oneshot::channel();
            announce.send((request, reply)).unwrap();
            answer.await.unwrap()
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let unlucky = client(&[&format!("http://{}", listener.local_addr().unwrap())]);
        tokio::spawn(axum::serve(listener, proxy).into_future());
        let (direct, _) = (client(&[&url]), [1, 2, 3].map(|boot| rig.executor(boot)));
        until("executors join", async || direct.status().await.unwrap().executors_up == 3).await;
        direct.deploy(&upload("m")).await.unwrap();
        direct.start(start("chat", "p")).await.unwrap();
        Self { rig, leader, url, direct, unlucky, tries: tries.into() }
    }

    /// Runs a command of `unlucky`, whose tries are answered by `answer`.
    async fn run<T>(
        &self,
        command: impl Future<Output = T>,
        mut answer: impl AsyncFnMut(http::Request<Bytes>) -> Response,
    ) -> T {
        // So that its first try has a stamp that is good.
        self.unlucky.nodes().await.unwrap();
        let (mut tries, mut command) = (self.tries.lock().await, std::pin::pin!(command));
        loop {
            tokio::select! {
                outcome = &mut command => return outcome,
                Some((request, reply)) = tries.recv() => drop(reply.send(answer(request).await)),
            }
        }
    }

    /// The command's first try arrives only after the command and `next` have returned.
    async fn delay<T, U>(
        &self,
        command: impl Future<Output = Result<T, Refusal>>,
        next: impl Future<Output = Result<U, Refusal>>,
    ) -> Result<T, Refusal> {
        let mut late = None;
        let hold_first = async |request| match late {
            Some(_) => deliver(&self.url, request).await,
            None => {
                late = Some(request);
                lost()
            }
        };
        let outcome = self.run(command, hold_first).await;
        next.await.unwrap();
        let (late, before) = (late.unwrap(), self.state().await);
        assert!(!deliver(&self.url, late.clone()).await.status().is_success(), "{late:?}");
        assert_eq!(self.state().await, before, "{late:?}");
        outcome
    }

    /// The answer to its first try is lost, and `meanwhile` comes before the second, which must change nothing.
    async fn repeat<T, U>(
        &self,
        command: impl Future<Output = Result<T, Refusal>>,
        meanwhile: impl Future<Output = Result<U, Refusal>>,
    ) -> Result<T, Refusal> {
        let (mut meanwhile, mut before) = (Some(meanwhile), String::new());
        let lose_first = async |request| {
            let answer = deliver(&self.url, request).await;
            let Some(meanwhile) = meanwhile.take_if(|_| answer.status().is_success()) else {
                return answer;
            };
            meanwhile.await.unwrap();
            before = self.state().await;
            lost()
        };
        let outcome = self.run(command, lose_first).await;
        assert_eq!(self.state().await, before);
        outcome
    }

    async fn lose_leader(&self) -> Result<(), Refusal> {
        self.leader.task.abort();
        let leader = async || self.direct.status().await.unwrap().leader;
        until("the follower leads", async || leader().await.as_deref() == Some("c1")).await;
        Ok(())
    }

    async fn state(&self) -> String {
        let it = &self.direct;
        let programs = it.find_programs(ProgramQuery::default(), |_| true).await.unwrap();
        let programs = Vec::from_iter(
            programs.iter().map(|it| (it.id, it.url_generation, it.revision, &it.outcome)),
        );
        let apps =
            Vec::from_iter(it.apps().await.unwrap().into_iter().map(|it| (it.name, it.revision)));
        let settings = self.rig.stores().metadata.get("cluster/settings").await.unwrap().unwrap();
        let settings: serde_json::Value = serde_json::from_slice(&settings.value[3..]).unwrap();
        let settings = ["drained", "cordoned", "quotas"].map(|it| &settings[it]);
        let (secrets, tokens) = (it.secrets().await.unwrap(), it.tokens().await.unwrap());
        format!("{programs:?} {apps:?} {settings:?} {secrets:?} {tokens:?}")
    }

    async fn delete(&self, program: &str) -> Result<(), Refusal> {
        self.direct.remove(&self.direct.stop(program).await?).await
    }

    /// The name of an executor that `p` is not on.
    async fn spare(&self) -> &str {
        let owner = self.direct.inspect("p").await.unwrap().program.executor;
        if owner.as_deref() == Some("e1") { "e2" } else { "e1" }
    }
}

fn quota(programs: u64) -> Quota {
    Quota { programs: Some(programs), memory_bytes: None, turns: None }
}

fn for_app(app: &str) -> Binding {
    Binding { apps: [app.into()].into(), ..Binding::default() }
}

#[tokio::test]
async fn a_try_that_was_given_up_undoes_no_later_command() {
    let scene = Scene::new().await;
    let (Scene { direct, unlucky, .. }, [a, b]) = (&scene, ["a", "b"].map(for_app));
    let set = || direct.set_secret("K", "new".into(), &b);
    scene.delay(unlucky.set_secret("K", "old".into(), &a), set()).await.unwrap();
    scene.delay(unlucky.remove_secret("K"), set()).await.unwrap();
    scene.delay(unlucky.deploy(&upload("n")), direct.deploy(&upload("o"))).await.unwrap();
    scene.delay(unlucky.set_cordon("e1", true), direct.set_cordon("e1", false)).await.unwrap();
    let (spare, drain) = (scene.spare().await, Drain { force: true, ..Drain::default() });
    scene.delay(unlucky.drain(spare, &drain), direct.undrain(spare)).await.unwrap();
    scene.delay(unlucky.start(start("chat", "q")), scene.delete("q")).await.unwrap();
    scene.delay(unlucky.rotate_url("p"), direct.nodes()).await.unwrap();
    let program = direct.inspect("p").await.unwrap().program;
    let copy = async |client: &Client| {
        let work = copy::Work::Write(vec![("/tmp/a".into(), copy::Change::Directory)]);
        client.copy(&program, &copy::Request { id: 1, work }, &Default::default()).await
    };
    scene.delay(copy(unlucky), copy(direct)).await.unwrap();

    let mistyped = scene.delay(unlucky.remove_secret("L"), direct.set_secret("L", "x".into(), &a));
    assert_eq!(mistyped.await.unwrap_err().kind, NotFound);
    let next = async { direct.set_quota("a", quota(2)).await.and(scene.lose_leader().await) };
    scene.delay(unlucky.set_quota("a", quota(1)), next).await.unwrap();
}

#[tokio::test]
async fn a_repeat_gets_its_commands_outcome_and_undoes_nothing_that_came_between() {
    let scene = Scene::new().await;
    let (Scene { direct, unlucky, .. }, [a, b]) = (&scene, ["a", "b"].map(for_app));
    let set = || direct.set_secret("K", "new".into(), &b);
    scene.repeat(unlucky.set_secret("K", "old".into(), &a), set()).await.unwrap();
    scene.repeat(unlucky.remove_secret("K"), set()).await.unwrap();
    scene.repeat(unlucky.remove_secret("K"), direct.nodes()).await.unwrap();
    scene.repeat(unlucky.deploy(&upload("n")), direct.deploy(&upload("o"))).await.unwrap();
    direct.deploy(&manifest("a", "")).await.unwrap();
    scene.repeat(unlucky.remove_app("a"), direct.deploy(&manifest("a", ""))).await.unwrap();
    scene.repeat(unlucky.set_quota("a", quota(1)), direct.set_quota("a", quota(2))).await.unwrap();
    assert_eq!(
        scene.repeat(unlucky.rotate_url("p"), direct.nodes()).await.unwrap().url_generation,
        1
    );
    let gone = scene.repeat(unlucky.start(start("chat", "q")), scene.delete("q")).await;
    assert_eq!(gone.unwrap_err().kind, Conflict);

    let create = async { Ok(token(unlucky, TokenRole::Admin, &[]).await) };
    let made = scene.repeat(create, scene.lose_leader()).await.unwrap();
    assert_eq!(call(&scene.url, &made.token, "GET /v1/tokens").await.0, StatusCode::OK);
    scene.repeat(unlucky.revoke_token(&made.details.id), direct.nodes()).await.unwrap();
}

#[tokio::test]
async fn a_repeat_makes_no_second_fork_and_touches_no_later_program_or_revision() {
    let scene = Scene::new().await;
    let Scene { direct, unlucky, leader, .. } = &scene;
    let fork = Fork { name: "q".into(), ..Fork::default() };
    // Like a lifetime, this leaves nothing in the audit log.
    let expire = async {
        leader.handle.command(Command::Stop("q".into())).await?;
        leader.handle.command(Command::Remove("q".into())).await
    };
    assert_eq!(scene.repeat(unlucky.fork("p", fork), expire).await.unwrap_err().kind, Conflict);

    let [second, third] = ["memory = '2GiB'", "memory = '3GiB'"].map(|it| manifest("chat", it));
    direct.deploy(&second).await.unwrap();
    scene.repeat(unlucky.upgrade("p", &Upgrade::default()), direct.deploy(&third)).await.unwrap();

    let stop = http::Request::post("/v1/programs/p/stop").header("Driftwood-Call", "1");
    let stop = stop.header("Authorization", format!("Bearer {TOKEN}")).body(Bytes::new()).unwrap();
    assert_eq!(deliver(&scene.url, stop.clone()).await.status(), StatusCode::OK);
    direct.remove("p").await.unwrap();
    direct.start(start("chat", "p")).await.unwrap();
    assert_eq!(deliver(&scene.url, stop).await.status(), StatusCode::NOT_FOUND);
}

#[tokio::test]
async fn commands_that_race_for_one_target_are_each_carried_out_once() {
    let Scene { direct, .. } = Scene::new().await;
    direct.stop("p").await.unwrap();
    futures::future::try_join_all((0..16).map(|_| direct.rotate_url("p"))).await.unwrap();
    assert_eq!(direct.inspect("p").await.unwrap().program.url_generation, 16);
}

#[tokio::test]
async fn a_call_with_no_stamp_is_not_refused_because_it_is_anothers_turn() {
    let scene = Scene::new().await;
    scene.direct.set_secret("S", "s".into(), &Binding::default()).await.unwrap();
    let remove = async |headers: &[(&str, &str)]| {
        let request = http::Request::delete("/v1/secrets/S")
            .header("authorization", format!("Bearer {TOKEN}"));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        deliver(&scene.url, request.body(Bytes::new()).unwrap()).await.status()
    };
    // The other keeps its place while it keeps trying, and is senior after a second.
    let began_at = tokio::time::Instant::now();
    while began_at.elapsed() < std::time::Duration::from_secs(2) {
        assert!(!remove(&[("driftwood-call", "1"), ("driftwood-stamp", "0")]).await.is_success());
    }
    assert!(remove(&[]).await.is_success());
}
