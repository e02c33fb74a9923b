//! Calls the API through whichever controller answers, and repeats a call until its result is
//! known. Every try has the call's id and the last stamp that a leader gave, so that only one takes effect.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use driftwood_net::SharedKey;
use driftwood_protocol::control::Assignment;
use driftwood_protocol::control::Binding;
use driftwood_protocol::copy::{self, Encoded, FORGOTTEN, Mark};
use driftwood_protocol::naming::escape;
use driftwood_protocol::overlay::Project;
use driftwood_protocol::ticket::{IssuedTicket, TicketRequest};
use driftwood_protocol::{Boot, FormatLevel, Offset, Position, ProgramId};
use driftwood_tls::Connector;
use futures::TryStreamExt;
use futures::future::select_ok;
use futures::stream::BoxStream;
use http::header::AUTHORIZATION;
use http::{Method, Request, Response};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::patience::{PENDING_FOR_MAX, Patience, Try};
use super::replay::ENTRIES_MAX;
use super::transport::{Broken, Transport};
use super::{
    CALL_HEADER, END_HEADER, ENDED_HEADER, OFFSET_HEADER, READS_HEADER, STAMP_HEADER, Upload,
};
use crate::records::to_json;
use crate::view::RefusalKind::{Invalid, NotFound, Unavailable};
use crate::view::{
    AppView, Drain, Event, Inspection, KeyView, KeysView, Migrate, NodeView, ProblemKind,
    ProgramQuery, ProgramView, SecretView,
};
use crate::view::{
    Fork, Forked, Refusal, Release, Retry, Rewind, Rewound, Start, StatusView, StreamView,
    TurnView, Upgrade,
};
use crate::view::{Replaying, TracedTurn, TurnList, TurnQuery};
use crate::{check_name, check_program_name};

const RETRY_AFTER: Duration = Duration::from_millis(100);
const MAY_BE_DONE: &str = "an earlier try, whose answer was lost, may have removed it";

/// A client of one cluster's controllers.
#[derive(Clone, Debug)]
pub struct Client {
    apis: Vec<String>,
    token: Option<String>,
    transport: Transport,
    stamp: Arc<AtomicU64>,
    /// How long a command may be pending.
    patience: Duration,
}

/// Marks the answer to a call of which an earlier try may have acted.
#[derive(Clone)]
struct Repeated;

/// A stretch of a program's stdout and stderr.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Console {
    /// Where it starts, which is later than was asked for if some has been overwritten.
    pub from: Offset,
    /// Where to go on.
    pub next: Offset,
    /// The output.
    pub bytes: Bytes,
    /// Whether that was the last.
    pub has_ended: bool,
    /// It differs after each rewind, which sets the offsets back.
    pub rewind: String,
}

/// The program that a command is for: one that has been seen, or whichever has a name when the
/// command begins.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    name: &'a str,
    id: Option<ProgramId>,
}

impl<'a, T: AsRef<str> + ?Sized> From<&'a T> for Target<'a> {
    fn from(name: &'a T) -> Self {
        Self { name: name.as_ref(), id: None }
    }
}

impl<'a> From<&'a ProgramView> for Target<'a> {
    fn from(program: &'a ProgramView) -> Self {
        Self { name: &program.name, id: Some(program.id) }
    }
}

impl Client {
    /// For the controllers at these base URLs, of which there is at least one.
    pub fn new(apis: Vec<String>, token: Option<String>) -> Self {
        assert!(!apis.is_empty(), "a client needs a controller");
        Self {
            apis,
            token,
            transport: Transport::new(&Connector::default()),
            stamp: Arc::default(),
            patience: PENDING_FOR_MAX,
        }
    }

    /// Verifies the certificates of `https://` controllers with `tls`. Without it, none is trusted.
    #[must_use]
    pub fn with_tls(self, tls: &Connector) -> Self {
        Self { transport: self.transport.with_tls(tls), ..self }
    }

    /// Sends nothing to an `http://` controller until it has proved that it has this key, if any.
    #[must_use]
    pub fn with_node_key(self, key: Option<SharedKey>) -> Self {
        Self { transport: self.transport.with_node_key(key), ..self }
    }

    /// A token that opens only the controller at `api`, and only until that ends.
    pub async fn temporary_token(&self, api: &str) -> Result<String, Refusal> {
        Self { apis: vec![api.to_owned()], ..self.clone() }.get("/v1/temporary-token").await
    }

    /// The base URL of a controller that answers, or else the first.
    pub async fn live_api(&self) -> &str {
        &self.apis[self.first_to_answer().await]
    }

    /// The cluster in brief.
    pub async fn status(&self) -> Result<StatusView, Refusal> {
        let status: StatusView = self.get("/v1/status").await?;
        let is_leaderless =
            |it: &StatusView| it.problem_details.iter().any(|it| it.kind == ProblemKind::NoLeader);
        if self.apis.len() == 1 || !is_leaderless(&status) {
            return Ok(status);
        }
        // The one that answered may only be cut off from the leader.
        let answers = self.apis.iter().map(|api| {
            Box::pin(async move {
                let request = self.request(&Method::GET, api, "/v1/status", Bytes::new());
                let answer = self.transport.exchange_while_alive(api, request.map_err(drop)?).await;
                answer.ok().and_then(|it| parse(&it).ok()).filter(|it| !is_leaderless(it)).ok_or(())
            })
        });
        Ok(select_ok(answers).await.map_or(status, |(better, _)| better))
    }

    /// Every node.
    pub async fn nodes(&self) -> Result<Vec<NodeView>, Refusal> {
        self.get("/v1/nodes").await
    }

    /// Every app.
    pub async fn apps(&self) -> Result<Vec<AppView>, Refusal> {
        self.get("/v1/apps").await
    }

    /// The programs that `query` asks for, by name, in pages of which the last may be empty.
    pub fn programs(
        &self,
        query: ProgramQuery,
    ) -> BoxStream<'_, Result<Vec<ProgramView>, Refusal>> {
        let next = move |rest: Option<ProgramQuery>| async move {
            let Some(query) = rest else { return Ok(None) };
            let page: Vec<ProgramView> = self.get(&query.first_page().path()).await?;
            let rest = query.rest(&page);
            Ok(Some((page, rest)))
        };
        Box::pin(futures::stream::try_unfold(Some(query), next))
    }

    /// Those of them that `is_wanted`, without their URLs.
    pub async fn find_programs(
        &self,
        query: ProgramQuery,
        is_wanted: impl Fn(&ProgramView) -> bool,
    ) -> Result<Vec<ProgramView>, Refusal> {
        let (mut pages, mut found) =
            (self.programs(ProgramQuery { urls: Some(false), ..query }), Vec::new());
        while let Some(page) = pages.try_next().await? {
            found.extend(page.into_iter().filter(&is_wanted));
        }
        Ok(found)
    }

    /// The recent events.
    pub async fn events(&self) -> Result<Vec<Event>, Refusal> {
        self.get("/v1/events").await
    }

    /// The secrets, without their values.
    pub async fn secrets(&self) -> Result<Vec<SecretView>, Refusal> {
        self.get("/v1/secrets").await
    }

    /// The keys, without their values. If there are several, the stores are read to count their uses.
    pub async fn keys(&self) -> Result<KeysView, Refusal> {
        self.get("/v1/keys").await
    }

    /// Returns a new key, once every executor encrypts with it.
    pub async fn rotate_key(&self) -> Result<KeyView, Refusal> {
        parse(&self.call(Method::POST, "/v1/keys/rotate", Bytes::new()).await?)
    }

    /// Deletes the keys that nothing stored needs, and returns the others.
    pub async fn retire_keys(&self) -> Result<KeysView, Refusal> {
        parse(&self.call(Method::POST, "/v1/keys/retire", Bytes::new()).await?)
    }

    /// One program in full.
    pub async fn inspect(&self, name: &str) -> Result<Inspection, Refusal> {
        self.get(&program_path(name, "")?).await
    }

    /// A program's connections and effects. It waits while the program is between executors.
    pub async fn streams(&self, name: &str) -> Result<Vec<StreamView>, Refusal> {
        self.get(&program_path(name, "/streams")?).await
    }

    /// Its last turn, if it has had one and is on an executor. It waits as [`Self::streams`] does.
    pub async fn last_turn(&self, name: &str) -> Result<Option<TurnView>, Refusal> {
        self.get(&program_path(name, "/turn")?).await
    }

    /// Some of its turns, with their calls.
    pub async fn turns(
        &self,
        program: &ProgramView,
        query: &TurnQuery,
    ) -> Result<TurnList, Refusal> {
        let TurnQuery { since, after, before, limit } = query;
        let mut path = self.path_to(program.into(), "/turns").await?;
        path.extend(since.as_ref().map(|it| format!("&since={}", escape(it))));
        path.extend(after.map(|it| format!("&after={it}")));
        path.extend(before.map(|it| format!("&before={it}")));
        path.extend(limit.map(|it| format!("&limit={it}")));
        self.get(&path).await
    }

    /// One turn, with all that was said in it. If the replay takes a while, `tell` hears how many per cent are done.
    pub async fn turn(
        &self,
        program: &ProgramView,
        number: u64,
        tell: impl Fn(u8),
    ) -> Result<TracedTurn, Refusal> {
        let first =
            self.path_to(program.into(), &format!("/turns/{number}")).await? + "&progress=true";
        let mut path = first.clone();
        loop {
            let answer = self.call(Method::GET, &path, Bytes::new()).await?;
            if answer.status() != http::StatusCode::ACCEPTED {
                return parse(&answer);
            }
            let Replaying { percent, reading } = parse(&answer)?;
            path = format!("{first}&reading={}", escape(&reading));
            tell(percent);
        }
    }

    /// One step of `driftwood cp`. It waits while the program is between executors. `mark` is kept from
    /// one step to the next.
    pub async fn copy(
        &self,
        program: &ProgramView,
        request: &copy::Request,
        mark: &Cell<Option<Mark>>,
    ) -> Result<copy::Reply, Refusal> {
        let path = self.path_to(program.into(), "/copy").await?;
        let reply = loop {
            let answer =
                self.call(Method::POST, &path, Encoded::marked(request, mark.get()).0).await?;
            let is_repeat = answer.extensions().get::<Repeated>().is_some();
            let (reply, next) = Encoded(answer.into_body()).decode_marked::<copy::Reply>().unzip();
            mark.set(next.flatten());
            // If no earlier try can have arrived, the mark was merely old.
            if is_repeat || reply.as_ref().is_none_or(|it| it.outcome != Err(FORGOTTEN.into())) {
                break reply.filter(|reply| reply.id == request.id);
            }
        };
        reply.ok_or_else(|| Unavailable.because("its executor answered another question"))
    }

    /// A program's spec, and a history whose spans are all closed.
    pub async fn past(&self, name: &str) -> Result<Assignment, Refusal> {
        self.get(&program_path(name, "/past")?).await
    }

    /// A module or a layer, by its key in the checkpoint store.
    pub async fn object(&self, key: &str) -> Result<Bytes, Refusal> {
        Ok(self.call(Method::GET, &format!("/v1/objects/{key}"), Bytes::new()).await?.into_body())
    }

    /// The first of the entries in `range` of a log: as many as one call returns.
    pub async fn entries(&self, log: Boot, range: Range<Position>) -> Result<Vec<Bytes>, Refusal> {
        let to = range.end.0.min(range.start.0.saturating_add(ENTRIES_MAX));
        let path = format!("/v1/journal/{}?from={}&to={to}", log.0, range.start);
        postcard::from_bytes(self.call(Method::GET, &path, Bytes::new()).await?.body())
            .map_err(|error| Invalid.because(format!("cannot read the journal's entries: {error}")))
    }

    /// Returns once every live executor can run the app.
    pub async fn deploy(&self, upload: &Upload) -> Result<AppView, Refusal> {
        self.deploy_for(None, upload).await
    }

    /// The same as a canary, if a share of the app's programs is given.
    pub async fn deploy_for(
        &self,
        share: Option<crate::view::Share>,
        upload: &Upload,
    ) -> Result<AppView, Refusal> {
        // Any answer brings a stamp, without which the upload would be sent twice.
        let apps = self.apps().await?;
        let name = upload.manifest.parse::<crate::Manifest>().map(|it| it.name).ok();
        let has_base = |it: &AppView| Some(&it.name) == name.as_ref() && it.module.base().is_some();
        if let Some(project) = Project::of(&upload.wasm).filter(|_| apps.iter().any(has_base)) {
            match self
                .upload(share, &Upload { wasm: project.abridged().into(), ..upload.clone() })
                .await
            {
                Err(refusal) if refusal.kind == NotFound => {}
                outcome => return outcome,
            }
        }
        self.upload(share, upload).await
    }

    async fn upload(
        &self,
        share: Option<crate::view::Share>,
        upload: &Upload,
    ) -> Result<AppView, Refusal> {
        let query = share.map(|it| format!("?canary={}", f64::from(it))).unwrap_or_default();
        let body = postcard::to_stdvec(upload).expect("an upload is plain data");
        parse(&self.call(Method::POST, &format!("/v1/apps{query}"), body.into()).await?)
    }

    /// Removes an app that has no programs.
    pub async fn remove_app(&self, app: &str) -> Result<(), Refusal> {
        check_name("an app", app)?;
        self.call(Method::DELETE, &format!("/v1/apps/{app}"), Bytes::new()).await.map(drop)
    }

    /// Returns once the program is live, or has ended.
    pub async fn start(&self, mut start: Start) -> Result<ProgramView, Refusal> {
        start.request.get_or_insert_with(|| format!("{:032x}", rand::random::<u128>()));
        parse(&self.call(Method::POST, "/v1/programs", to_json(&start)).await?)
    }

    /// Returns once the program is live on `to`, or on any other executor.
    pub async fn migrate(&self, name: &str, to: Option<String>) -> Result<ProgramView, Refusal> {
        let program = self.inspect(name).await?.program;
        let body = to_json(&Migrate { to, from_epoch: Some(program.epoch) });
        self.act_on(&program, "/migrate", body).await
    }

    /// Returns once the program is live with its app's latest deployment.
    pub async fn upgrade(
        &self,
        program: impl Into<Target<'_>>,
        upgrade: &Upgrade,
    ) -> Result<ProgramView, Refusal> {
        self.waiting(upgrade.wait_ms).act_on(program, "/upgrade", to_json(upgrade)).await
    }

    /// Tries that on a copy of the program, and changes nothing.
    pub async fn dry_run(
        &self,
        program: &ProgramView,
    ) -> Result<driftwood_protocol::dry_run::Findings, Refusal> {
        self.act_on(program, "/dry-run", Bytes::new()).await
    }

    /// Returns once a fork of the program is live or has ended.
    pub async fn fork(&self, name: &str, mut fork: Fork) -> Result<Forked, Refusal> {
        fork.request.get_or_insert_with(|| format!("{:032x}", rand::random::<u128>()));
        self.act_on(name, "/fork", to_json(&fork)).await
    }

    /// Returns once the program is live at an earlier moment, or has ended.
    pub async fn rewind(&self, name: &str, mut how: Rewind) -> Result<Rewound, Refusal> {
        how.request.get_or_insert_with(|| format!("{:032x}", rand::random::<u128>()));
        self.act_on(name, "/rewind", to_json(&how)).await
    }

    /// Lets a held program's effects go.
    pub async fn release(
        &self,
        program: impl Into<Target<'_>>,
        release: &Release,
    ) -> Result<ProgramView, Refusal> {
        self.act_on(program, "/release", to_json(release)).await
    }

    /// Returns once the program has ended.
    pub async fn stop(&self, program: impl Into<Target<'_>>) -> Result<ProgramView, Refusal> {
        self.act_on(program, "/stop", Bytes::new()).await
    }

    /// The same, though its anchors may lack some of what it wrote.
    pub async fn force_stop(&self, program: impl Into<Target<'_>>) -> Result<ProgramView, Refusal> {
        let path = self.path_to(program.into(), "/stop").await? + "&force=true";
        parse(&self.call(Method::POST, &path, Bytes::new()).await?)
    }

    /// Returns once a failed or diverged program is live, or has ended again.
    pub async fn retry(&self, program: &ProgramView) -> Result<ProgramView, Refusal> {
        self.act_on(program, "/retry", to_json(&Retry { from_epoch: Some(program.epoch) })).await
    }

    /// Gives a program a new URL. The old one opens nothing any more, and its connections are closed.
    pub async fn rotate_url(&self, name: &str) -> Result<ProgramView, Refusal> {
        self.act_on(name, "/rotate-url", Bytes::new()).await
    }

    /// A ticket for a program, or for the one that a first request will create.
    pub async fn ticket(&self, name: &str, asked: &TicketRequest) -> Result<IssuedTicket, Refusal> {
        parse(&self.call(Method::POST, &program_path(name, "/tickets")?, to_json(asked)).await?)
    }

    /// Revokes the tickets of a name that has no program.
    pub async fn revoke_tickets(&self, name: &str) -> Result<(), Refusal> {
        // No program has this id, so one that has just got the name is left alone.
        self.call(Method::DELETE, &program_path(name, "?id=0")?, Bytes::new()).await.map(drop)
    }

    /// Removes a program that has ended.
    pub async fn remove(&self, program: impl Into<Target<'_>>) -> Result<(), Refusal> {
        let path = self.path_to(program.into(), "").await?;
        match self.call(Method::DELETE, &path, Bytes::new()).await {
            // It has been seen, so this is no mistyped name.
            Err(gone) if gone.kind == NotFound && gone.help.as_deref() == Some(MAY_BE_DONE) => {
                Ok(())
            }
            answer => answer.map(drop),
        }
    }

    /// The program's output from an offset on. It waits while the program is between executors.
    pub async fn console(
        &self,
        program: impl Into<Target<'_>>,
        from: Offset,
        timestamps: bool,
    ) -> Result<Console, Refusal> {
        let path = self.path_to(program.into(), "/logs").await?;
        let path = format!("{path}&from={from}&timestamps={timestamps}");
        let (head, bytes) = self.call(Method::GET, &path, Bytes::new()).await?.into_parts();
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let [from, next] = [OFFSET_HEADER, END_HEADER]
            .map(|name| header(name).and_then(|offset| offset.parse().ok()).map_or(from, Offset));
        let rewind = header(super::REWIND_HEADER).unwrap_or_default().to_owned();
        Ok(Console { from, next, bytes, has_ended: header(ENDED_HEADER) == Some("true"), rewind })
    }

    /// Returns once the node is safe to kill.
    pub async fn drain(&self, node: &str, drain: &Drain) -> Result<(), Refusal> {
        check_name("a node", node)?;
        self.waiting(drain.deadline_ms)
            .call(Method::POST, &format!("/v1/nodes/{node}/drain"), to_json(drain))
            .await
            .map(drop)
    }

    /// Lets a drained node take work again.
    pub async fn undrain(&self, node: &str) -> Result<(), Refusal> {
        check_name("a node", node)?;
        self.call(Method::POST, &format!("/v1/nodes/{node}/undrain"), Bytes::new()).await.map(drop)
    }

    /// Stops counting a node that is gone for good as part of the cluster.
    pub async fn forget(&self, node: &str) -> Result<(), Refusal> {
        check_name("a node", node)?;
        self.call(Method::DELETE, &format!("/v1/nodes/{node}"), Bytes::new()).await.map(drop)
    }

    /// Returns once a controller leads, which has then raised the format level to its own.
    pub async fn raise_format(&self) -> Result<(), Refusal> {
        self.call(Method::POST, "/v1/format/raise", Bytes::new()).await.map(drop)
    }

    /// Says that no other cluster uses the checkpoint store, so that this one may delete from it.
    pub async fn claim_store(&self) -> Result<(), Refusal> {
        self.call(Method::POST, "/v1/store/claim", Bytes::new()).await.map(drop)
    }

    /// Sets a secret. An empty half of `binding` stays as it was, or is left to the first deploy.
    pub async fn set_secret(
        &self,
        name: &str,
        value: String,
        binding: &Binding,
    ) -> Result<(), Refusal> {
        self.set_secret_of(None, name, value, binding).await
    }

    /// The same, for one program alone if one is named.
    pub async fn set_secret_of(
        &self,
        program: Option<&str>,
        name: &str,
        value: String,
        binding: &Binding,
    ) -> Result<(), Refusal> {
        check_name("a secret", name)?;
        let id = match program {
            Some(program) => Some(self.resolve(program.into()).await?.to_string()),
            None => None,
        };
        let apps = binding.apps.iter().map(|app| ("app", app.clone()));
        let hosts = binding.hosts.iter().map(|host| ("host", host.to_string()));
        let query = url::form_urlencoded::Serializer::new(String::new())
            .extend_pairs(apps.chain(hosts))
            .extend_pairs(program.map(|program| ("program", program)))
            .extend_pairs(id.map(|id| ("id", id)))
            .finish();
        self.call(Method::PUT, &format!("/v1/secrets/{name}?{query}"), value.into()).await.map(drop)
    }

    /// Deletes a secret.
    pub async fn remove_secret(&self, name: &str) -> Result<(), Refusal> {
        check_name("a secret", name)?;
        self.call(Method::DELETE, &format!("/v1/secrets/{name}"), Bytes::new()).await.map(drop)
    }

    /// Deletes one program's secret.
    pub async fn remove_secret_of(&self, program: &str, name: &str) -> Result<(), Refusal> {
        check_name("a secret", name).and(check_program_name(program))?;
        let id = self.resolve(program.into()).await?;
        let path = format!("/v1/secrets/{name}?program={}&id={id}", escape(program));
        self.call(Method::DELETE, &path, Bytes::new()).await.map(drop)
    }

    /// For a command that is meant to wait for so long.
    pub(super) fn waiting(&self, ms: Option<u64>) -> Self {
        Self { patience: PENDING_FOR_MAX + Duration::from_millis(ms.unwrap_or(0)), ..self.clone() }
    }

    /// A command is repeated until its result is known, by when a later program may have the name.
    /// So the name is looked up once, and every attempt carries the id.
    async fn resolve(&self, program: Target<'_>) -> Result<ProgramId, Refusal> {
        match program.id {
            Some(id) => Ok(id),
            None => Ok(self.inspect(program.name).await?.program.id),
        }
    }

    async fn path_to(&self, program: Target<'_>, rest: &str) -> Result<String, Refusal> {
        Ok(format!("{}?id={}", program_path(program.name, rest)?, self.resolve(program).await?))
    }

    async fn act_on<T: DeserializeOwned>(
        &self,
        program: impl Into<Target<'_>>,
        action: &str,
        body: Bytes,
    ) -> Result<T, Refusal> {
        parse(&self.call(Method::POST, &self.path_to(program.into(), action).await?, body).await?)
    }

    pub(super) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Refusal> {
        parse(&self.call(Method::GET, path, Bytes::new()).await?)
    }

    pub(super) async fn call(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Response<Bytes>, Refusal> {
        let mut patience = Patience::new(self.patience, Instant::now());
        let mut turn = self.first_to_answer().await;
        let (id, mut may_have_arrived) = (rand::random::<u64>(), false);
        let mut may_have_acted = false;
        loop {
            let api = &self.apis[turn % self.apis.len()];
            let mut request = self.request(&method, api, path, body.clone())?;
            let stamp = self.stamp.load(Relaxed);
            request.headers_mut().insert(CALL_HEADER, id.into());
            request.headers_mut().insert(STAMP_HEADER, stamp.into());
            request.headers_mut().insert(READS_HEADER, u16::from(FormatLevel::CURRENT.0).into());
            let sent_at = Instant::now();
            let answer = self.transport.exchange_while_alive(api, request).await;
            let was_cut_off = answer.as_ref().is_err_and(|broken| broken.is_in_doubt);
            answer.iter().for_each(|response| self.note_stamp(response));
            let refusal = match answer {
                Ok(mut response) if response.status().is_success() => {
                    may_have_acted.then(|| response.extensions_mut().insert(Repeated));
                    return Ok(response);
                }
                Ok(response) => {
                    may_have_arrived = true;
                    match refusal_in(&response) {
                        // The receipt of that try may have been overwritten.
                        gone if gone.kind == NotFound
                            && method == Method::DELETE
                            && may_have_acted =>
                        {
                            gone.help(MAY_BE_DONE)
                        }
                        refusal => {
                            may_have_acted |=
                                !refusal.is_stale() && refusal != Refusal::copy_waits();
                            refusal
                        }
                    }
                }
                Err(Broken { is_in_doubt, why }) => {
                    may_have_arrived |= is_in_doubt;
                    may_have_acted |= is_in_doubt;
                    Unavailable
                        .because(format!(
                            "cannot reach a controller at {}: {why}",
                            self.apis.join(" or ")
                        ))
                        .help(
                            "is the cluster up? `driftwood up` starts a local one; one with \
                             certificates needs https://",
                        )
                }
            };
            turn += usize::from(refusal.kind == Unavailable);
            let failed = Try { refusal: &refusal, sent_at, was_cut_off, may_have_arrived };
            if !patience.allows_another(failed, Instant::now()) {
                return Err(refusal);
            }
            if !refusal.is_stale() || self.stamp.load(Relaxed) == stamp {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    fn note_stamp(&self, response: &Response<Bytes>) {
        let header = response.headers().get(STAMP_HEADER);
        if let Some(stamp) = header.and_then(|it| it.to_str().ok()?.parse().ok()) {
            self.stamp.store(stamp, Relaxed);
        }
    }

    fn request(
        &self,
        method: &Method,
        api: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Request<Bytes>, Refusal> {
        let mut request = Request::builder().method(method).uri(format!("{api}{path}"));
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request
            .body(body)
            .ok()
            .filter(|it| matches!(it.uri().scheme_str(), Some("http" | "https")));
        request.ok_or_else(|| {
            Invalid
                .because(format!("cannot call `{api}` with this token"))
                .help("write the API's address like https://c1:7000")
        })
    }

    async fn first_to_answer(&self) -> usize {
        if self.apis.len() == 1 {
            return 0;
        }
        let checks = self.apis.iter().enumerate().map(|(index, api)| {
            Box::pin(async move {
                self.transport.answers_health_check(api).await.then_some(index).ok_or(())
            })
        });
        select_ok(checks).await.map_or(0, |(index, _)| index)
    }
}

fn program_path(name: &str, rest: &str) -> Result<String, Refusal> {
    check_program_name(name).map(|()| format!("/v1/programs/{}{rest}", escape(name)))
}

pub(super) fn parse<T: DeserializeOwned>(response: &Response<Bytes>) -> Result<T, Refusal> {
    serde_json::from_slice(response.body()).map_err(|error| {
        Invalid
            .because(format!("cannot read the controller's answer: {error}"))
            .help("is that address a Driftwood API, and of this version?")
    })
}

fn refusal_in(response: &Response<Bytes>) -> Refusal {
    parse(response).unwrap_or_else(|_| {
        let kind = if response.status().is_server_error() { Unavailable } else { Invalid };
        let text: String = String::from_utf8_lossy(response.body()).chars().take(200).collect();
        kind.because(format!("the API answered {}: {text}", response.status()))
    })
}
