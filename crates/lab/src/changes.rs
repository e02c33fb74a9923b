//! Upgrades and forks, as faults of a workload.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use crate::client::{Client, Program};
use crate::load::Load;
use crate::user;
use crate::{guest, wait};

#[derive(Default)]
pub struct Changes {
    versions: AtomicU64,
    forks: Mutex<Dynasty>,
}

/// A probe that counts, and is replaced again and again by a fork of itself.
///
/// A harness will not do. Its fork could finish its turn too, by right, and the lab would take the
/// second tool call for a broken promise.
#[derive(Default)]
struct Dynasty {
    head: Option<String>,
    generations: u64,
    /// The highest count that the head, or a parent before forking, has told us.
    count: u64,
}

impl Changes {
    /// Deploys the harness with other arguments, which makes it new code, and upgrades `programs`.
    pub fn upgrade(&self, client: &Client, load: &Load, programs: &[String]) -> Result<()> {
        let version = self.versions.fetch_add(1, Ordering::Relaxed);
        client.deploy(&format!("args = ['{version}']\n{}", load.manifest))?;
        if programs.len() == load.programs().len() {
            return client.cli(&["upgrade", "--app", &load.app, "--at-once", "64"]).map(drop);
        }
        let upgrade = |name: &String| client.cli(&["upgrade", name, "--wait", "20"]);
        wait::for_all(programs, usize::MAX, upgrade).map(drop)
    }

    /// Other faults may keep this from happening. The inner error is a broken promise.
    pub fn fork(&self, client: &Client, load: &Load) -> Result<Result<()>> {
        let (app, mut dynasty) = (format!("{}-forks", load.app), self.forks.lock());
        dynasty.generations += 1;
        let name = format!("{app}-{}", dynasty.generations);
        let Some(parent) = dynasty.head.clone() else {
            let module = guest::build_wasm("crates/lab/probe")?;
            client.deploy(&format!("name = '{app}'\nmodule = {module:?}"))?;
            let first = client.start(&app, &name, &[])?;
            dynasty.head = Some(name);
            dynasty.count = count(&first)?;
            return Ok(Ok(()));
        };
        let child = client.cli(&["fork", &parent, "--name", &name, "--json"])?;
        let child: Program = serde_json::from_str(&child)?;
        dynasty.head = Some(name);
        client.remove(&parent)?;
        let state = client.program(&child.name)?.state;
        if ["failed", "diverged", "exited"].contains(&&*state) {
            return Ok(Err(anyhow::anyhow!("the fork {} is {state}", child.name)));
        }
        let count = count(&child)?;
        let before = std::mem::replace(&mut dynasty.count, count);
        Ok((count > before).then_some(()).context("a fork has forgotten its parent's past"))
    }
}

fn count(program: &Program) -> Result<u64> {
    let mut request =
        program.urls.values().next().context("it has no URL")?.into_client_request()?;
    request.headers_mut().insert("Sec-WebSocket-Protocol", "obey".parse()?);
    let ask = async {
        let mut socket = user::connect(request).await?;
        socket.send(Message::text("count")).await?;
        anyhow::Ok(socket.next().await.context("it has closed")??)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let answer = runtime.block_on(async { tokio::time::timeout(wait::TIMEOUT, ask).await })??;
    ensure!(answer.is_text(), "got {answer:?}");
    Ok(answer.to_text()?.parse()?)
}
