//! A program that keeps a list of notes is rewound again and again, while faults aim at each step of that.
//!
//! ```text
//!   users, some of whom resume ─ a note ─▶ the program ─ the note, under a key ─▶ outside:86
//! ```
//!
//! A key begins with the program's uid, and so says in which of its lives a note was taken.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftwood_controller::view::{ProgramState, RefusalKind, Rewind, Rewound, Start};
use driftwood_controller::{Answer, App, Command, Handle};
use driftwood_protocol::egress::split_key;
use driftwood_protocol::rewind::Before;
use driftwood_resuming::carry;
use futures::future::join;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex};

use crate::changes::FAULTS;
use crate::cluster::user_address;
use crate::guest::Build;
use crate::history::{STALL_MAX, head_length, says_undone};
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::peers::bad_network::BadNetwork;
use crate::world::moments::Moment;
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep, tally, timeout, violate};

/// As in `notes.wat`.
const LIST_BYTES: usize = 4096;
const NOTE_BYTES: usize = 8;
const NAME: &str = "notes";
const MANIFEST: &str = "module = ''\nname = 'notes'\negress = [{ to = 'http://outside:86' }]";

static NOTES: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("notes.wat")));

type List = Vec<String>;

#[derive(Default)]
struct Seen {
    /// The key under which each note has come.
    keys: BTreeMap<String, String>,
    /// By uid, the longest list with which a user has been answered.
    lists: BTreeMap<String, List>,
    /// The notes whose users were told that nothing was done, with the statuses.
    undone: BTreeMap<String, u16>,
}

struct Play<'a> {
    operator: &'a Operator,
    seen: Arc<Mutex<Seen>>,
    /// The forks that rewinds have named.
    forks: BTreeSet<String>,
    /// The last turn that any has left behind.
    last_left: u64,
}

pub async fn play(operator: &Operator) {
    let seen = listen();
    operator.execute(Command::Reserve(NOTES.hash.clone(), Default::default())).await;
    operator.cluster.store(&NOTES).await;
    let journal = chance::pick(&["pipelined", "pipelined", "strict"]);
    let manifest = format!("journal = '{journal}'\n{MANIFEST}").parse().expect("it is valid");
    operator.execute(Command::Deploy(App { manifest, module: NOTES.hash.clone() })).await;
    let (app, name, request) = (NAME.into(), NAME.into(), Some("1".into()));
    operator.execute(Command::Start(Start { app, name, request, ..Start::default() })).await;

    let mut play = Play { operator, seen, forks: BTreeSet::new(), last_left: 0 };
    let credential = credential(operator, NAME).await;
    for _ in 0..chance::within(1..4) {
        operator.tasks.spawn(keep_visiting(
            operator.clone(),
            credential.clone(),
            play.seen.clone(),
        ));
    }
    let end = now() + chance::millis(5_000..15_000);
    let nemesis = Nemesis::new(operator.cluster.clone()).aiming_at(&Moment::OF_REWINDS);
    let faults = tokio::spawn(nemesis.random_faults(end, Some(chance::pick(&FAULTS))));
    let rewinds = async {
        while now() < end {
            sleep(chance::millis(0..2_500)).await;
            play.rewind().await;
        }
    };
    _ = join(faults, rewinds).await;
    operator.faults_over.cancel();
    operator.tasks.close();
    operator.tasks.wait().await;
    play.check_end().await;
}

impl Play<'_> {
    /// Asks for the default, and else for one of the choices that it is offered.
    async fn rewind(&mut self) {
        let (uid, mut moment) = (self.uid().await, None);
        let before = self.seen.lock().lists.get(&uid).cloned().unwrap_or_default();
        let rewound = loop {
            let help = match self.ask(moment).await {
                Ok(rewound) => break rewound,
                Err(help) => help,
            };
            if self.uid().await != uid {
                violate(format!("half a rewind: it was refused, and has happened: {help}"));
            }
            let choices = help.split("--before ").skip(1);
            let choices =
                Vec::from_iter(choices.filter_map(|it| it.split(' ').next()?.parse().ok()));
            if choices.is_empty() || moment.is_some() {
                return tally("rewinds refused");
            }
            moment = Some(chance::pick(&choices));
        };
        tally(if moment.is_some() { "rewinds to a chosen turn" } else { "rewinds of a last turn" });
        if self.uid().await == uid || !self.forks.insert(rewound.fork.clone()) {
            violate(format!("half a rewind: {rewound:?} has not happened"));
        }
        if let Some(turns) = rewound.turns {
            if turns.last.0 <= self.last_left && moment.is_none() {
                violate(format!("turn used twice: {turns}, after {}", self.last_left));
            }
            self.last_left = self.last_left.max(turns.last.0);
        }
        // Each note that it lacks was an effect.
        let named = rewound.effects.len() as u64 + rewound.unlisted_effects;
        if let Some(list) = self.read(NAME).await {
            let lacking = before.iter().filter(|it| !list.contains(it)).count() as u64;
            if lacking > named || moment.is_none() && lacking > 1 {
                violate(format!(
                    "lost past: {list:?} lacks {lacking} of {before:?} after {rewound:?}"
                ));
            }
        }
        let all = self.seen.lock().lists.get(&uid).cloned().unwrap_or_default();
        if let Some(kept) = self.read(&rewound.fork).await {
            tally("pasts read in their forks");
            if !kept.starts_with(&all) {
                violate(format!("lost past: {} has {kept:?}, and not {all:?}", rewound.fork));
            }
        }
    }

    /// Repeats one request until it has an answer. A refusal is returned as its advice.
    async fn ask(&self, before: Option<Before>) -> Result<Rewound, String> {
        let how = Rewind { before, paused: false, request: Some(chance::bits().to_string()) };
        tracing::info!("{how:?}");
        let rewind = async |leader: Handle| match leader
            .command(Command::Rewind(NAME.into(), how.clone()))
            .await
        {
            Ok(Answer::Rewound(rewound)) => Ok(Ok(*rewound)),
            Ok(other) => panic!("a rewind was answered with {other:?}"),
            Err(it) if it.kind == RefusalKind::Conflict => {
                Ok(Err(format!("{} {}", it.error, it.help.unwrap_or_default())))
            }
            Err(passing) => Err(passing),
        };
        self.operator.retry("rewind a program", rewind).await
    }

    /// With the faults over, the program can be brought back, and has as many forks as it has had rewinds.
    async fn check_end(&mut self) {
        for _ in 0..10 {
            if self.read(NAME).await.is_some() {
                let names = async |leader: Handle| {
                    leader.command(Command::Enrol).await?;
                    leader.programs(Default::default()).await
                };
                let all = self.operator.retry("list programs", names).await;
                let forks =
                    BTreeSet::from_iter(all.into_iter().map(|it| it.name).filter(|it| it != NAME));
                if forks != self.forks {
                    violate(format!("half a rewind: {forks:?} exist, for {:?}", self.forks));
                }
                return tally("rewound programs that answered in the end");
            }
            self.rewind().await;
        }
        violate("lost program: no rewind brings it back".to_owned());
    }

    /// Nothing, if the program has failed.
    async fn read(&self, name: &str) -> Option<List> {
        let (credential, began) = (credential(self.operator, name).await, now());
        loop {
            let state = async |leader: Handle| Ok(leader.inspect(name).await?.program.state);
            match self.operator.retry("inspect a program", state).await {
                ProgramState::Failed => return None,
                ProgramState::Diverged => violate(format!("lost program: {name} has diverged")),
                _ => {}
            }
            if let Some(list) = visit(self.operator, &credential, "READONLY", false).await {
                return Some(list);
            }
            let since = self.operator.cluster.history().impairments.commands_count_from();
            if now() > began.max(since) + 3 * STALL_MAX {
                violate(format!("stall: {name} does not answer"));
                return None;
            }
            sleep(chance::millis(50..500)).await;
        }
    }

    /// As the metadata store has it.
    async fn uid(&self) -> String {
        let uid = async |leader: Handle| {
            let uid = leader.past(NAME).await?.spec.uid.clone();
            leader.command(Command::Enrol).await.map(|_| uid)
        };
        self.operator.retry("read a spec", uid).await
    }
}

pub async fn credential(operator: &Operator, name: &str) -> String {
    let url = async |leader: Handle| {
        let url = leader.inspect(name).await?.program.urls.pop_first();
        Ok(url.ok_or(RefusalKind::Pending.because("it has none"))?.1)
    };
    let url = operator.retry("find a program's URL", url).await;
    url.split('/').nth(3).expect("a URL has a credential").to_owned()
}

async fn keep_visiting(operator: Operator, credential: String, seen: Arc<Mutex<Seen>>) {
    while !operator.faults_over.is_cancelled() {
        let kind = if chance::one_in(12) { 'X' } else { 'N' };
        let note = format!("{kind}{:07x}", chance::bits() >> 36);
        match ask(&operator, &credential, &note, chance::one_in(2)).await {
            Some(Ok(list)) => seen.lock().handle_answer(&note, list),
            Some(Err(status)) if says_undone(status) => seen.lock().handle_refusal(&note, status),
            Some(Err(_)) | None => {}
        }
        sleep(chance::millis(200..1_500)).await;
    }
}

pub async fn visit(
    operator: &Operator,
    credential: &str,
    note: &str,
    resumes: bool,
) -> Option<List> {
    ask(operator, credential, note, resumes).await?.ok()
}

/// The error is the status of any other answer.
async fn ask(
    operator: &Operator,
    credential: &str,
    note: &str,
    resumes: bool,
) -> Option<Result<List, u16>> {
    let anchors = operator.cluster.all(Host::Anchor);
    let request = format!("GET /{credential}/{note} HTTP/1.1\r\nHost: anchor\r\n\r\n");
    let answer = async {
        if !resumes {
            let stream = net::connect(&user_address(chance::pick(&anchors))).await.ok()?;
            return exchange(stream, &request).await;
        }
        let ((near, far), network) = (duplex(64 << 10), BadNetwork::new(anchors, Arc::default()));
        let secret = format!("{:016x}{:016x}", chance::bits(), chance::bits());
        tokio::spawn(async move { carry(far, secret, &network).await });
        exchange(near, &request).await
    };
    timeout(STALL_MAX, answer).await?
}

async fn exchange(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: &str,
) -> Option<Result<List, u16>> {
    stream.write_all(request.as_bytes()).await.ok()?;
    let mut answer = Vec::with_capacity(2 * LIST_BYTES);
    while stream.read_buf(&mut answer).await.ok()? > 0 {
        let Some(head) = head_length(&answer) else { continue };
        match str::from_utf8(answer.get(9..12)?).ok()?.parse().ok()? {
            200 => {}
            status => return Some(Err(status)),
        }
        if let Some(body) = answer.get(head..head + LIST_BYTES) {
            let notes = body.chunks(NOTE_BYTES).take_while(|it| it[0] != 0);
            return Some(Ok(notes.map(|it| String::from_utf8_lossy(it).into()).collect()));
        }
    }
    None
}

impl Seen {
    fn handle_post(&mut self, note: &str, key: &str) {
        if self.keys.iter().any(|(other, its)| its == key && other != note) {
            violate(format!("changed effect: the key {key} was used for two requests"));
        }
        if self.keys.insert(note.to_owned(), key.to_owned()).is_some_and(|first| first != key) {
            violate(format!("repeated request: {note} was carried out twice"));
        }
        self.check_undone(note);
    }

    fn handle_refusal(&mut self, note: &str, status: u16) {
        tally("requests said to be undone");
        self.undone.insert(note.to_owned(), status);
        self.check_undone(note);
    }

    fn check_undone(&self, note: &str) {
        if let Some(status) = self.undone.get(note).filter(|_| self.keys.contains_key(note)) {
            violate(format!("false refusal: {note} got a {status}, and was carried out"));
        }
    }

    /// Within one life, a list only grows.
    fn handle_answer(&mut self, note: &str, list: List) {
        tally("notes taken");
        if BTreeSet::from_iter(&list).len() < list.len() {
            violate(format!("repeated request: {list:?} has a note twice"));
        }
        let Some((uid, _)) = self.keys.get(note).and_then(|key| split_key(key)) else { return };
        let longest = self.lists.entry(uid.to_owned()).or_default();
        if list.starts_with(longest) {
            *longest = list;
        } else if !longest.starts_with(&list) {
            violate(format!("fork: {list:?} does not follow {longest:?}, with no rewind between"));
        }
    }
}

fn listen() -> Arc<Mutex<Seen>> {
    let (seen, mut listener) = (Arc::<Mutex<Seen>>::default(), net::listen("outside:86"));
    let shared = seen.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(take_posts(listener.next().await, shared.clone()));
        }
    });
    seen
}

async fn take_posts(mut stream: Stream, seen: Arc<Mutex<Seen>>) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        let text = String::from_utf8_lossy(&request).into_owned();
        let Some((head, note)) = text.split_once("\r\n\r\n").filter(|it| it.1.len() == NOTE_BYTES)
        else {
            continue;
        };
        let key = head.lines().find_map(|line| line.strip_prefix("Idempotency-Key: "));
        seen.lock().handle_post(note, key.unwrap_or_default());
        request.clear();
        sleep(Duration::from_millis(chance::within(0..chance::pick(&[20, 20, 600])))).await;
        stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
    }
    Ok(())
}
