//! `driftwood ticket`.

use anstream::eprintln;
use driftwood_controller::api::Client;
use driftwood_controller::view::{Refusal, RefusalKind};
use driftwood_protocol::ticket::TicketRequest;

use crate::commands::assignment;
use crate::commands::print::{self, Format};

/// Print URLs that open a program for a while. `rotate-url` and `rm` revoke them
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The program. It need not exist yet, if its app has `create = "on-first-request"`
    #[arg(value_name = "APP/NAME")]
    name: String,
    /// How long the ticket lasts, such as 15m or 3d
    #[arg(long, value_name = "TIME")]
    ttl: String,
    /// Allow only such requests, as in "POST /hooks/**" [default: any]
    #[arg(long, value_name = "METHOD PATH")]
    allow: Option<Vec<String>>,
    /// Tell the program this of whoever shows the ticket, in the header Driftwood-Claims
    #[arg(long, value_name = "KEY=VALUE", value_parser = assignment)]
    claim: Vec<(String, String)>,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { name, ttl, allow, claim, format } = self;
        let request = TicketRequest { ttl, allow, claims: claim.into_iter().collect() };
        format.print(&client.ticket(&name, &request).await?, |ticket| {
            let urls = ticket.urls.iter().map(|(anchor, url)| [format!("  {anchor}"), url.clone()]);
            format!("These open {name} for {}\n{}", request.ttl, print::columns(urls))
        })
    }
}

/// For a command that revokes tickets and got this refusal: a name with no program may still have some.
pub async fn revoke_unused(client: &Client, name: &str, refusal: Refusal) -> anyhow::Result<()> {
    if refusal.kind != RefusalKind::NotFound || !name.contains('/') {
        return Err(refusal.into());
    }
    client.revoke_tickets(name).await?;
    eprintln!("revoked the tickets of `{name}`, which had no program");
    Ok(())
}
