//! `driftwood run`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use driftwood_controller::{Manifest, check_args, check_env};
use driftwood_protocol::control::Secret;
use driftwood_protocol::{EgressRule, Spec, Target};
use driftwood_runtime::Program;

use super::assignment;
use crate::project;
use crate::report::Help;
use crate::solo::recording::RecordingWriter;
use crate::solo::{self, OwnAnchor, compile};

/// Run one program here, with no cluster, and exit with its exit code
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A Wasm file, a driftwood.toml that names one, or the directory that holds that
    file: PathBuf,
    /// Set a variable in its environment; it inherits none
    #[arg(long, value_name = "KEY=VALUE", value_parser = assignment)]
    env: Vec<(String, String)>,
    /// Give it this directory, read-only, as its root
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
    /// Let it reach this address, such as https://api.example.com or tcp://localhost:6379
    #[arg(long, value_name = "URL")]
    allow: Vec<Target>,
    /// Take `${secret.NAME}` from the variable NAME of this process's environment
    #[arg(long, value_name = "NAME")]
    secret: Vec<String>,
    /// Where users connect. The full URL is printed once the program waits for one
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    listen: String,
    /// Write the module and all of its input to this file, for `driftwood replay`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Its arguments
    #[arg(last = true, value_name = "ARG")]
    args: Vec<String>,
}

impl Args {
    /// Runs the program to its end.
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        let secrets = self.secret.iter().map(|name| secret(name)).collect::<anyhow::Result<_>>()?;
        let (mut spec, module) = self.load()?;
        let code = compile::code(&solo::engine(), &module)?;
        spec.module = code.module().clone();
        let writer =
            self.record.map(|path| RecordingWriter::create(&path, &spec, &module)).transpose()?;
        drop(module);

        let program = Program::new(&code, &spec)?;
        let mut anchor = OwnAnchor::start(&spec, self.listen, secrets).await?;
        let exit_code = solo::run(program, &mut anchor, writer).await;
        let stopped = anchor.stop().await;
        let exit_code = exit_code?;
        stopped?;
        // A shell sees only the low byte, which must not turn a failure into success.
        Ok(match exit_code.to_le_bytes()[0] {
            0 if exit_code != 0 => ExitCode::FAILURE,
            low => ExitCode::from(low),
        })
    }

    /// The program's description and its prepared module. Flags add to what a manifest says.
    fn load(&self) -> anyhow::Result<(Spec, Vec<u8>)> {
        let Manifest {
            name,
            module,
            files,
            mut args,
            memory_bytes,
            file_limits,
            journal,
            mut env,
            mut egress,
            ..
        } = self.manifest()?;
        args.extend_from_slice(&self.args);
        env.extend(self.env.iter().cloned());
        check_args(&args).and(check_env(&env))?;
        egress.extend(self.allow.iter().cloned().map(EgressRule::new));
        let (uid, app) = (format!("{:032x}", rand::random::<u128>()), name.clone());
        let spec = Spec {
            uid,
            name,
            app,
            args,
            env,
            memory_bytes,
            file_limits,
            journal,
            egress,
            ..Spec::default()
        };
        let files = match &self.files {
            Some(dir) => Some(project::read_files(dir, dir)),
            None => files.map(|dir| project::read_files(&self.file, &dir)),
        };
        Ok((spec, compile::module(&module, files.transpose()?)?))
    }

    /// With paths that work from here.
    fn manifest(&self) -> anyhow::Result<Manifest> {
        let is_toml = self.file.extension().is_some_and(|it| it.eq_ignore_ascii_case("toml"));
        if !is_toml && !self.file.is_dir() {
            let name = self.file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            let (files, args, journal, env, egress) = Default::default();
            let (module, memory_bytes) = (self.file.clone(), 4 << 30);
            return Ok(Manifest {
                lifetime: Default::default(),
                history: None,
                upgrade: None,
                name,
                module,
                files,
                args,
                memory_bytes,
                journal,
                max_delay_ms: 0,
                file_limits: Default::default(),
                ingress: Default::default(),
                env,
                egress,
            });
        }
        Ok(project::read_built(&self.file)?.1)
    }
}

fn secret(name: &str) -> anyhow::Result<(String, Secret)> {
    let value = std::env::var(name).with_context(|| format!("cannot read the secret {name}"));
    Ok((name.into(), Secret(value.help(format!("export {name}=..."))?)))
}
