//! From an author's Wasm to an app whose machine code every executor has loaded.

use std::collections::BTreeMap;

use axum::Extension;
use bytes::Bytes;
use driftwood_checkpoint::Error as StoreError;
use driftwood_protocol::ModuleHash;
use serde::{Deserialize, Serialize};

use super::Api;
use super::filter::Filtered;
use crate::cluster::Cluster;
use crate::view::{AppView, Refusal, RefusalKind};
use crate::{App, Command, Manifest};

/// Turns Wasm into what executors run. Calls block for seconds. Errors are shown to the author.
pub trait Compiler: Send + Sync + 'static {
    /// Refuses a limit on memory that this Wasm would trap short of.
    fn check_memory(&self, wasm: &[u8], limit_bytes: u64) -> Result<(), String>;

    /// The self-contained module that programs are pinned to, and its name.
    fn prepare(
        &self,
        wasm: &[u8],
        files: BTreeMap<String, Bytes>,
    ) -> Result<(ModuleHash, Vec<u8>), String>;

    /// The machine code for a module. `earlier` is that of the app's last module, or empty, or
    /// corrupt, and may save the work.
    fn compile(&self, module: &[u8], earlier: &[u8]) -> Result<Vec<u8>, String>;

    /// Names the engines that can load that code.
    fn fingerprint(&self) -> String;
}

/// The body of `POST /v1/apps`, in the postcard format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upload {
    /// The text of `driftwood.toml`.
    pub manifest: String,
    /// The file that its `module` names.
    pub wasm: Bytes,
    /// What is in the directory that its `files` names, by relative path.
    pub files: BTreeMap<String, Bytes>,
}

pub(super) async fn deploy(
    Extension(api): Extension<Api>,
    body: Bytes,
) -> Result<Filtered<AppView>, Refusal> {
    let Upload { manifest, wasm, files } = postcard::from_bytes(&body)
        .map_err(|error| RefusalKind::Invalid.because(format!("this is not an upload: {error}")))?;
    drop(body);
    let manifest: Manifest = manifest.parse()?;
    // The deploy itself is checked too, but only after a compile.
    let (grant, asked) = (api.handle.grant().clone(), manifest.clone());
    api.handle.read(move |it| it.check_manifest(&grant, &asked)).await??;
    // A separate task keeps its turn and stores the result even if the caller disconnects.
    let stored = tokio::spawn(store_module(api.clone(), manifest.clone(), wasm, files)).await;
    let module = stored.map_err(|error| RefusalKind::Invalid.because(error.to_string()))??;

    let name = manifest.name.clone();
    api.handle.command(Command::Deploy(App { manifest, module: module.clone() })).await?;
    let view = api.handle.apps().await?.into_iter().find(|view| view.name == name);
    let view =
        view.ok_or_else(|| RefusalKind::NotFound.because("the app was removed meanwhile"))?;
    Ok(Filtered(AppView { module, ..view }))
}

/// Puts the module and its machine code in the store. Both are written even if they are there, so that
/// deploying again repairs a corrupt copy, and neither is left under an older key than the other.
async fn store_module(
    api: Api,
    Manifest { name: app, memory_bytes, .. }: Manifest,
    wasm: Bytes,
    files: BTreeMap<String, Bytes>,
) -> Result<ModuleHash, Refusal> {
    let admit = || api.compile_queue.admit(api.handle.grant(), &app);
    let (compiler, admitted) = (api.compiler.clone(), admit().await);
    let (edition, in_use) = api.handle.read(Cluster::edition).await?;
    let (hash, module) = off_thread(move || {
        compiler.check_memory(&wasm, memory_bytes)?;
        let (hash, mut module) = compiler.prepare(&wasm, files)?;
        Ok((edition.mark(&mut module, |it| in_use.contains(it)).unwrap_or(hash), module))
    })
    .await?;
    drop(admitted);
    let module = Bytes::from(module);
    let _turn = (api.compile_queue.lock(&hash).await, admit().await);
    api.handle.command(Command::Reserve(hash.clone(), edition)).await?;

    let unavailable =
        |error| RefusalKind::Unavailable.because(format!("cannot store the module: {error}"));
    let artifact_key = hash.artifact_key(&api.compiler.fingerprint());
    let stored = match api.stores.store.get(&artifact_key).await {
        Err(error @ StoreError::Unavailable(_)) => return Err(unavailable(error)),
        stored => stored,
    };
    let store_artifact = async {
        let artifact = match stored {
            Err(_) => {
                let earlier = current_artifact(&api, &app).await.unwrap_or_default();
                let (compiler, module) = (api.compiler.clone(), module.clone());
                off_thread(move || compiler.compile(&module, &earlier)).await?.into()
            }
            Ok(stored) => stored,
        };
        api.stores.store.put(&artifact_key, artifact).await.map_err(unavailable)
    };
    let store_module = async { api.stores.store.put(&hash.key(), module.clone()).await };
    // Neither is given up if the other fails, or a compiler would run on without its turn.
    let (artifact, module) = tokio::join!(store_artifact, store_module);
    artifact.and(module.map_err(unavailable)).map(|()| hash)
}

async fn current_artifact(api: &Api, app: &str) -> Option<Bytes> {
    let app = api.handle.apps().await.ok()?.into_iter().find(|view| view.name == app)?;
    api.stores.store.get(&app.module.artifact_key(&api.compiler.fingerprint())).await.ok()
}

async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, Refusal> {
    let outcome = tokio::task::spawn_blocking(work).await;
    let outcome =
        outcome.unwrap_or_else(|error| Err(format!("the compiler crashed on it: {error}")));
    outcome.map_err(|error| RefusalKind::Invalid.because(error))
}
