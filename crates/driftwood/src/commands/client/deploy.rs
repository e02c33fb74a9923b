//! `driftwood deploy`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_controller::Manifest;
use driftwood_controller::api::{Client, Upload};
use driftwood_controller::view::{AppView, RolloutKind, RolloutView, Share};

use super::rollout;
use crate::commands::print::{Format, spinner};
use crate::project;

pub async fn run(
    client: &Client,
    path: &Path,
    canary: Option<Share>,
    format: Format,
) -> anyhow::Result<()> {
    let mut app = Built::read(path)?.deploy_for(canary, client).await?;
    let mut text = format!("deployed {} as module {:.12}\n", app.name, app.module.0);
    // The deploy has been done whatever becomes of the canary, and `promote` is what judges that.
    if let Some(rollout @ RolloutView { kind: RolloutKind::Canary { share }, .. }) =
        app.rollout.clone()
    {
        let report = rollout::follow(client, &app.name, rollout, None).await?;
        text += &format!(
            "revision {} is a canary for {share} of its programs: {}",
            app.revision,
            report.text()
        );
        text.extend(report.verdict(&app.name).err().map(|it| format!("{it}\n")));
        let name = app.name.clone();
        app = client.apps().await?.into_iter().find(|it| it.name == name).unwrap_or(app);
    }
    format.print(&app, |_| text)
}

/// A project as `build` has left it.
pub struct Built {
    name: String,
    module: PathBuf,
    upload: Upload,
}

impl Built {
    /// Reads the project whose manifest is at or in `path`.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let (text, Manifest { name, module, files, .. }) = project::read_built(path)?;
        let cannot_read = |path: &Path| format!("cannot read {}", path.display());
        let wasm = fs::read(&module).with_context(|| cannot_read(&module))?;
        let files = files.map(|dir| project::read_files(path, &dir)).transpose()?;
        let upload =
            Upload { manifest: text, wasm: wasm.into(), files: files.unwrap_or_default().into() };
        Ok(Self { name, module, upload })
    }

    pub async fn deploy(&self, client: &Client) -> anyhow::Result<AppView> {
        self.deploy_for(None, client).await
    }

    async fn deploy_for(&self, canary: Option<Share>, client: &Client) -> anyhow::Result<AppView> {
        let _progress = spinner(format!("compiling {} and loading it everywhere", self.name));
        let app = client.deploy_for(canary, &self.upload).await;
        app.with_context(|| format!("cannot deploy {}", self.module.display()))
    }
}
