//! `driftwood cp`.

mod destination;
mod download;
mod upload;

use std::cell::Cell;
use std::path::Path;

use anyhow::{anyhow, bail};
use driftwood_controller::api::Client;
use driftwood_protocol::copy::{Found, Request, Work};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Copy a file or a directory into a program's workspace, or out of it
///
/// As with `cp -R`, it goes inside a destination that is a directory, and `DIR/.` stands for what is in DIR.
/// The program goes on running, and sees each file only once it is whole.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// NAME:/workspace/PATH, or a local path
    source: String,
    /// The other of the two
    destination: String,
}

/// Has a program's host do some work.
trait Host: AsyncFn(Work) -> anyhow::Result<Vec<Found>> {}

impl<F: AsyncFn(Work) -> anyhow::Result<Vec<Found>>> Host for F {}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (source, destination) = (in_program(&self.source), in_program(&self.destination));
        let Some((name, path)) = source.xor(destination) else {
            bail!(
                "one path must be local, and the other in a program, as in `NAME:/workspace/notes.txt`"
            );
        };
        let (program, mark) = (client.inspect(name).await?.program, Cell::default());
        let host = async |work| {
            let reply = client.copy(&program, &Request { id: rand::random(), work }, &mark).await?;
            reply.outcome.map_err(|why| anyhow!("cannot copy {}", why.escape_debug()))
        };
        let progress = ProgressBar::no_length().with_finish(ProgressFinish::AndClear);
        if source.is_some() {
            progress.set_style(ProgressStyle::with_template("{spinner} {bytes}, {bytes_per_sec}")?);
            download::run(&host, path, Path::new(&self.destination), &progress).await
        } else {
            let template = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}";
            progress.set_style(ProgressStyle::with_template(template)?);
            upload::run(&host, &self.source, path, &progress).await
        }
    }
}

/// The program and the path there. A local path that looks like these can be written with `./`.
///
/// A name may have `:/` in it, as a URL does, so the colon before a program's own directory is preferred.
fn in_program(argument: &str) -> Option<(&str, &str)> {
    let colons = || argument.match_indices(":/").map(|(at, _)| at);
    let top = |at: usize| argument[at + 2..].split('/').next();
    let colon = (colons().find(|&at| matches!(top(at), Some("workspace" | "tmp"))))
        .or_else(|| colons().find(|&at| !argument[at..].starts_with("://")))
        .or_else(|| colons().last())
        .filter(|_| !argument.starts_with(['/', '.']))?;
    Some((&argument[..colon], &argument[colon + 1..]))
}

/// What a source is called inside a directory that it is copied to. There is no name if its contents are meant.
fn own_name(source: &str) -> Option<&str> {
    source.trim_end_matches('/').rsplit('/').next().filter(|name| is_plain(name))
}

/// Whether it names something inside a directory.
fn is_plain(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\0'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_and_a_path_may_each_have_a_colon_and_a_slash() {
        for name in ["p", "app/https://login.example.com/users/42", "app/https://workspace/tmp"] {
            for path in ["/workspace", "/tmp/a:/workspace", "/workspace/http://a", "//tmp/a", "/"] {
                assert_eq!(in_program(&format!("{name}:{path}")), Some((name, path)));
            }
        }
        assert_eq!(in_program("app/c:/d:/tmp/a"), Some(("app/c:/d", "/tmp/a")));
        assert_eq!(in_program("./p:/workspace"), None);
    }
}
