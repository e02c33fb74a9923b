//! `driftwood token`, `audit` and `quota`.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use driftwood_controller::api::Client;
use driftwood_controller::view::{self, AuditEntry, QuotaChange, TokenRequest, TokenRole};
use driftwood_protocol::control::millis;

use crate::commands::print::{self, Format, or_dash};

#[derive(Debug, clap::Subcommand)]
pub enum Token {
    /// Make a token, and print it. It cannot be shown again
    Create {
        /// What it may do. Each role up to `admin` includes those before it. `join` only enrols executors
        #[arg(long, value_parser = PossibleValuesParser::new(["read", "start", "deploy", "admin", "join"]).try_map(parse_role))]
        role: TokenRole,
        /// Limit it to this app. May be repeated
        #[arg(long)]
        app: Vec<String>,
        /// How long it lasts, such as 30d [default: until it is revoked]
        #[arg(long, value_parser = driftwood_protocol::duration::parse)]
        ttl: Option<Duration>,
        /// Who or what it is for
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// List the tokens, without their secrets
    List(Format),
    /// End a token at once
    Revoke {
        /// As `token list` shows it
        id: String,
    },
}

fn parse_role(text: String) -> serde_json::Result<TokenRole> {
    serde_json::from_value(text.into())
}

impl Token {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Create { role, app, ttl, name, format } => {
                let asked = TokenRequest {
                    role,
                    apps: app.into_iter().collect(),
                    name,
                    ttl_ms: ttl.map(millis),
                };
                format.print(&client.create_token(&asked).await?, |it| format!("{}\n", it.token))
            }
            Self::List(format) => format.print(&client.tokens().await?, |tokens| {
                print::table(["ID", "NAME", "ROLE", "APPS", "EXPIRES"], tokens.iter().map(row))
            }),
            Self::Revoke { id } => Ok(client.revoke_token(&id).await?),
        }
    }
}

fn row(token: &view::Token) -> [String; 5] {
    let view::Token { id, name, role, apps, expires_at_ms, .. } = token.clone();
    let apps = if apps.is_empty() { "all".into() } else { Vec::from_iter(apps).join(",") };
    [id, or_dash(name), role.to_string(), apps, or_dash(expires_at_ms.map(time))]
}

/// No time after the year 9999 can be printed.
fn time(at_ms: u64) -> String {
    let since_1970 = Duration::from_millis(at_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_1970).to_string()
}

/// Show who has changed what, read a conversation, or been refused
#[derive(Debug, clap::Args)]
pub struct Audit {
    /// Only the entries after this one
    #[arg(long, value_name = "SERIAL", default_value_t = 0)]
    after: u64,
    #[command(flatten)]
    format: Format,
}

impl Audit {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let mut entries: Vec<AuditEntry> = Vec::new();
        loop {
            let page = client.audit(entries.last().map_or(self.after, |it| it.serial)).await?;
            let is_last = page.len() < view::PAGE_MAX;
            entries.extend(page);
            if is_last {
                break;
            }
        }
        let row = |entry: &AuditEntry| {
            let AuditEntry { serial, at_ms, token, token_name, call, subject, refusal } =
                entry.clone();
            let with = |text: String, more: Option<String>| {
                more.map_or(text.clone(), |it| format!("{text} ({it})"))
            };
            [
                serial.to_string(),
                time(at_ms),
                with(token, token_name),
                with(call, subject),
                or_dash(refusal),
            ]
            .map(|cell| cell.replace('\n', " "))
        };
        let header = ["SERIAL", "TIME", "TOKEN", "CALL", "REFUSED"];
        self.format.print(&entries, |entries| print::table(header, entries.iter().map(row)))
    }
}

#[derive(Debug, clap::Subcommand)]
pub enum Quota {
    /// Limit an app. No running program or turn is stopped
    ///
    /// With --turns, the other limits stay unless they are given. Without it, --programs and --memory are
    /// replaced together, and the one that is left out is lifted. With no option, all three are lifted.
    Set {
        /// The app, which need not be deployed yet
        app: String,
        /// How many programs it may have, without those that have ended
        #[arg(long, value_name = "COUNT")]
        programs: Option<u64>,
        /// What their manifests' `memory` may add up to, such as 500GiB
        #[arg(long, value_name = "SIZE")]
        memory: Option<ByteSize>,
        /// How many of them may have a turn under way, or `unlimited`. With 0, no turn begins
        #[arg(long, value_name = "COUNT", value_parser = turn_limit)]
        turns: Option<TurnLimit>,
    },
    /// List the quotas
    List(Format),
}

#[derive(Clone, Copy, Debug)]
pub struct TurnLimit(Option<u32>);

fn turn_limit(text: &str) -> Result<TurnLimit, String> {
    match text {
        "unlimited" => Ok(TurnLimit(None)),
        _ => text
            .parse()
            .map(|it| TurnLimit(Some(it)))
            .map_err(|_| format!("write a whole number from 0 to {}, or `unlimited`", u32::MAX)),
    }
}

impl Quota {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Set { app, programs: None, memory: None, turns: None } => {
                Ok(client.set_quota(&app, view::Quota::default()).await?)
            }
            Self::Set { app, programs, memory, turns } => {
                let part = |it: Option<u64>| (it.is_some() || turns.is_none()).then_some(it);
                let change = QuotaChange {
                    programs: part(programs),
                    memory_bytes: part(memory.map(|it| it.0)),
                    turns: turns.map(|it| it.0),
                };
                Ok(client.change_quota(&app, change).await?)
            }
            Self::List(format) => format.print(&client.quotas().await?, |quotas| {
                let rows = quotas.iter().map(|(app, it)| {
                    let memory = it.memory_bytes.map(ByteSize);
                    [app.clone(), or_dash(it.programs), or_dash(memory), or_dash(it.turns)]
                });
                print::table(["APP", "PROGRAMS", "MEMORY", "TURNS"], rows)
            }),
        }
    }
}
