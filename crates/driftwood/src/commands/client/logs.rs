//! `driftwood logs`.

use std::time::Duration;

use anstream::eprintln;
use driftwood_controller::api::{Client, Console};
use driftwood_controller::view::RefusalKind;
use driftwood_protocol::Offset;

use crate::commands::print::emit;

const POLL_EVERY: Duration = Duration::from_millis(100);

/// Print the last 256 KiB of a program's stdout and stderr, also after it has ended
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The program
    pub name: String,
    /// Go on until it ends, through any move or failover
    #[arg(long, short)]
    pub follow: bool,
    /// Begin each line with the time at which it was written
    #[arg(long, short)]
    pub timestamps: bool,
}

impl Args {
    /// Offsets are part of the program's state, so whichever executor answers, no byte comes twice.
    /// Only a rewind sets them back, and nothing says how far.
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (program, mut next) = (client.inspect(&self.name).await?.program, None);
        let mut last_rewind = None;
        loop {
            let Console { from, next: end, bytes, has_ended, rewind } =
                match client.console(&program, next.unwrap_or_default(), self.timestamps).await {
                    Err(refusal) if self.follow && refusal.kind == RefusalKind::Pending => continue,
                    console => console?,
                };
            if last_rewind.replace(rewind.clone()).is_some_and(|last| last != rewind) {
                eprintln!("[the program was rewound; all of its log follows, as it is now]");
                next = None;
                continue;
            }
            if let Some(skipped @ 1..) = next.map(|next: Offset| from.since(next)) {
                eprintln!("[{skipped} bytes were overwritten before they could be read]");
            }
            if !emit(&bytes)? || has_ended || !self.follow {
                return Ok(());
            }
            next = Some(end);
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}
