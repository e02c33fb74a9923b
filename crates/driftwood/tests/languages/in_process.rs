//! A built project in this process, where a test plays its anchor and can see inside it.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use driftwood_protocol::stream::{Ending, Sender};
use driftwood_protocol::{Spec, StreamId};
use driftwood_runtime::{Code, Engine, Files, prepare};

use crate::project::Project;
use crate::rig::{ANCHOR, FakeWorld, Peer, Rig, egress, spec};

pub fn compile(project: &Project) -> Result<Code> {
    project.build()?;
    let module = prepare(&fs::read(project.path("agent.wasm"))?, &Files::default())?;
    let engine = Engine::new();
    Ok(engine.load(&engine.compile(&module)?)?)
}

pub struct InProcess {
    pub rig: Rig,
    requests: u64,
}

impl InProcess {
    /// It may reach `http://model` and `https://bank`.
    pub fn start(project: &Project, env: &[(&str, &str)]) -> Result<Self> {
        let code = compile(project)?;
        let env = env.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let mut agent = Self {
            rig: Rig::new(&code, Spec { env, ..spec() }, FakeWorld::running()),
            requests: 0,
        };
        agent.run_until_idle();
        Ok(agent)
    }

    /// Runs it until it waits for more than a moment, and forgets the journal and the streams that have ended.
    fn run_until_idle(&mut self) {
        self.rig.run_until_idle();
        self.rig.world.advance(Duration::from_millis(2));
        self.rig.run_until_idle();
        self.rig.chunks.clear();
        self.rig.peers.retain(|_, peer| peer.final_frame.is_none());
    }

    pub fn send(&mut self, stream: StreamId, bytes: &[u8]) {
        self.act(stream, |sender| sender.write(bytes));
    }

    pub fn end(&mut self, stream: StreamId, last_bytes: &[u8], ending: Ending) {
        self.act(stream, |sender| {
            sender.write(last_bytes);
            sender.end(ending);
        });
    }

    /// Does nothing if the program has given the stream up.
    fn act(&mut self, stream: StreamId, act: impl FnOnce(&mut Sender)) {
        if let Some(peer) = self.rig.peers.get_mut(&stream) {
            act(&mut peer.sender);
            self.run_until_idle();
        }
    }

    /// Says that its server has the last request, if the program has closed that. Later ones wait for this.
    fn give_receipt(&mut self) {
        let stream = egress(ANCHOR, self.requests);
        let is_closed = |it: &Peer| it.sender.is_open() && !it.notices.is_empty();
        if self.rig.peers.get(&stream).is_some_and(is_closed) {
            self.end(stream, b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n", Ending::Clean);
        }
    }

    pub fn next_request(&mut self) -> Result<(StreamId, String)> {
        self.give_receipt();
        self.requests += 1;
        let stream = egress(ANCHOR, self.requests);
        let said = String::from_utf8_lossy(&self.rig.stderr);
        ensure!(self.rig.peers.contains_key(&stream), "it made no request, and said: {said}");
        Ok((stream, self.read(stream)))
    }

    /// With `?` for whatever is not UTF-8.
    pub fn read(&mut self, stream: StreamId) -> String {
        let Some(Peer { receiver, .. }) = self.rig.peers.get_mut(&stream) else {
            return String::new();
        };
        let text = String::from_utf8_lossy(receiver.unread()).replace('\u{fffd}', "?");
        receiver.consume(receiver.unread().len());
        text
    }

    /// Of its linear memory, and of all else in a checkpoint.
    pub fn sizes(&mut self) -> (usize, usize) {
        assert!(self.rig.checkpoint());
        (self.rig.program.memory_bytes(), self.rig.image().state().len())
    }
}
