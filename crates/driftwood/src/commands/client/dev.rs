//! `driftwood dev`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anstream::eprintln;
use driftwood_controller::api::Client;
use driftwood_controller::view::{self, RefusalKind};
use tokio::signal::unix::{SignalKind, signal};

use super::deploy::Built;
use super::{logs, programs};
use crate::commands::assignment;
use crate::commands::print::{emit, spinner};
use crate::project::{self, Sources};
use crate::report::{failure, render};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Build, deploy and start a project whenever its files change, and follow the program's logs
///
/// Each restart deletes the program, with its state, and so does Ctrl-C. If a build fails, the
/// program that is running stays.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory that holds driftwood.toml
    #[arg(id = "project", value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// What to call the program [default: APP-dev]
    #[arg(long)]
    name: Option<String>,
    /// Set a variable, over those in the manifest
    #[arg(long, value_name = "KEY=VALUE", value_parser = assignment)]
    env: Vec<(String, String)>,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (_, manifest) = project::read_manifest(&self.dir)?;
        let name = self.name.clone().unwrap_or_else(|| format!("{}-dev", manifest.name));
        // An earlier `dev` that was killed leaves its program, but any other must not be deleted.
        if find(client, &name).await?.is_some_and(|it| it.app != manifest.name) {
            let problem = format!("{name} is a program of another app, and would be deleted");
            return Err(failure(problem, "choose another name with --name"));
        }

        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            never = self.watch(client, &name) => match never {},
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        // A second signal gives up on a cluster that does not answer.
        tokio::select! {
            deleted = delete(client, &name) => deleted,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    }

    async fn watch(&self, client: &Client, name: &str) -> Infallible {
        let mut sources = Sources::new(&self.dir);
        let mut deployment = self.deploy_once_it_builds(client, &mut sources).await;
        loop {
            let running = async {
                if let Err(error) = self.restart_and_follow(client, name, deployment).await {
                    eprintln!("{}", render(&error));
                }
                eprintln!("waiting for a change");
                std::future::pending::<Infallible>().await
            };
            let next = async {
                wait_for_change(&mut sources).await;
                self.deploy_once_it_builds(client, &mut sources).await
            };
            deployment = tokio::select! {
                never = running => match never {},
                next = next => next,
            };
        }
    }

    /// Shows each failure, and tries again after the next change.
    async fn deploy_once_it_builds(&self, client: &Client, sources: &mut Sources) -> Deployment {
        loop {
            match self.build_and_deploy(client, sources).await {
                Ok(deployment) => return deployment,
                Err(error) => eprintln!("{}\nwaiting for a change", render(&error)),
            }
            wait_for_change(sources).await;
        }
    }

    async fn build_and_deploy(
        &self,
        client: &Client,
        sources: &mut Sources,
    ) -> anyhow::Result<Deployment> {
        let began = Instant::now();
        build(&self.dir).await?;
        // The author may have saved again meanwhile, or the build may have added to a lock file.
        while sources.poll_change() {
            build(&self.dir).await?;
        }
        let build_time = began.elapsed();
        let app = Built::read(&self.dir)?.deploy(client).await?.name;
        Ok(Deployment { app, build_time, deploy_time: began.elapsed().saturating_sub(build_time) })
    }

    async fn restart_and_follow(
        &self,
        client: &Client,
        name: &str,
        Deployment { app, build_time, deploy_time }: Deployment,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        delete(client, name).await?;
        let env = self.env.iter().cloned().collect();
        let program =
            client.start(view::Start { app, name: name.into(), env, ..Default::default() }).await?;
        let [build, deploy, start] =
            [build_time, deploy_time, began.elapsed()].map(|it| it.as_secs_f64());
        eprintln!("built in {build:.1} s, deployed in {deploy:.1} s, started in {start:.1} s");
        emit(programs::sentence_and_urls(&program).as_bytes())?;

        logs::Args { name: name.into(), follow: true, timestamps: false }.run(client).await?;
        let ended = find(client, name).await?.as_ref().map(programs::sentence);
        emit(ended.unwrap_or_default().as_bytes()).map(drop)
    }
}

async fn find(client: &Client, name: &str) -> anyhow::Result<Option<view::ProgramView>> {
    match client.inspect(name).await {
        Err(refusal) if refusal.kind == view::RefusalKind::NotFound => Ok(None),
        found => Ok(Some(found?.program)),
    }
}

struct Deployment {
    app: String,
    build_time: Duration,
    deploy_time: Duration,
}

/// Returns once the files have changed and then stayed the same for a moment, since an editor may
/// save in several steps.
async fn wait_for_change(sources: &mut Sources) {
    let mut has_changed = false;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        match sources.poll_change() {
            true => has_changed = true,
            false if has_changed => return,
            false => {}
        }
    }
}

async fn build(dir: &Path) -> anyhow::Result<()> {
    let (_progress, dir) = (spinner(format!("building {}", dir.display())), dir.to_owned());
    tokio::task::spawn_blocking(move || project::build(&dir)).await?.map(drop)
}

async fn delete(client: &Client, name: &str) -> anyhow::Result<()> {
    match client.stop(name).await {
        Err(refusal) if refusal.kind == RefusalKind::NotFound => Ok(()),
        stopped => Ok(client.remove(&stopped?).await?),
    }
}
