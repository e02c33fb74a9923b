//! `driftwood node store`: an S3 server with one copy of each object, on one disk.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::{env, io};

use anyhow::Context;

use super::flags::{Identity, join_address};
use crate::metrics::{Exporter, Server};
use crate::report::failure;
use crate::security::Security;
use crate::servers;

/// The bucket that the server starts with.
pub const BUCKET: &str = "driftwood";

/// Keep checkpoints and modules, as an S3 server whose keys are AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY and whose bucket is `driftwood`
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    exporter: Exporter,
    /// Where to serve S3
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The name by which others reach this machine [default: the address in --listen]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
}

impl Args {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        security.check_listener(&self.listen.to_string())?;
        for key in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            if env::var_os(key).is_none_or(|value| value.is_empty()) {
                return Err(failure(
                    format!("{key} is not set"),
                    "choose a key id and a secret, and give the same to executors and controllers",
                ));
            }
        }
        let mut server = servers::s3()?;
        let dir = self.identity.create_dir()?;
        let host = self.advertise.unwrap_or_else(|| self.listen.ip().to_string());
        let address = join_address(&host, self.listen.port());
        self.exporter.start(&Server::Store { address }, self.listen, &dir, security)?;
        let buckets = dir.join("buckets");
        let create = || -> io::Result<()> {
            fs::create_dir_all(buckets.join(BUCKET))?;
            let mut dirs = buckets.ancestors().filter_map(|dir| File::open(dir).ok()).take(3);
            dirs.try_for_each(|dir| dir.sync_all())
        };
        create().with_context(|| format!("cannot create a bucket in {}", buckets.display()))?;
        server.arg(self.listen.to_string()).arg(buckets);
        server.args(
            security.tls().iter().flat_map(|tls| [tls.authority_file(), tls.identity_file()]),
        );
        servers::exec(server)
    }
}
