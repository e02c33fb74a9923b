//! Compiled modules, loaded ahead of need: a failover must never wait for a compiler.
//!
//! Neither the store nor this machine's disk is trusted. A module must have the hash that the
//! controller names, and machine code the tag that only the controller's key makes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{CodeKey, Report};
use driftwood_protocol::{ModuleHash, UnsupportedFormat};
use driftwood_runtime::{Artifact, CodeGenerator, Engine, LoadError};
use driftwood_worker::{Launcher, Template};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::audit::Auditor;
use crate::loaded_modules::LoadedModules;
use crate::mail::News;
use crate::meters::Meters;
use crate::progress::{Wait, waiting_for};
use crate::retry::{retry, retry_read};
use crate::scheduler::Work;

/// Why a module, or a copy of its machine code, gave no code.
#[derive(Debug, thiserror::Error)]
pub enum CodeError {
    /// Nothing is wrong with it, but it was prepared for another build.
    #[error("its module cannot be run here: {0}")]
    Unsupported(UnsupportedFormat),
    #[error("{0}")]
    Unusable(String),
}

impl From<LoadError> for CodeError {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Format(format) => Self::Unsupported(format),
            _ => Self::Unusable(error.to_string()),
        }
    }
}

impl From<Error> for CodeError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unsupported(_, format) => Self::Unsupported(format),
            _ => Self::Unusable(error.to_string()),
        }
    }
}

/// The modules that this process has loaded or is loading. They outlive its boots.
pub struct Templates {
    engine: Mutex<Engine>,
    key: Mutex<Option<CodeKey>>,
    compiler: Arc<dyn CodeGenerator>,
    launcher: Arc<dyn Launcher>,
    /// Machine code is kept here, so that a restart need not download it.
    dir: Option<PathBuf>,
    loaded: Mutex<LoadedModules>,
}

impl Templates {
    pub fn new(
        engine: Engine,
        compiler: Arc<dyn CodeGenerator>,
        launcher: Arc<dyn Launcher>,
        dir: Option<PathBuf>,
    ) -> Self {
        let (key, loaded) = Default::default();
        Self { engine: Mutex::new(engine), key, compiler, launcher, dir, loaded }
    }

    fn path(&self, hash: &ModuleHash) -> Option<PathBuf> {
        Some(self.dir.as_ref()?.join(&hash.0))
    }

    fn engine(&self) -> Engine {
        self.engine.lock().clone()
    }

    /// Spares those that have come to be wanted meanwhile, too.
    fn delete_files_except(&self, wanted: &[ModuleHash]) {
        let files = self.dir.iter().filter_map(|dir| fs::read_dir(dir).ok()).flatten().flatten();
        for path in files.map(|file| file.path()) {
            let is_its = |hash: &ModuleHash| path.file_stem().is_some_and(|it| *it == *hash.0);
            let is_wanted = wanted.iter().chain(self.loaded.lock().wanted()).any(is_its);
            if !is_wanted {
                _ = fs::remove_file(path);
            }
        }
    }

    /// Nothing if there is no copy on disk.
    fn read_from_disk(&self, hash: &ModuleHash) -> Option<Result<Artifact, CodeError>> {
        let read = fs::read(self.path(hash)?).ok().map(|it| self.verify(hash, it.into()));
        self.loaded.lock().handle_disk_copy(hash, matches!(read, Some(Ok(_))));
        read
    }

    /// A disk that is full or broken costs only memory, and a download after a restart.
    fn verify_and_keep(&self, hash: &ModuleHash, bytes: Bytes) -> Result<Artifact, CodeError> {
        let artifact = self.verify(hash, bytes)?;
        let is_kept = self.path(hash).is_some_and(|path| replace(&path, artifact.bytes()).is_ok());
        self.loaded.lock().handle_disk_copy(hash, is_kept);
        Ok(artifact)
    }

    /// One module's genuine machine code could have been copied over another's.
    fn verify(&self, hash: &ModuleHash, bytes: Bytes) -> Result<Artifact, CodeError> {
        match self.engine().verify(bytes)? {
            artifact if artifact.module() == hash => Ok(artifact),
            artifact => Err(CodeError::Unusable(format!(
                "it was compiled from another module, {:.12}",
                artifact.module().0
            ))),
        }
    }
}

/// Leaves the old contents or the new, even if the process dies meanwhile.
fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let new = path.with_extension("new");
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(&new, contents)?;
    fs::rename(new, path)
}

/// Finds machine code for one boot.
pub struct Modules {
    templates: Arc<Templates>,
    auditor: Auditor,
    meters: Arc<Meters>,
}

impl Modules {
    pub fn new(templates: Arc<Templates>, auditor: Auditor, meters: Arc<Meters>) -> Self {
        Self { templates, auditor, meters }
    }

    /// From now on, loads only machine code that was signed with `key`.
    pub fn trust(&self, key: CodeKey) {
        let mut engine = self.templates.engine.lock();
        *engine = engine.with_key(key.clone());
        if self.templates.key.lock().replace(key.clone()) != Some(key) {
            self.templates.loaded.lock().handle_new_key();
        }
    }

    /// Those that a worker can be started for with no help from the store.
    pub fn loaded(&self) -> Vec<ModuleHash> {
        self.templates.loaded.lock().ready()
    }

    /// Whether it is loaded here, or about to be.
    pub fn is_wanted(&self, hash: &ModuleHash) -> bool {
        self.templates.loaded.lock().is_wanted(hash)
    }

    /// Lets go of all but `wanted`. Running programs keep their code.
    pub fn retain(&self, wanted: &[ModuleHash]) {
        self.templates.loaded.lock().retain(wanted);
        // A disk that hangs must not keep the executor from its orders.
        if self.templates.dir.is_some() {
            let (templates, wanted) = (self.templates.clone(), wanted.to_vec());
            tokio::task::spawn_blocking(move || templates.delete_files_except(&wanted));
        }
    }

    /// What workers for the module start from. It is loaded now if it has to be.
    pub async fn template(&self, hash: &ModuleHash) -> Result<Arc<dyn Template>, CodeError> {
        self.templates.loaded.lock().handle_use(hash, Instant::now());
        self.load(hash).await
    }

    /// Loads it ahead of need, unless it has been unloaded for want of memory.
    pub async fn preload(&self, hash: &ModuleHash) -> Result<(), CodeError> {
        let is_ready = self.templates.loaded.lock().is_ready(hash);
        if !is_ready {
            self.load(hash).await?;
            self.unload_idle();
        }
        Ok(())
    }

    /// Leaves to the disk the modules that nothing runs, as far as they take too much memory.
    pub fn unload_idle(&self) {
        let capacity_bytes = self.auditor.scheduler.memory().capacity_bytes;
        let unloaded = self.templates.loaded.lock().unload_idle(capacity_bytes, Instant::now());
        for module in unloaded {
            tracing::info!(%module, "unloading an idle module, to save memory");
        }
    }

    /// Replaces this disk's copy of the machine code if it is missing or damaged. Returns its size.
    pub async fn scrub(&self, hash: &ModuleHash) -> usize {
        if self.templates.dir.is_none() || hash.base().is_some() {
            return 0;
        }
        let artifact = match self.blocking(hash, Templates::read_from_disk).await {
            None | Some(Err(CodeError::Unusable(_))) => self.find_artifact(hash).await.ok(),
            read => read.and_then(Result::ok),
        };
        artifact.map_or(0, |it| it.bytes().len())
    }

    async fn load(&self, hash: &ModuleHash) -> Result<Arc<dyn Template>, CodeError> {
        let cell = self.templates.loaded.lock().cell(hash);
        let was_loaded = cell.initialized();
        let load = async || {
            let loaded = match hash.base() {
                Some(base) => {
                    let base = Box::pin(self.load(&base)).await?;
                    base.overlaid(self.fetch_module(hash).await?).await
                }
                None => self.templates.launcher.load(self.find_artifact(hash).await?).await,
            };
            loaded.map_err(|error| CodeError::Unusable(error.to_string()))
        };
        let template = waiting_for(Wait::Module, cell.get_or_try_init(load)).await;
        let template = template.map_err(|error| match error {
            CodeError::Unusable(why) => {
                CodeError::Unusable(format!("module {hash} cannot be loaded: {why}"))
            }
            CodeError::Unsupported(_) => error,
        })?;
        if !was_loaded {
            self.auditor.outbox.tell(News::ModuleLoaded);
        }
        Ok(template.clone())
    }

    /// The module's machine code, from this disk or the store, or else compiled here.
    async fn find_artifact(&self, hash: &ModuleHash) -> Result<Artifact, CodeError> {
        match self.blocking(hash, Templates::read_from_disk).await {
            Some(Ok(artifact)) => return Ok(artifact),
            Some(Err(CodeError::Unusable(why))) => self.refuse_code(hash, "on its disk", &why),
            // Whether it is this module that is unsupported is for the module itself to say.
            Some(Err(CodeError::Unsupported(_))) | None => {}
        }
        let store = self.auditor.cache.store();
        let key = hash.artifact_key(&self.templates.engine().fingerprint());
        let get = || async {
            match store.get_urgently(&key).await {
                Err(Error::Unavailable(_)) if store.is_given_up(&key).await => {
                    Err(Error::Corrupt(key.clone()))
                }
                answer => answer,
            }
        };
        let stored = match retry(&self.meters, get).await {
            Ok(bytes) => {
                Some(self.blocking(hash, |it, hash| it.verify_and_keep(hash, bytes)).await)
            }
            Err(Error::NotFound(_)) => None,
            Err(error) => Some(Err(error.into())),
        };
        match stored {
            Some(Ok(artifact)) => return Ok(artifact),
            Some(Err(CodeError::Unusable(why))) => self.refuse_code(hash, "in the store", &why),
            Some(Err(CodeError::Unsupported(_))) | None => {}
        }

        let module = self.fetch_module(hash).await?;
        let compile = move |templates: &Templates, hash: &ModuleHash| {
            let artifact = templates.engine().compile_with(&*templates.compiler, &module, &[])?;
            templates.verify_and_keep(hash, artifact.into())
        };
        let artifact = self.blocking(hash, compile).await?;
        if let Err(error) = store.put(&key, artifact.bytes().clone()).await {
            tracing::warn!(key, %error, "cannot share the compiled module");
        }
        Ok(artifact)
    }

    /// Puts this disk's machine code in the store, unless that has a good copy under the current key.
    /// Executors with empty disks would otherwise compile the module while their users wait.
    pub async fn audit_code(&self, hash: &ModuleHash) -> Result<(), Error> {
        let store = self.auditor.cache.store();
        let key = hash.artifact_key(&self.templates.engine().fingerprint());
        let is_sound = match store.get_with_key_id(&key).await {
            Ok((bytes, key_id)) => {
                let is_old = store.keys().is_old(key_id);
                match self.blocking(hash, |it, hash| it.verify(hash, bytes)).await {
                    // No disk has the code of a module that only long sleepers use.
                    Ok(stored) if is_old => return store.put(&key, stored.bytes().clone()).await,
                    verified => !is_old && !matches!(verified, Err(CodeError::Unusable(_))),
                }
            }
            Err(error @ Error::Unavailable(_)) if !store.is_given_up(&key).await => {
                return Err(error);
            }
            Err(error) => matches!(error, Error::Unsupported(..)),
        };
        if !is_sound && let Some(Ok(ours)) = self.blocking(hash, Templates::read_from_disk).await {
            tracing::warn!(key, "putting a module's machine code back in the store");
            store.put(&key, ours.bytes().clone()).await?;
        }
        Ok(())
    }

    fn refuse_code(&self, module: &ModuleHash, place: &str, why: &str) {
        let why = format!("the copy {place}: {why}");
        tracing::error!(%module, "refusing machine code: {why}");
        self.auditor.outbox.report(Report::RefusedCode(module.clone(), why));
    }

    async fn fetch_module(&self, hash: &ModuleHash) -> Result<Bytes, Error> {
        let (key, object) = (hash.key(), Object::Module(hash.clone()));
        let module = async {
            let module =
                retry_read(&self.meters, &self.auditor, &object, || self.auditor.cache.get(&key))
                    .await?;
            self.auditor.sound(&object, module).await
        };
        module.await.inspect_err(|error| self.auditor.report_if_damaged(&object, error))
    }

    async fn blocking<T: Send + 'static>(
        &self,
        hash: &ModuleHash,
        work: impl FnOnce(&Templates, &ModuleHash) -> T + Send + 'static,
    ) -> T {
        let (templates, hash) = (self.templates.clone(), hash.clone());
        self.auditor.scheduler.run(Work::Restore, move || work(&templates, &hash)).await
    }
}
