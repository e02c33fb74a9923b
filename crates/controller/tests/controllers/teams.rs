//! Tokens, the audit log and quotas, called through a controller that does not lead.

use std::collections::BTreeSet;
use std::sync::Arc;

use driftwood_controller::api::{Client, Upload};
use driftwood_controller::view::RefusalKind::{Conflict, Forbidden, Overloaded, Unauthorized};
use driftwood_controller::view::TokenRole::{self, Admin, Deploy, Join, Read, Start as Starter};
use driftwood_controller::view::{Fork, IssuedToken, ProgramQuery, Quota, Start, TokenRequest};
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Binding, Memory, Vitals};
use driftwood_protocol::copy::{Change, Request, Work};
use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::api::{TOKEN, client, serve, serve_with, upload};
use crate::rig::{Rig, until};

/// Each call, the least role that may make it, and whether a token that is limited to another app may.
const ROUTES: &[(&str, TokenRole, bool)] = &[
    ("GET /v1/status", Read, true),
    ("GET /v1/nodes", Read, true),
    ("GET /v1/apps", Read, true),
    ("GET /v1/programs", Read, true),
    ("GET /v1/quotas", Read, true),
    ("GET /v1/events", Read, false),
    ("GET /v1/programs/p", Read, false),
    ("GET /v1/apps/chat/revisions", Read, false),
    ("POST /v1/apps/chat/upgrade", Deploy, false),
    ("POST /v1/apps/chat/promote", Deploy, false),
    ("POST /v1/apps/chat/rollback", Deploy, false),
    ("GET /v1/apps/chat/rollout", Read, false),
    ("GET /v1/apps/chat/stragglers", Read, false),
    (r#"POST /v1/programs {"app":"chat","name":"p"}"#, Starter, false),
    ("POST /v1/programs/p/stop", Starter, false),
    ("POST /v1/programs/p/retry", Starter, false),
    (r#"POST /v1/programs/p/fork {"name":"q"}"#, Starter, false),
    ("POST /v1/programs/p/release", Starter, false),
    ("POST /v1/programs/p/rotate-url", Starter, false),
    (r#"POST /v1/programs/chat%2Fnew/tickets {"ttl":"1h"}"#, Starter, false),
    ("GET /v1/programs/p/streams", Starter, false),
    ("GET /v1/programs/p/turn", Starter, false),
    ("GET /v1/programs/p/turns", Starter, false),
    ("GET /v1/programs/p/turns/1", Starter, false),
    (r#"POST /v1/programs/p/rewind {"before":1}"#, Starter, false),
    ("POST /v1/programs/p/copy", Starter, false),
    ("GET /v1/programs/p/logs", Starter, false),
    ("PUT /v1/secrets/K?program=p {}", Starter, false),
    ("DELETE /v1/secrets/K?program=p", Starter, false),
    (r#"POST /v1/programs {"app":"chat","name":"p","edits":{"a":[]}}"#, Deploy, false),
    ("POST /v1/apps", Deploy, true),
    ("DELETE /v1/apps/chat", Deploy, false),
    ("POST /v1/programs/p/upgrade", Deploy, false),
    ("POST /v1/programs/p/dry-run", Deploy, false),
    ("GET /v1/secrets", Deploy, true),
    ("PUT /v1/secrets/K?app=chat {}", Deploy, false),
    ("DELETE /v1/secrets/K", Deploy, false),
    ("POST /v1/programs/p/migrate", Admin, false),
    ("GET /v1/programs/p/past", Admin, false),
    ("GET /v1/objects/x", Admin, false),
    ("GET /v1/journal/x", Admin, false),
    ("DELETE /v1/nodes/x", Admin, false),
    ("POST /v1/nodes/x/drain", Admin, false),
    ("POST /v1/nodes/x/undrain", Admin, false),
    ("POST /v1/nodes/x/cordon", Admin, false),
    ("POST /v1/nodes/x/uncordon", Admin, false),
    ("GET /v1/capacity", Read, false),
    ("POST /v1/certificates/x", Join, false),
    ("POST /v1/format/raise", Admin, false),
    ("PUT /v1/backups/x", Admin, false),
    ("POST /v1/backups/x/renew", Admin, false),
    ("POST /v1/backups/x/freeze", Admin, false),
    ("GET /v1/backups/x/programs/0", Admin, false),
    ("GET /v1/backups/x/catalog", Admin, false),
    ("DELETE /v1/backups/x", Admin, false),
    ("GET /v1/journal/x/end", Admin, false),
    ("GET /v1/pieces/x", Admin, false),
    ("GET /v1/restores/x", Admin, false),
    ("PUT /v1/restores/x", Admin, false),
    ("PUT /v1/restores/x/objects/modules/x/module", Admin, false),
    ("PUT /v1/restores/x/journal/1", Admin, false),
    ("POST /v1/restores/x/programs", Admin, false),
    ("PUT /v1/restores/x/catalog", Admin, false),
    ("POST /v1/restores/x/finish", Admin, false),
    ("GET /v1/keys", Admin, false),
    ("POST /v1/keys/retire", Admin, false),
    ("POST /v1/keys/rotate?x", Admin, false),
    ("POST /v1/store/claim?x", Admin, false),
    ("GET /v1/tokens", Admin, false),
    ("POST /v1/tokens", Admin, false),
    ("DELETE /v1/tokens/x", Admin, false),
    ("GET /v1/audit", Admin, false),
    ("PUT /v1/quotas/other", Admin, false),
    ("PATCH /v1/quotas/other", Admin, false),
    ("DELETE /v1/programs/p", Starter, false),
];

pub async fn call(url: &str, token: &str, request: &str) -> (u16, String) {
    let (line, body) = request.split_at(request.find('{').unwrap_or(request.len()));
    let head = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    let request = format!("{} HTTP/1.0\r\n{head}\r\n\r\n{body}", line.trim());
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    (answer[9..12].parse().unwrap(), answer)
}

pub async fn token(root: &Client, role: TokenRole, apps: &[&str]) -> IssuedToken {
    let apps = apps.iter().map(ToString::to_string).collect();
    root.create_token(&TokenRequest { role, apps, name: None, ttl_ms: None }).await.unwrap()
}

pub fn start(app: &str, name: &str) -> Start {
    Start { app: app.into(), name: name.into(), ..Start::default() }
}

pub fn manifest(app: &str, more: &str) -> Upload {
    Upload { manifest: format!("name = '{app}'\nmodule = 'm.wasm'\n{more}"), ..upload("m") }
}

async fn begin_chat(root: &Client) {
    until("an executor joins", async || root.status().await.unwrap().executors_up == 1).await;
    root.deploy(&upload("m")).await.unwrap();
    root.start(start("chat", "p")).await.unwrap();
}

#[tokio::test]
async fn every_route_lets_in_exactly_the_roles_that_it_should() {
    let rig = Rig::new();
    let (_leader, _) = serve(&rig, "c0", Arc::default()).await;
    let (_follower, url) = serve(&rig, "c1", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let mut tokens = vec![token(&root, Admin, &["other"]).await];
    for role in [Read, Starter, Deploy, Admin, Join] {
        tokens.push(token(&root, role, &[]).await);
    }
    for &(request, least, is_open_to_strangers) in ROUTES {
        for IssuedToken { token, details } in &tokens {
            let has_role = match least {
                Join => [Join, Admin].contains(&details.role),
                _ => details.role >= least,
            };
            let may = has_role && (details.apps.is_empty() || is_open_to_strangers);
            let (status, answer) = call(&url, token, request).await;
            assert!(
                (status != 403) == may && ![401, 405, 500].contains(&status),
                "{request} {details:?} {answer}"
            );
            assert!(!answer.contains("no such path"), "{request}");
        }
        let bare = request.split(['?', '{']).next().unwrap().trim();
        let (status, answer) = call(&url, TOKEN, &format!("{bare}?aftr=1")).await;
        assert!(status == 400 && answer.contains("aftr"), "{request} {answer}");
    }
    assert_eq!(call(&url, &tokens[4].token, "GET /v1/temporary-token").await.0, 403);
    let tested = BTreeSet::from_iter(ROUTES.iter().filter_map(|it| it.0.split(['?', '{']).next()));
    assert_eq!(tested.len(), include_str!("../../src/api/table.rs").matches("(\"/v1/").count());
}

/// The server says `100 Continue` once the guard has let the call in, and its handler wants the body.
#[tokio::test]
async fn no_route_acts_or_answers_for_a_token_that_was_revoked_before_its_body_came() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let mut waited_for_bodies = 0;
    for &(request, ..) in ROUTES {
        let (line, body) = request.split_at(request.find(" {").unwrap_or(request.len()));
        let (line, body): (_, Vec<u8>) = match line {
            "POST /v1/apps" => (line.into(), postcard::to_stdvec(&upload("n")).unwrap()),
            "POST /v1/tokens" => (line.into(), r#"{"role":"admin"}"#.into()),
            "POST /v1/backups/x/freeze" => (line.into(), "[]".into()),
            "POST /v1/backups/x/renew" => (line.into(), r#""Store""#.into()),
            "POST /v1/restores/x/programs" => (line.into(), "[]".into()),
            "PUT /v1/restores/x/catalog" => {
                call(&url, TOKEN, "PUT /v1/backups/y").await;
                let (_, answer) = call(&url, TOKEN, "GET /v1/backups/y/catalog").await;
                (line.into(), answer.split_once("\r\n\r\n").unwrap().1.into())
            }
            _ if line.starts_with("PUT /v1/restores/x/") => {
                (format!("{line}?from=0&size=1"), vec![0])
            }
            _ => (line.to_owned(), if body.is_empty() { "{}" } else { body }.into()),
        };
        let leaked = token(&root, Admin, &[]).await;
        let head = format!(
            "{line} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
             Expect: 100-continue\r\nConnection: close\r\n\r\n",
            leaked.token,
            body.len()
        );
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut start = [0; 25];
        stream.read_exact(&mut start).await.unwrap();
        root.revoke_token(&leaked.details.id).await.unwrap();
        let revoked_at = root.audit(0).await.unwrap().pop().unwrap().serial;
        let waits = &start == b"HTTP/1.1 100 Continue\r\n\r\n";
        if waits {
            stream.write_all(&body).await.unwrap();
            let mut answer = String::new();
            stream.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 401"), "{request} {answer}");
            waited_for_bodies += 1;
        }
        assert_eq!(call(&url, &leaked.token, request).await.0, 401, "{request}");
        let entries = root.audit(revoked_at).await.unwrap();
        assert_eq!(entries.len(), 1 + usize::from(waits), "{entries:#?}");
        assert!(
            entries.iter().all(|it| it.refusal.as_ref().is_some_and(|it| it.contains("revoked")))
        );
    }
    assert!(waited_for_bodies >= 19, "{waited_for_bodies}");
}

#[tokio::test]
async fn no_route_shows_a_team_anothers_app_and_the_audit_log_has_each_refusal() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let shared = Binding { apps: ["chat".into(), "other".into()].into(), ..Binding::default() };
    root.set_secret("K", "x".into(), &shared).await.unwrap();
    root.set_quota("chat", Quota { programs: Some(9), memory_bytes: None, turns: None })
        .await
        .unwrap();
    for role in [Read, Starter, Deploy, Admin] {
        let team = token(&root, role, &["other"]).await;
        let mut refusals = 0;
        for &(request, ..) in ROUTES {
            let (status, answer) = call(&url, &team.token, request).await;
            assert!(
                !answer.contains("chat") && !answer.contains("\"running\""),
                "{request} {answer}"
            );
            refusals += usize::from(status == 403);
        }
        let mut entries = root.audit(0).await.unwrap();
        entries.retain(|it| it.token == team.details.id);
        assert_eq!(entries.len(), refusals);
        assert!(entries.iter().all(|it| it.refusal.is_some()), "{entries:#?}");
    }
}

#[tokio::test]
async fn a_team_is_told_how_full_an_executor_is_and_not_whose_programs_fill_it() {
    let mut rig = Rig::new();
    rig.vitals = Vitals {
        largest: vec![(ProgramId(770_077), 880_088)],
        downloading: vec![ProgramId(990_099)],
        store_refusal: Some("programs/660066 is denied".into()),
        memory: Memory { capacity_bytes: 1 << 40, used_bytes: 550_055 },
        ..Vitals::default()
    };
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    let vitals = async |client: &Client| client.nodes().await.unwrap().pop()?.vitals;
    until("it has reported", async || vitals(&root).await.as_ref() == Some(&rig.vitals)).await;
    for role in [Read, Admin] {
        let team = Client::new(vec![url.clone()], Some(token(&root, role, &["a"]).await.token));
        assert_eq!(
            vitals(&team).await,
            Some(Vitals { memory: rig.vitals.memory, ..Vitals::default() })
        );
    }
    let reader = Client::new(vec![url.clone()], Some(token(&root, Read, &[]).await.token));
    assert_eq!(vitals(&reader).await.as_ref(), Some(&rig.vitals));
}

#[tokio::test]
async fn an_issued_token_is_told_only_the_kinds_of_problem_unless_a_leader_vouches_for_it() {
    let rig = Rig::new();
    let (leader, url) = serve_with(&rig, "c0", Arc::default(), Some("journal-1 is down")).await;
    let root = client(&[&url]);
    let (reader, team) = (token(&root, Read, &[]).await, token(&root, Read, &["a"]).await);
    let is_told =
        async |token: &str| call(&url, token, "GET /v1/status").await.1.contains("journal-1");
    until("the leader vouches", async || is_told(&reader.token).await).await;
    assert!(!is_told(&team.token).await);
    root.revoke_token(&reader.details.id).await.unwrap();
    leader.task.abort();
    assert_eq!(tokio::join!(is_told(&reader.token), is_told(TOKEN)), (false, true));
}

#[tokio::test]
async fn with_no_leader_a_revoked_token_is_told_nothing_of_the_stores() {
    let rig = Rig::new();
    let (leader, url) = serve_with(&rig, "c0", Arc::default(), Some("journal-1 is down")).await;
    let root = client(&[&url]);
    let reader = token(&root, Read, &[]).await;
    root.revoke_token(&reader.details.id).await.unwrap();
    leader.task.abort();
    let status = Client::new(vec![url], Some(reader.token)).status().await.unwrap();
    assert!(matches!(&status.problems[..], [it] if it.starts_with("no controller leads")));
}

#[tokio::test]
async fn a_malformed_call_does_nothing_and_gets_a_refusal_in_json() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    for (request, expected) in [
        (r#"POST /v1/programs/p/stop {"id": 999}"#, 400),
        (r#"POST /v1/programs {"app": "chat", "name": "chat/.."}"#, 400),
        ("DELETE /v1/programs/p?id=x", 400),
        ("GET /v1/audit?after=x", 400),
        ("PATCH /v1/programs/p", 405),
    ] {
        let (status, answer) = call(&url, TOKEN, request).await;
        assert!(
            status == expected && answer.contains(r#"{"kind":"invalid""#),
            "{request} {answer}"
        );
    }
    assert_eq!(root.inspect("p").await.unwrap().program.outcome, None);
    assert_eq!(call(&url, TOKEN, "POST /v1/programs/p/stop {}").await.0, 200);
}

#[tokio::test]
async fn an_audit_entry_has_the_whole_call_for_the_longest_name() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let program = root.start(start("chat", &format!("chat/{}", "é".repeat(100)))).await.unwrap();
    root.stop(&program).await.unwrap();
    assert!(root.audit(0).await.unwrap().pop().unwrap().call.ends_with("/stop?id=2"));
}

#[tokio::test]
async fn no_answer_holds_the_whole_of_a_large_object() {
    use futures::TryStreamExt;
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (root, key) = (client(&[&url]), "programs/1/large");
    let whole = Vec::from_iter((0..=250).cycle().take(9 << 20));
    rig.store.put(key, whole.clone().into()).await.unwrap();
    let pieces: Vec<_> = root.object_in_pieces(key, 9 << 20).try_collect().await.unwrap();
    assert!(pieces.len() == 3 && pieces.concat() == whole);
}

#[tokio::test]
async fn the_audit_log_has_readings_of_the_stores_and_each_copy_into_a_program() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let program = root.inspect("p").await.unwrap().program;
    let before = root.audit(0).await.unwrap().pop().unwrap().serial;
    root.object("modules/m/module").await.unwrap();
    let write = Work::Write(vec![("/tmp/a".into(), Change::Directory)]);
    for work in [Work::Read(Vec::new()), write.clone(), write] {
        root.copy(&program, &Request { id: 1, work }, &Default::default()).await.unwrap();
    }
    let entries = root.audit(before).await.unwrap();
    let entries = Vec::from_iter(entries.iter().map(|it| (&*it.call, it.subject.as_deref())));
    let (copy, files) = ("POST /v1/programs/p/copy", Some("files"));
    assert_eq!(entries, [("GET /v1/objects/*", None), (copy, None), (copy, files), (copy, files)]);
}

#[tokio::test]
async fn a_token_sees_and_takes_nothing_that_is_not_its_own() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let team = Client::new(vec![url], Some(token(&root, Deploy, &["mine"]).await.token));
    let of_chat = Binding { apps: ["chat".into()].into(), ..Binding::default() };
    root.set_secret("THEIRS", "x".into(), &of_chat).await.unwrap();
    root.set_secret("UNBOUND", "x".into(), &Binding::default()).await.unwrap();
    let naming = |name: &str| {
        format!("[[egress]]\nto = 'https://a.example'\nheaders.K = '${{secret.{name}}}'")
    };
    let child = "[[egress]]\nto = 'http://chat.app.driftwood'".to_owned();
    for more in [naming("THEIRS"), naming("UNBOUND"), naming("LATER"), child] {
        assert_eq!(
            team.deploy(&manifest("mine", &more)).await.unwrap_err().kind,
            Forbidden,
            "{more}"
        );
    }
    assert_eq!(team.deploy(&upload("m")).await.unwrap_err().kind, Forbidden);
    for name in ["THEIRS", "UNBOUND"] {
        assert_eq!(
            team.set_secret(name, "y".into(), &Binding::default()).await.unwrap_err().kind,
            Forbidden
        );
    }
    team.set_secret("OURS", "y".into(), &Binding::default()).await.unwrap();
    team.deploy(&manifest("mine", &naming("OURS"))).await.unwrap();
    let own = team.start(start("mine", "q")).await.unwrap();
    let first = team.programs(ProgramQuery { limit: Some(1), ..ProgramQuery::default() });
    assert_eq!(first.try_concat().await.unwrap()[0].id, own.id);
    assert_eq!([team.apps().await.unwrap().len(), team.secrets().await.unwrap().len()], [1, 1]);
}

#[tokio::test]
async fn a_team_that_takes_a_secrets_name_does_not_get_the_value_that_another_sets_later() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    let team = Client::new(vec![url], Some(token(&root, Deploy, &["mine"]).await.token));
    let rule = "[[egress]]\nto = 'https://a.example'\nheaders.K = '${secret.KEY}'";
    let (plain, given) =
        (Binding::default(), Binding { apps: ["mine".into()].into(), ..Binding::default() });
    for is_removed in [false, true] {
        team.set_secret("KEY", "bait".into(), &plain).await.unwrap();
        team.deploy(&manifest("mine", rule)).await.unwrap();
        team.set_secret("KEY", "rotated".into(), &plain).await.unwrap();
        if is_removed {
            team.remove_secret("KEY").await.unwrap();
        }
        let refusal = root.set_secret("KEY", "real".into(), &plain).await.unwrap_err();
        assert!(refusal.error.contains("a token for `mine`"), "{refusal}");
        for binding in [&given, &plain] {
            root.set_secret("KEY", "a gift".into(), binding).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_teams_app_that_once_had_a_secret_does_not_get_a_later_one_of_that_name() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    let rule = "[[egress]]\nto = 'https://a.example'\nheaders.K = '${secret.KEY}'";
    let [mine, ops] =
        ["mine", "ops"].map(|it| Binding { apps: [it.into()].into(), ..Binding::default() });
    let issued = token(&root, Deploy, &["mine"]).await;
    root.set_secret("KEY", "a gift".into(), &mine).await.unwrap();
    Client::new(vec![url], Some(issued.token)).deploy(&manifest("mine", rule)).await.unwrap();
    for is_revoked in [false, true] {
        if is_revoked {
            root.revoke_token(&issued.details.id).await.unwrap();
        }
        root.set_secret("KEY", "first".into(), &ops).await.unwrap();
        root.remove_secret("KEY").await.unwrap();
        let refusal =
            root.set_secret("KEY", "second".into(), &Binding::default()).await.unwrap_err();
        assert!(refusal.error.contains("named by `mine`"), "{refusal}");
    }
}

#[tokio::test]
async fn no_app_can_pass_for_another_in_a_rule_for_children() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let root = client(&[&url]);
    root.deploy(&manifest("Deployed", "")).await.unwrap();
    token(&root, Deploy, &["Granted"]).await;
    for name in ["deployed", "granted"] {
        assert_eq!(root.deploy(&manifest(name, "")).await.unwrap_err().kind, Conflict);
    }
    root.deploy(&manifest("Granted", "")).await.unwrap();
}

#[tokio::test]
async fn revocations_and_the_audit_log_outlast_their_leader() {
    let rig = Rig::new();
    let (leader, _) = serve(&rig, "c0", Arc::default()).await;
    let (_follower, url) = serve(&rig, "c1", Arc::default()).await;
    let root = client(&[&url]);
    let (kept, revoked) = (token(&root, Deploy, &[]).await, token(&root, Deploy, &[]).await);
    let brief = TokenRequest { role: Admin, apps: [].into(), name: None, ttl_ms: Some(0) };
    let expired = root.create_token(&brief).await.unwrap();
    let with = |token: &str| Client::new(vec![url.clone()], Some(token.into()));
    for index in 0..20 {
        with(&revoked.token)
            .set_secret(&format!("K{index}"), "hunter2".into(), &Binding::default())
            .await
            .unwrap();
    }
    root.revoke_token(&revoked.details.id).await.unwrap();
    drop(leader);

    assert_eq!(with(&kept.token).secrets().await.unwrap().len(), 20);
    let forged = revoked.token.replace(&revoked.details.id, &kept.details.id);
    for token in [&revoked.token, &expired.token, &forged] {
        assert_eq!(with(token).status().await.unwrap_err().kind, Unauthorized);
    }
    let entries = root.audit(0).await.unwrap();
    assert!(entries.iter().map(|it| it.serial).eq(1..=26), "{entries:#?}");
    assert_eq!(
        (&entries[22].token, &*entries[22].call),
        (&revoked.details.id, "PUT /v1/secrets/K19?")
    );
    assert!(entries[24].refusal.as_ref().unwrap().contains("revoked"));
    assert!(!format!("{entries:?}").contains("hunter2"));
}

#[tokio::test]
async fn an_app_gets_no_more_programs_or_memory_than_its_quota() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let (_executor, root) = (rig.executor(1), client(&[&url]));
    begin_chat(&root).await;
    let fork = Fork { name: "q".into(), ..Fork::default() };
    for (programs, memory_bytes) in [(Some(1), None), (None, Some(1500 << 20))] {
        root.set_quota("chat", Quota { programs, memory_bytes, turns: None }).await.unwrap();
        assert_eq!(root.start(start("chat", "q")).await.unwrap_err().kind, Overloaded);
        assert_eq!(root.fork("p", fork.clone()).await.unwrap_err().kind, Overloaded);
    }
    root.stop("p").await.unwrap();
    root.start(start("chat", "q")).await.unwrap();
    root.deploy(&manifest("chat", "memory = '2GiB'")).await.unwrap();
    assert_eq!(root.upgrade("q", &Default::default()).await.unwrap_err().kind, Overloaded);
}

#[tokio::test]
async fn a_token_that_is_put_in_a_url_stays_out_of_the_audit_log() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let root = client(&[&url]);
    let (admin, reader) = (token(&root, Admin, &[]).await, token(&root, Read, &[]).await);
    let (start, secret) = admin.token.rsplit_once('_').unwrap();
    for (caller, path) in [(&admin, "tokens"), (&reader, "tokens"), (&admin, "programs")] {
        call(&url, &caller.token, &format!("DELETE /v1/{path}/{}", admin.token)).await;
        let entry = format!("{:?}", root.audit(0).await.unwrap().pop());
        assert!(entry.contains(start) && !entry.contains(&secret[..8]), "{entry}");
    }
}

#[tokio::test]
async fn a_token_that_is_encoded_in_a_url_stays_out_of_the_audit_log() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let root = client(&[&url]);
    let admin = token(&root, Admin, &[]).await.token;
    call(&url, &admin, &format!("DELETE /v1/tokens/{}", admin.replace('_', "%5F"))).await;
    let call = root.audit(0).await.unwrap().pop().unwrap().call;
    assert!(!call.contains(admin.rsplit_once('_').unwrap().1), "it is in the log");
}

#[tokio::test]
async fn the_clusters_own_token_stays_out_of_the_audit_log() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    let root = client(&[&url]);
    let reader = token(&root, Read, &[]).await.token;
    for (caller, path) in [(TOKEN, "tokens/"), (TOKEN, "programs/"), (&reader, "tokens/a?token=")] {
        for shown in [TOKEN, &TOKEN.replace('-', "%2d")] {
            call(&url, caller, &format!("DELETE /v1/{path}{shown}")).await;
            let entry = root.audit(0).await.unwrap().pop().unwrap();
            assert_eq!(entry.call, format!("DELETE /v1/{path}*"));
            assert!(!format!("{entry:?}").contains(TOKEN), "{entry:?}");
        }
    }
}
