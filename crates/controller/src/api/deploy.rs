//! From an author's Wasm to an app whose machine code every executor has loaded.

use std::collections::{BTreeMap, BTreeSet};

use axum::Extension;
use axum::extract::Query;
use bytes::Bytes;
use driftwood_checkpoint::Error as StoreError;
use driftwood_protocol::ModuleHash;
use driftwood_protocol::edition::Edition;
use driftwood_protocol::overlay::{Overlay, Project, ProjectFiles, Source, check_count};
use serde::{Deserialize, Serialize};

use super::Api;
use super::bodies::Room;
use super::filter::Filtered;
use crate::cluster::Cluster;
use crate::view::{AppView, Refusal, RefusalKind, Share};
use crate::{App, Command, Manifest};

/// Turns Wasm into what executors run. Calls block for seconds. Errors are shown to the author.
pub trait Compiler: Send + Sync + 'static {
    /// Refuses files that are too many or are no tree, and a limit on memory that this Wasm would trap short of.
    /// Nothing else looks into an upload until it has passed.
    fn check(&self, wasm: Bytes, files: ProjectFiles, memory_bytes: u64) -> Result<(), String>;

    /// The self-contained module that programs are pinned to, and its name.
    fn prepare(
        &self,
        wasm: &[u8],
        files: BTreeMap<String, Bytes>,
    ) -> Result<(ModuleHash, Vec<u8>), String>;

    /// Refuses files that cannot be laid over those of a prepared `base`. Returns the names in that one's root.
    fn check_overlay(&self, base: Bytes, files: ProjectFiles) -> Result<BTreeSet<String>, String>;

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
    /// The file that its `module` names, which may be [abridged](Project::abridged).
    pub wasm: Bytes,
    /// What is in the directory that its `files` names, by relative path.
    pub files: BTreeMap<String, Bytes>,
}

#[derive(Deserialize)]
pub(super) struct Canary {
    /// In percent.
    canary: Option<String>,
}

pub(super) async fn deploy(
    Extension(api): Extension<Api>,
    room: Option<Extension<Room>>,
    Query(Canary { canary }): Query<Canary>,
    body: Bytes,
) -> Result<Filtered<AppView>, Refusal> {
    let canary = canary.map(|it| format!("{}%", it.trim_end_matches('%')).parse::<Share>());
    let canary = canary.transpose().map_err(|why| RefusalKind::Invalid.because(why))?;
    let ((manifest, wasm), files) = postcard::take_from_bytes::<(&str, &[u8])>(&body)
        .map_err(|error| RefusalKind::Invalid.because(not_an_upload(error)))?;
    let (manifest, wasm, files) =
        (manifest.parse::<Manifest>()?, body.slice_ref(wasm), body.slice_ref(files));
    // The deploy itself is checked too, but only after a compile.
    let (grant, asked) = (api.handle.grant().clone(), manifest.clone());
    api.handle.read(move |it| it.check_manifest(&grant, &asked)).await??;
    // A separate task keeps its turn and stores the result even if the caller disconnects.
    let store = store_module(api.clone(), manifest.clone(), wasm, files);
    let stored = tokio::spawn(async move { (store.await, room).0 }).await;
    let module = stored.map_err(|error| RefusalKind::Invalid.because(error.to_string()))??;

    let name = manifest.name.clone();
    let app = App { manifest, module: module.clone() };
    let command = match canary {
        Some(share) => Command::DeployCanary(app, share),
        None => Command::Deploy(app),
    };
    api.handle.command(command).await?;
    let view = api.handle.apps().await?.into_iter().find(|view| view.name == name);
    let view =
        view.ok_or_else(|| RefusalKind::NotFound.because("the app was removed meanwhile"))?;
    Ok(Filtered(AppView { module, ..view }))
}

/// The cluster's edition, and the modules that it was seen to have in that.
type Naming = (Edition, BTreeSet<ModuleHash>);

/// A project's files become an overlay, and the rest its base. Any other Wasm becomes one module.
async fn store_module(
    api: Api,
    manifest: Manifest,
    wasm: Bytes,
    files: Bytes,
) -> Result<ModuleHash, Refusal> {
    let naming = api.handle.read(Cluster::edition).await?;
    let (compiler, all, memory_bytes) = (api.compiler.clone(), wasm.clone(), manifest.memory_bytes);
    let turn = api.compile_queue.admit_check(api.handle.grant(), &manifest.name).await;
    let (project, files) = off_thread(move || {
        let (_turn, files) = (turn, decode_files(&files)?);
        compiler.check(all.clone(), files.clone(), memory_bytes)?;
        let Some(project) = Project::of(&all) else { return Ok((None, files)) };
        let own = project.files().map_err(|error| format!("cannot read its files: {error}"))?;
        let shared = project.abridged_source().is_none().then(|| all.slice_ref(project.shared));
        Ok((Some((shared, project.source(), own)), files))
    })
    .await?;
    let Some((shared, source, mut own)) = project else {
        let (hash, module) = prepare(&api, &manifest.name, wasm, files, &naming).await?;
        return store_with_code(&api, &manifest.name, hash, module, naming.0).await;
    };
    own.extend(files);
    let (stored, name) = match shared {
        None => overlay_on_current_base(&api, manifest, source, own, &naming).await?,
        Some(shared) => {
            let app = &manifest.name;
            let (base, module) = prepare(&api, app, shared, BTreeMap::new(), &naming).await?;
            let (compiler, shared, files) = (api.compiler.clone(), module.clone(), own.clone());
            let turn = api.compile_queue.admit_check(api.handle.grant(), app).await;
            let roots = off_thread(move || compiler.check_overlay(shared, files)).await?;
            drop(turn);
            let base = store_with_code(&api, app, base, module, naming.0).await?;
            let (overlay, naming) = (Overlay { base, source, roots, files: own }, naming.clone());
            off_thread(move || Ok(encode(&overlay, &naming))).await?
        }
    };
    let _turn = api.compile_queue.lock(&name).await;
    api.handle.command(Command::Reserve(name.clone(), naming.0)).await?;
    api.stores.store.put(&name.key(), stored).await.map_err(unavailable)?;
    Ok(name)
}

/// The client answers this refusal by sending all of the Wasm.
async fn overlay_on_current_base(
    api: &Api,
    manifest: Manifest,
    source: Source,
    files: ProjectFiles,
    naming: &Naming,
) -> Result<(Bytes, ModuleHash), Refusal> {
    let send_all = || RefusalKind::NotFound.because("this deploy needs the whole module");
    let app = manifest.name.clone();
    let current = api.handle.read(move |it| it.sound_app(&app)).await?;
    let current = current.filter(|it| it.module.base().is_some()).ok_or_else(send_all)?;
    let earlier = api.stores.store.get(&current.module.key()).await.map_err(|_| send_all())?;
    let (name, naming) = (current.module.clone(), naming.clone());
    let overlay = off_thread(move || {
        let earlier = Overlay::decode(&earlier).ok().filter(|_| ModuleHash::of(&earlier) == name);
        let earlier = earlier.filter(|it| it.source == source && it.has_room_for(&files));
        Ok(earlier.map(|earlier| encode(&Overlay { files, ..earlier }, &naming)))
    });
    let (stored, module) = overlay.await?.ok_or_else(send_all)?;
    // A deploy that changes nothing is there to repair the store's copies.
    let is_a_change = App { manifest, module: module.clone() } != current;
    is_a_change.then_some((stored, module)).ok_or_else(send_all)
}

/// Those of an [`Upload`]. They stay in its bytes.
fn decode_files(encoded: &Bytes) -> Result<ProjectFiles, String> {
    check_count(encoded)?;
    let files: BTreeMap<&str, &[u8]> = postcard::from_bytes(encoded).map_err(not_an_upload)?;
    Ok(files.into_iter().map(|(path, it)| (path.to_owned(), encoded.slice_ref(it))).collect())
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn not_an_upload(error: postcard::Error) -> String {
    format!("this is not an upload: {error}")
}

fn encode(overlay: &Overlay, (edition, in_use): &Naming) -> (Bytes, ModuleHash) {
    let mut stored = overlay.encode();
    edition.mark(&mut stored, |own| in_use.contains(&own.over(&overlay.base)));
    let name = ModuleHash::of(&stored);
    (stored.into(), name)
}

async fn prepare(
    api: &Api,
    app: &str,
    wasm: Bytes,
    files: ProjectFiles,
    naming: &Naming,
) -> Result<(ModuleHash, Bytes), Refusal> {
    let (compiler, (edition, in_use)) = (api.compiler.clone(), naming.clone());
    let _admitted = api.compile_queue.admit(api.handle.grant(), app).await;
    off_thread(move || {
        let (hash, mut module) = compiler.prepare(&wasm, files)?;
        Ok((edition.mark(&mut module, |it| in_use.contains(it)).unwrap_or(hash), module.into()))
    })
    .await
}

/// Puts the module and its machine code in the store. Both are written even if they are there, so that
/// deploying again repairs a corrupt copy, and neither is left under an older key than the other.
async fn store_with_code(
    api: &Api,
    app: &str,
    hash: ModuleHash,
    module: Bytes,
    edition: Edition,
) -> Result<ModuleHash, Refusal> {
    let _turn = (
        api.compile_queue.lock(&hash).await,
        api.compile_queue.admit(api.handle.grant(), app).await,
    );
    api.handle.command(Command::Reserve(hash.clone(), edition)).await?;

    let artifact_key = hash.artifact_key(&api.compiler.fingerprint());
    let stored = match api.stores.store.get(&artifact_key).await {
        Err(error @ StoreError::Unavailable(_)) => return Err(unavailable(error)),
        stored => stored,
    };
    let store_artifact = async {
        let artifact = match stored {
            Err(_) => {
                let earlier = current_artifact(api, app).await.unwrap_or_default();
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

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn unavailable(error: StoreError) -> Refusal {
    RefusalKind::Unavailable.because(format!("cannot store the module: {error}"))
}

async fn current_artifact(api: &Api, app: &str) -> Option<Bytes> {
    let app = api.handle.apps().await.ok()?.into_iter().find(|view| view.name == app)?;
    let compiled = app.module.base().unwrap_or(app.module);
    api.stores.store.get(&compiled.artifact_key(&api.compiler.fingerprint())).await.ok()
}

async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, Refusal> {
    let outcome = tokio::task::spawn_blocking(work).await;
    let outcome =
        outcome.unwrap_or_else(|error| Err(format!("the compiler crashed on it: {error}")));
    outcome.map_err(|error| RefusalKind::Invalid.because(error))
}
