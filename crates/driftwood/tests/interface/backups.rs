//! A backup that is restored beside the cluster that it was made of.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use serde_json::Value;

use crate::egress::{answer, key_of, server};
use crate::rig::{User, await_state, cluster, refusal};

const ALARMS: &str = "http://self.driftwood/alarms";
const CHILDREN: &str = "http://probe.app.driftwood";

/// A server that answers `/slow` only once it is told to.
#[derive(Default)]
struct Bank {
    heads: Mutex<Vec<String>>,
    may_answer: OnceLock<()>,
}

impl Bank {
    fn start() -> Result<(Arc<Self>, String)> {
        let ((listener, address), bank) = (server()?, Arc::new(Self::default()));
        let shared = bank.clone();
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let bank = shared.clone();
                std::thread::spawn(move || {
                    let (mut reader, mut head) = (BufReader::new(&socket), String::new());
                    while reader.read_line(&mut head)? > 2 {}
                    reader.read_exact(&mut [0; b"body".len()])?;
                    bank.heads.lock().unwrap().push(head.clone());
                    if head.starts_with("POST /slow") {
                        bank.may_answer.wait();
                    }
                    answer(socket)
                });
            }
        });
        Ok((bank, format!("http://{address}")))
    }

    fn keys(&self, path: &str) -> BTreeSet<String> {
        let heads = self.heads.lock().unwrap();
        assert!(heads.iter().all(|it| it.contains("Bearer hunter2")), "{heads:?}");
        let heads = heads.iter().filter(|it| it.starts_with(&format!("POST {path}")));
        heads.map(|it| key_of(it).to_owned()).collect()
    }
}

fn user(cluster: &Cluster, name: &str) -> Result<User> {
    User::connect(&cluster.program(name)?, "anchor-0")
}

#[test]
fn a_restore_beside_the_living_original_harms_neither() -> Result<()> {
    let (bank, at) = Bank::start()?;
    let original = cluster(&format!(
        "workspace.size = '1MiB'\n[[egress]]\nto = '{CHILDREN}'\n[[egress]]\nto = '{at}'\n\
         headers.Authorization = 'Bearer ${{secret.KEY}}'"
    ))?;
    original.cli(&["secret", "set", "KEY", "hunter2"])?;
    let mut resident = User::connect(&original.start("probe", "a", &[])?, "anchor-0")?;
    resident.ask("write-file /workspace/notes kept")?;
    resident.ask(&format!("send PUT {CHILDREN}/kid"))?;
    resident
        .ask(&format!(r#"send PUT {ALARMS}/far {{"at": "2200-01-01T00:00:00Z", "path": "/"}}"#))?;
    let mut victim = User::connect(&original.start("probe", "failed", &[])?, "anchor-0")?;
    victim.ask("count")?;
    victim.send("panic on purpose")?;
    await_state(&original, "failed", "failed")?;
    let mut payer = user(&original, "a")?;
    payer.send(&format!("post {at}/slow"))?;
    wait::until("the payment to be under way", || Ok(!bank.keys("/slow").is_empty()))?;
    assert_eq!(resident.ask("count")?, "1");

    let dir = tempfile::tempdir()?;
    let key_file = dir.path().join("key");
    std::fs::write(&key_file, [7; 32])?;
    let url = format!("file://{}/backups", dir.path().display());
    let key_file = format!("--key-file={}", key_file.display());
    original.cli(&["backup", "create", &url, &key_file])?;
    assert_eq!(resident.ask("count")?, "2");
    assert_eq!(resident.ask(&format!("post {at}/original"))?, "200 ok");
    assert!(refusal(&original, &["backup", "restore", &url, &key_file]).contains("not empty"));
    let copy = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).anchors(1).up()?;
    copy.cli(&["backup", "restore", &url, &key_file])?;

    let mut visitor = user(&copy, "a")?;
    assert_eq!([visitor.ask("count")?, visitor.ask("read-file /workspace/notes")?], ["2", "kept"]);
    assert_eq!(copy.program("failed")?.state, "failed");
    let mut old_url = url::Url::parse(&original.program("a")?.urls["anchor-0"])?;
    _ = old_url.set_port(url::Url::parse(&copy.program("a")?.urls["anchor-0"])?.port());
    assert!(User::connect_to(old_url.as_str(), "obey").is_err());

    visitor.ask(&format!(
        r#"send PUT {ALARMS}/due {{"at": "2020-01-01T00:00:00Z", "path": "/ring"}}"#
    ))?;
    visitor.ask(&format!("later {at}/copy"))?;
    wait::until("both effects to be held", || {
        let inspection: Value = serde_json::from_str(&copy.cli(&["inspect", "a", "--json"])?)?;
        let streams = inspection["streams"].as_array().into_iter().flatten();
        Ok(streams.filter(|it| it["held"] == true).count() == 2)
    })?;
    let alarms = visitor.ask(&format!("send GET {ALARMS}"))?;
    assert!(alarms.contains(r#""due""#) && alarms.contains(r#""far""#), "{alarms}");
    assert!(bank.keys("/copy").is_empty());

    assert_eq!(copy.cli(&["release", "--all"])?.trim(), "released 3 programs");
    bank.may_answer.get_or_init(|| ());
    assert_eq!(payer.receive()?, "200 ok");
    assert!(visitor.ask("posted")?.starts_with("200 ok"));
    wait::until("the alarm", || Ok(copy.cli(&["logs", "a"])?.contains("rang due")))?;
    wait::until("the new effect", || Ok(!bank.keys("/copy").is_empty()))?;
    assert_eq!(
        ["/slow", "/original", "/copy", "/"].map(|path| bank.keys(path).len()),
        [1, 1, 1, 3]
    );

    let call_child = format!("post {CHILDREN}/kid/show");
    assert!(visitor.ask(&call_child)?.starts_with("200"));
    assert_eq!(visitor.ask(&format!("send DELETE {CHILDREN}/kid"))?, "204 ");
    copy.cli(&["stop", "--app", "probe"])?;
    copy.cli(&["rm", "--app", "probe"])?;
    original.kill_all(&["executor-0", "executor-1"])?;
    original.restart("executor-0")?;
    assert_eq!(resident.ask("count")?, "3");
    assert!(resident.ask(&call_child)?.starts_with("200"));
    Ok(())
}
