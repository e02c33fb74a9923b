//! Compiled modules, loaded ahead of need: a failover must never wait for a compiler.
//!
//! Neither the store nor this machine's disk is trusted. A module must have the hash that the
//! controller names, and machine code the tag that only the controller's key makes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{CodeKey, Report};
use driftwood_protocol::{ModuleHash, UnsupportedFormat};
use driftwood_runtime::{Code, Engine, LoadError};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::machine::Urgency;
use crate::services::{News, Services};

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

/// The modules that this process has loaded or is loading. They outlive its boots.
pub struct Modules {
    engine: Mutex<Engine>,
    /// Machine code is kept and mapped here, so that unused parts of it cost no memory.
    dir: Option<PathBuf>,
    cells: Mutex<BTreeMap<ModuleHash, Arc<OnceCell<Code>>>>,
}

impl Modules {
    pub fn new(engine: Engine, dir: Option<PathBuf>) -> Self {
        Self { engine: Mutex::new(engine), dir, cells: Mutex::default() }
    }

    /// From now on, loads only machine code that was signed with `key`.
    pub fn trust(&self, key: CodeKey) {
        let mut engine = self.engine.lock();
        *engine = engine.with_key(key);
    }

    pub fn loaded(&self) -> Vec<ModuleHash> {
        let cells = self.cells.lock();
        cells.iter().filter(|(_, cell)| cell.initialized()).map(|(hash, _)| hash.clone()).collect()
    }

    /// Lets go of all but `wanted`. Running programs keep their code.
    pub fn retain(&self, wanted: &[ModuleHash]) {
        self.cells.lock().retain(|hash, _| wanted.contains(hash));
        let files = self.dir.iter().filter_map(|dir| fs::read_dir(dir).ok()).flatten().flatten();
        for path in files.map(|file| file.path()) {
            if !wanted.iter().any(|hash| path.file_stem().is_some_and(|stem| *stem == *hash.0)) {
                _ = fs::remove_file(path);
            }
        }
    }

    fn path(&self, hash: &ModuleHash) -> Option<PathBuf> {
        Some(self.dir.as_ref()?.join(&hash.0))
    }

    fn engine(&self) -> Engine {
        self.engine.lock().clone()
    }

    /// Nothing if there is no copy on disk.
    fn load_from_disk(&self, hash: &ModuleHash) -> Option<Result<Code, CodeError>> {
        let path = self.path(hash).filter(|path| path.exists())?;
        Some(expect_module(hash, self.engine().load_file(&path)))
    }

    /// A disk that is full or broken costs only memory.
    fn load(&self, hash: &ModuleHash, artifact: &[u8]) -> Result<Code, CodeError> {
        let saved = self.path(hash).is_some_and(|path| replace(&path, artifact).is_ok());
        match saved.then(|| self.load_from_disk(hash)).flatten() {
            Some(Ok(code)) => Ok(code),
            _ => expect_module(hash, self.engine().load(artifact)),
        }
    }
}

/// One module's genuine machine code could have been copied over another's.
fn expect_module(hash: &ModuleHash, loaded: Result<Code, LoadError>) -> Result<Code, CodeError> {
    match loaded? {
        code if code.module() == hash => Ok(code),
        code => Err(CodeError::Unusable(format!(
            "it was compiled from another module, {:.12}",
            code.module().0
        ))),
    }
}

/// Leaves the old contents or the new, even if the process dies meanwhile.
fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let new = path.with_extension("new");
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(&new, contents)?;
    fs::rename(new, path)
}

impl Services {
    /// The module's code, from memory, this disk or the store, or else compiled here.
    pub async fn code(&self, hash: &ModuleHash) -> Result<Code, CodeError> {
        let cell = self.modules.cells.lock().entry(hash.clone()).or_default().clone();
        let was_loaded = cell.initialized();
        let code = cell.get_or_try_init(|| self.find_code(hash)).await;
        let code = code.map_err(|error| match error {
            CodeError::Unusable(why) => {
                CodeError::Unusable(format!("module {hash} cannot be loaded: {why}"))
            }
            CodeError::Unsupported(_) => error,
        })?;
        if !was_loaded {
            self.tell(News::ModuleLoaded);
        }
        Ok(code.clone())
    }

    async fn find_code(&self, hash: &ModuleHash) -> Result<Code, CodeError> {
        match self.with_modules(hash, Modules::load_from_disk).await {
            Some(Ok(code)) => return Ok(code),
            Some(Err(CodeError::Unusable(why))) => self.refuse_code(hash, "on its disk", &why),
            // Whether it is this module that is unsupported is for the module itself to say.
            Some(Err(CodeError::Unsupported(_))) | None => {}
        }
        let store = self.cache.store();
        let key = hash.artifact_key(&self.modules.engine().fingerprint());
        if let Ok(artifact) = self.insist(|| store.get(&key)).await {
            match self.with_modules(hash, move |modules, hash| modules.load(hash, &artifact)).await
            {
                Ok(code) => return Ok(code),
                Err(CodeError::Unusable(why)) => self.refuse_code(hash, "in the store", &why),
                Err(CodeError::Unsupported(_)) => {}
            }
        }

        let module = self.fetch_module(hash).await;
        let module = module.map_err(|error| CodeError::Unusable(error.to_string()))?;
        let compile = move |modules: &Modules, hash: &ModuleHash| {
            let artifact = modules.engine().compile(&module)?;
            Ok::<_, CodeError>((modules.load(hash, &artifact)?, Bytes::from(artifact)))
        };
        let (code, artifact) = self.with_modules(hash, compile).await?;
        if let Err(error) = store.put(&key, artifact).await {
            tracing::warn!(key, %error, "cannot share the compiled module");
        }
        Ok(code)
    }

    fn refuse_code(&self, module: &ModuleHash, place: &str, why: &str) {
        let why = format!("the copy {place}: {why}");
        tracing::error!(%module, "refusing machine code: {why}");
        _ = self.reports.send(Report::RefusedCode(module.clone(), why));
    }

    async fn fetch_module(&self, hash: &ModuleHash) -> Result<Bytes, Error> {
        let (key, object) = (hash.key(), Object::Module(hash.clone()));
        let module = async {
            self.auditor.sound(&object, self.insist(|| self.cache.get(&key)).await?).await
        };
        module.await.inspect_err(|_| self.auditor.report(object.clone()))
    }

    async fn with_modules<T: Send + 'static>(
        &self,
        hash: &ModuleHash,
        work: impl FnOnce(&Modules, &ModuleHash) -> T + Send + 'static,
    ) -> T {
        let (modules, hash) = (self.modules.clone(), hash.clone());
        self.machine.offload(Urgency::Stalling, move || work(&modules, &hash)).await
    }
}
