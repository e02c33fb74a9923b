//! A model's answer goes on after its connection, its anchor or its executor has gone.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{BackgroundModel, Cluster, guest, wait};
use driftwood_protocol::timeouts::STALL_MAX;

use crate::cluster;

const OPENAI: (&str, &str) = ("openai-responses", "v1/responses");
const GEMINI: (&str, &str) = ("gemini-interactions", "v1beta/interactions");
const PLAIN: (&str, &str) = ("last-event-id", "events");
const ANCHORS: [&str; 2] = ["anchor-0", "anchor-1"];

/// The guest asks the model as one user says, and copies the answer to another. Effects follow the newest
/// user, so the answer comes through an anchor that its reader does not depend on.
struct Scene {
    cluster: Cluster,
    model: BackgroundModel,
    path: &'static str,
}

struct Reader {
    socket: BufReader<TcpStream>,
    text: String,
}

impl Scene {
    fn new((dialect, path): (&str, &'static str)) -> Result<Self> {
        let module = guest::build_wasm("crates/runtime/tests/guests/relay")?;
        let (cluster, model) = (cluster().up()?, BackgroundModel::start()?);
        let (url, key) = (model.url(), BackgroundModel::KEY);
        cluster.deploy(&format!(
            "name = 'relay'\nmodule = {module:?}\nenv = {{ MODEL_URL = '{url}' }}\n\
             [[egress]]\nto = '{url}'\nresume = '{dialect}'\nretry = 'never'\n\
             allow = ['POST /{path}']\nheaders = {{ Authorization = 'Bearer {key}' }}"
        ))?;
        cluster.start("relay", "a", &[])?;
        Ok(Self { cluster, model, path })
    }

    /// Returns once the answer's head has come.
    fn post(&self, anchor: &str, path: &str, body: &str) -> Result<Reader> {
        let url = self.cluster.program("a")?.urls.remove(anchor).context("no URL")?;
        let (host, prefix) = url.trim_start_matches("ws://").split_once('/').context("no path")?;
        let mut socket = TcpStream::connect(host)?;
        socket.set_read_timeout(Some(STALL_MAX))?;
        let (prefix, bytes) = (prefix.trim_end_matches('/'), body.len());
        write!(
            socket,
            "POST /{prefix}/{path} HTTP/1.0\r\nHost: {host}\r\nContent-Length: {bytes}\r\n\r\n{body}"
        )?;
        let (mut socket, mut head) = (BufReader::new(socket), String::new());
        while socket.read_line(&mut head)? > "\r\n".len() {}
        ensure!(head.contains(" 200 "), "{head}");
        Ok(Reader { socket, text: String::new() })
    }

    /// The reader is at the first anchor, and the answer comes through the second.
    fn ask(&self, in_background: bool) -> Result<Reader> {
        let mut reader = self.post(ANCHORS[0], "watch", "")?;
        let question = format!(r#"{{"stream": true, "background": {in_background}}}"#);
        let _asker = self.post(ANCHORS[1], &format!("ask/{}", self.path), &question)?;
        reader.catch_up(&self.model, "the question")?;
        Ok(reader)
    }

    fn survives(
        &self,
        reader: &mut Reader,
        what: &str,
        fault: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let before = self.model.resumptions();
        fault()?;
        reader.catch_up(&self.model, what)?;
        ensure!(self.model.resumptions() > before, "{what} missed the answer");
        Ok(())
    }
}

impl Reader {
    /// Reads well past all that the model has said so far.
    fn catch_up(&mut self, model: &BackgroundModel, what: &str) -> Result<()> {
        let (began, said) = (Instant::now(), model.answers().pop().unwrap_or_default().len());
        while self.events().len() < said + 2000 {
            let count = self.socket.read_line(&mut self.text)?;
            ensure!(count > 0, "the answer ended after {what}: {:?}", self.text.lines().last());
        }
        println!("went on {:.2?} after {what}", began.elapsed());
        Ok(())
    }

    fn events(&self) -> String {
        self.text.replace(BackgroundModel::KEEPALIVE, "")
    }

    fn finish(mut self) -> Result<String> {
        self.socket.read_to_string(&mut self.text)?;
        Ok(self.events())
    }
}

fn answer_has_every_event_once(dialect: (&str, &'static str)) -> Result<()> {
    let scene = Scene::new(dialect)?;
    let Scene { cluster, model, .. } = &scene;
    let mut reader = scene.ask(true)?;
    scene.survives(&mut reader, "the deaths", || {
        cluster.kill_all(&[ANCHORS[1], &cluster.executor_of("a")?])
    })?;
    scene.survives(&mut reader, "a cut", || {
        model.cut();
        Ok(())
    })?;
    model.finish();
    assert_eq!([reader.finish()?], &model.answers()[..]);
    assert_eq!(model.cancelled(), 0);
    Ok(())
}

#[test]
fn an_openai_response_outlives_a_cut_its_anchor_and_its_executor() -> Result<()> {
    answer_has_every_event_once(OPENAI)
}

#[test]
fn a_gemini_interaction_outlives_a_cut_its_anchor_and_its_executor() -> Result<()> {
    answer_has_every_event_once(GEMINI)
}

#[test]
fn events_with_ids_outlive_a_cut_their_anchor_and_their_executor() -> Result<()> {
    answer_has_every_event_once(PLAIN)
}

#[test]
fn an_answer_leaves_an_anchor_that_is_silent_or_drained_or_killed() -> Result<()> {
    let scene = Scene::new(OPENAI)?;
    let Scene { cluster, model, .. } = &scene;
    type Step = fn(&Cluster, &str) -> Result<()>;
    let faults: [(_, Step, Step); 3] = [
        (
            "the drain",
            |it, node| it.cli(&["drain", node, "--deadline", "1"]).map(drop),
            |it, node| it.undrain(node),
        ),
        ("the silence", Cluster::pause, Cluster::resume),
        ("the kill", Cluster::kill, Cluster::restart),
    ];
    for (what, fault, undo) in faults {
        let mut reader = scene.ask(true)?;
        scene.survives(&mut reader, what, || fault(cluster, ANCHORS[1]))?;
        undo(cluster, ANCHORS[1])?;
        wait::until("the anchor to serve", || Ok(scene.post(ANCHORS[1], "ping", "").is_ok()))?;
        model.finish();
        assert_eq!(Some(reader.finish()?), model.answers().pop());
    }
    assert_eq!((model.answers().len(), model.cancelled()), (3, 0));
    Ok(())
}

#[test]
fn a_drain_lets_an_answer_finish_that_its_provider_would_not_go_on_with() -> Result<()> {
    let scene = Scene::new(OPENAI)?;
    let Scene { cluster, model, .. } = &scene;
    let mut reader = scene.ask(true)?;
    model.expire();
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| cluster.cli(&["drain", ANCHORS[1], "--deadline", "120"]));
        wait::until("the drain to begin", || {
            Ok(!cluster.program("a")?.urls.contains_key(ANCHORS[1]))
        })?;
        (0..5).try_for_each(|_| reader.catch_up(model, "the drain"))?;
        model.finish();
        assert_eq!(Some(reader.finish()?), model.answers().pop());
        drain.join().expect("it does not panic").map(drop)
    })
}

#[test]
fn an_answer_that_cannot_go_on_ends_in_an_error_and_an_unwanted_one_is_cancelled() -> Result<()> {
    let scene = Scene::new(OPENAI)?;
    let model = &scene.model;
    for in_background in [true, false] {
        let reader = scene.ask(in_background)?;
        model.expire();
        model.cut();
        let text = reader.finish()?;
        let (events, _) = text.split_once("ERROR ").context("the guest saw a clean end")?;
        assert!(model.answers().pop().is_some_and(|said| said.starts_with(events)));
        assert_eq!(events.ends_with("\n\n"), in_background, "only that is shown in whole events");
        model.finish();
    }
    assert_eq!((model.answers().len(), model.resumptions(), model.cancelled()), (2, 0, 0));

    drop(scene.ask(true)?);
    wait::until("the cancellation", || Ok(model.cancelled() == 1))
}
