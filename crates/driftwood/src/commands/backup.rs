//! `driftwood backup`.

use std::io::{IsTerminal, Write, stderr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use driftwood_controller::backup::{self, Archive, Progress, Repository, Summary};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::commands::print::{Format, counted, spinner, table};
use crate::discovery::Discovery;
use crate::node::controller::read_key;
use crate::report::failure;

/// How often progress is shown on a terminal, and how often it gets a line in a log.
const REDRAW_EVERY: Duration = Duration::from_millis(100);
const LOG_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Copy the running cluster. Earlier backups in that place stay
    Create(Place),
    /// Fill a new cluster from a backup. Its programs are held until `release`
    Restore(Choice),
    /// List the finished backups in a place. It needs no cluster
    List(Place),
    /// Read all of a backup, to see that it is whole. It needs no cluster
    Verify(Choice),
}

#[derive(Debug, clap::Args)]
pub struct Place {
    /// Where the backups are: file:///DIR on this machine, or s3://BUCKET/PREFIX
    url: String,
    /// The file that backups are encrypted with [default: ~/.config/driftwood/backup.key, which the first backup makes]
    #[arg(long, env = "DRIFTWOOD_BACKUP_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Args)]
pub struct Choice {
    #[command(flatten)]
    place: Place,
    /// Which backup [default: the newest that was finished]
    #[arg(long)]
    id: Option<String>,
}

impl Command {
    pub async fn run(self, cluster: &Discovery) -> anyhow::Result<()> {
        let progress = &Progress::default();
        match self {
            Self::Create(place) => place.create(cluster, progress).await,
            Self::Restore(choice) => {
                let (client, archive) = (cluster.endpoints()?.client(), choice.archive().await?);
                let summary =
                    showing(progress, backup::restore(&client, &archive, progress)).await?;
                choice.place.format.print(&summary, |it| {
                    let advice = "effects and alarms are held until `driftwood release --all`";
                    format!("restored {}\n{advice}\n", describe(it))
                })
            }
            Self::List(place) => place.list().await,
            Self::Verify(choice) => {
                let summary =
                    showing(progress, backup::verify(&choice.archive().await?, progress)).await?;
                choice.place.format.print(&summary, |it| format!("verified {}\n", describe(it)))
            }
        }
    }
}

impl Place {
    async fn create(&self, cluster: &Discovery, progress: &Progress) -> anyhow::Result<()> {
        let (client, key_file) = (cluster.endpoints()?.client(), self.key_file()?);
        // A file that was named is never made: its disk may only be unmounted.
        if self.key_file.is_none() && !key_file.exists() {
            make_key(&key_file).with_context(|| format!("cannot make {}", key_file.display()))?;
        }
        let repository = Repository::open(&self.url, &read_key(&key_file)?)?;
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let interrupted = async {
            tokio::select! { biased; _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        };
        let summary =
            showing(progress, backup::create(&client, &repository, progress, interrupted)).await?;
        self.format.print(&summary, |it| {
            let (backup, key_file) = (describe(it), key_file.display());
            format!("made {backup}\nit cannot be read without {key_file}: keep a copy of that elsewhere\n")
        })
    }

    async fn list(&self) -> anyhow::Result<()> {
        let (mut finished, mut unreadable) = (Vec::new(), None);
        for archive in self.existing()?.list().await? {
            match archive.summary().await {
                Ok(summary) => finished.extend(summary),
                Err(refusal) => _ = unreadable.get_or_insert(refusal),
            }
        }
        let row = |Summary { id, programs, apps, bytes }: &Summary| {
            [id.clone(), programs.to_string(), apps.to_string(), ByteSize(*bytes).to_string()]
        };
        self.format.print(&finished, |all| {
            table(["ID", "PROGRAMS", "APPS", "SIZE"], all.iter().map(row))
        })?;
        Ok(unreadable.map_or(Ok(()), Err)?)
    }

    fn existing(&self) -> anyhow::Result<Repository> {
        if let Some(dir) = self.url.strip_prefix("file://") {
            ensure!(Path::new(dir).is_dir(), "there is no backup at {}: no such folder", self.url);
        }
        let key_file = self.key_file()?;
        if !key_file.exists() {
            let error = format!("there is no key at {}", key_file.display());
            return Err(failure(
                error,
                "give the file that the backup was made with as --key-file",
            ));
        }
        Ok(Repository::open(&self.url, &read_key(&key_file)?)?)
    }

    fn key_file(&self) -> anyhow::Result<PathBuf> {
        let default =
            || Some(crate::cache::own_dir("XDG_CONFIG_HOME", ".config")?.join("backup.key"));
        self.key_file
            .clone()
            .or_else(default)
            .context("this user has no home, so give a --key-file")
    }
}

impl Choice {
    async fn archive(&self) -> anyhow::Result<Archive> {
        let repository = self.place.existing()?;
        if let Some(id) = &self.id {
            driftwood_controller::check_name("a backup", id)?;
            return Ok(repository.archive(id));
        }
        for archive in repository.list().await? {
            if archive.summary().await?.is_some() {
                return Ok(archive);
            }
            let id = archive.id().escape_default();
            _ = writeln!(
                stderr(),
                "warning: passing over backup {id}, which is unfinished or was deleted"
            );
        }
        anyhow::bail!("there is no finished backup at {}", self.place.url)
    }
}

fn make_key(path: &Path) -> std::io::Result<()> {
    let dir = path.parent().ok_or(std::io::ErrorKind::NotFound)?;
    std::fs::create_dir_all(dir)?;
    // Only its owner can read a temporary file.
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    write!(file, "{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        // Otherwise another command was quicker, and its key will do.
        Err(failed) if !path.exists() => Err(failed.error),
        _ => std::fs::File::open(dir)?.sync_all(),
    }
}

fn describe(Summary { id, programs, apps, bytes }: &Summary) -> String {
    let (programs, apps) = (counted(*programs, "program"), counted(*apps, "app"));
    format!("backup {id}: {programs}, {apps}, {}", ByteSize(*bytes))
}

async fn showing<T>(progress: &Progress, work: impl Future<Output = T>) -> T {
    let (spinner, is_terminal) = (spinner(progress.to_string()), stderr().is_terminal());
    let mut work = Box::pin(work);
    loop {
        match timeout(if is_terminal { REDRAW_EVERY } else { LOG_EVERY }, &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) if is_terminal => spinner.set_message(progress.to_string()),
            Err(_) => _ = writeln!(stderr(), "{progress}"),
        }
    }
}
