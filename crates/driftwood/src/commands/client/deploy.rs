//! `driftwood deploy`.

use std::fs;
use std::path::Path;

use anyhow::Context;
use driftwood_controller::Manifest;
use driftwood_controller::api::{Client, Upload};
use driftwood_controller::view::AppView;
use driftwood_runtime::Files;

use crate::commands::print::{Format, spinner};
use crate::project;

pub async fn run(client: &Client, path: &Path, format: Format) -> anyhow::Result<()> {
    let app = upload(client, path).await?;
    format.print(&app, |app| format!("deployed {} as module {:.12}\n", app.name, app.module.0))
}

/// Deploys the project whose manifest is at or in `path`.
pub async fn upload(client: &Client, path: &Path) -> anyhow::Result<AppView> {
    let (text, Manifest { name, module, files, .. }) = project::read_built(path)?;
    let cannot_read = |path: &Path| format!("cannot read {}", path.display());
    let wasm = fs::read(&module).with_context(|| cannot_read(&module))?;
    let files =
        files.map(|dir| Files::read(&dir).with_context(|| cannot_read(&dir))).transpose()?;
    let upload =
        Upload { manifest: text, wasm: wasm.into(), files: files.unwrap_or_default().into() };

    let progress = spinner(format!("compiling {name} and loading it everywhere"));
    let app = client.deploy(&upload).await;
    drop(progress);
    app.with_context(|| format!("cannot deploy {}", module.display()))
}
