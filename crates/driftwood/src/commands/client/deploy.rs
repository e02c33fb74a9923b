//! `driftwood deploy`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_controller::Manifest;
use driftwood_controller::api::{Client, Upload};
use driftwood_controller::view::AppView;

use crate::commands::print::{Format, spinner};
use crate::project;

pub async fn run(client: &Client, path: &Path, format: Format) -> anyhow::Result<()> {
    let app = Built::read(path)?.deploy(client).await?;
    format.print(&app, |app| format!("deployed {} as module {:.12}\n", app.name, app.module.0))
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
        let _progress = spinner(format!("compiling {} and loading it everywhere", self.name));
        let app = client.deploy(&self.upload).await;
        app.with_context(|| format!("cannot deploy {}", self.module.display()))
    }
}
