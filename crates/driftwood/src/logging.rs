//! A node's log, written to stderr.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Flags that choose what is logged, and how.
#[derive(Debug, clap::Args)]
pub struct Logging {
    /// What to log: a level, or directives such as `info,driftwood_anchor=debug`
    #[arg(
        long,
        global = true,
        help_heading = "Every role",
        env = "DRIFTWOOD_LOG",
        value_name = "FILTER"
    )]
    #[arg(default_value = "info,zookeeper_client=error")]
    log: String,
    /// Log one JSON object per line
    #[arg(long, global = true, help_heading = "Every role", env = "DRIFTWOOD_LOG_JSON")]
    log_json: bool,
}

impl Logging {
    /// The flags that make a child process log in the same way.
    pub fn flags(&self) -> impl Iterator<Item = &str> {
        ["--log", &self.log].into_iter().chain(self.log_json.then_some("--log-json"))
    }

    /// Starts logging for the whole process.
    pub fn start(&self) -> anyhow::Result<()> {
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log)?)
            .with_writer(stderr)
            .with_ansi(stderr().is_terminal())
            // A log on a full disk must not take the node with it.
            .log_internal_errors(false);
        if self.log_json {
            subscriber.json().init();
        } else {
            subscriber.init();
        }
        Ok(())
    }
}
