//! How a command finds its cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::ArgMatches;
use clap::parser::ValueSource;
use driftwood_controller::api::Client;
use driftwood_net::SharedKey;
use driftwood_tls::{Connector, Role};

use crate::cluster_file::ClusterFile;
use crate::local;
use crate::report::failure;

/// Flags that name a cluster. They may come before or after the command.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Discovery {
    /// The directory of a local cluster [default: .driftwood]
    #[arg(long, global = true, env = "DRIFTWOOD_DIR", value_name = "DIR")]
    dir: Option<PathBuf>,
    /// A controller's API; give several, with commas between, to outlive one of them
    #[arg(long, global = true, env = "DRIFTWOOD_API", value_name = "URL", value_delimiter = ',')]
    api: Vec<String>,
    /// The token for --api. One from `token create` is used for a local cluster too
    #[arg(long, global = true, env = "DRIFTWOOD_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A folder from `driftwood certs`: a node's own, or for --api any that holds ca.pem
    #[arg(long, global = true, env = "DRIFTWOOD_CERTS", value_name = "DIR")]
    certs: Option<PathBuf>,
    #[arg(skip)]
    dir_overrides_api: bool,
}

/// Where to send API requests.
#[derive(Clone, Debug)]
pub struct Endpoints {
    /// The controllers' base URLs, with no trailing slash. There is at least one.
    pub apis: Vec<String>,
    /// The bearer token.
    pub token: Option<String>,
    /// Verifies the certificates of those that begin with `https://`.
    pub tls: Connector,
    /// What the others must prove that they have, in a local cluster.
    pub node_key: Option<SharedKey>,
}

impl Endpoints {
    /// A client that calls them.
    pub fn client(self) -> Client {
        Client::new(self.apis, self.token).with_tls(&self.tls).with_node_key(self.node_key)
    }
}

impl Discovery {
    /// The absolute directory of the local cluster, which may not exist yet.
    pub fn dir(&self) -> anyhow::Result<PathBuf> {
        let dir = self.dir.clone().unwrap_or_else(|| ".driftwood".into());
        std::path::absolute(&dir).with_context(|| format!("cannot resolve {}", dir.display()))
    }

    /// The token that was given, which is also the one that a controller asks for.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// The folder of certificates that was given.
    pub fn certs(&self) -> Option<&Path> {
        self.certs.as_deref()
    }

    /// The local cluster, which must have been started at some time.
    pub fn local(&self) -> anyhow::Result<ClusterFile> {
        let dir = self.dir()?;
        let cluster = local::read(&dir)?;
        // Only now, or another user could plant one in between.
        local::check_owner(&dir)?;
        cluster.ok_or_else(|| {
            failure(
                format!("no cluster has been started in {}", dir.display()),
                "start one with `driftwood up`, or name another with --dir or --api",
            )
        })
    }

    /// Whether commands go to the local cluster.
    pub fn is_local(&self) -> bool {
        self.api.is_empty() || self.dir_overrides_api
    }

    /// The API of the local cluster.
    pub fn local_endpoints(&self) -> anyhow::Result<Endpoints> {
        let cluster = self.local()?;
        if cluster.nodes.iter().all(|node| node.pid == 0) {
            return Err(failure(
                format!(
                    "the cluster in {} has not been started since it was copied or moved there",
                    self.dir()?.display()
                ),
                "start it with `driftwood up`",
            ));
        }
        let tls = trust(cluster.certs(&self.dir()?).as_deref())?;
        let node_key = Some(cluster.shared_key());
        let issued = self
            .token
            .clone()
            .filter(|it| it.starts_with(driftwood_controller::api::ISSUED_PREFIX));
        Ok(Endpoints { apis: cluster.apis, token: issued.or(Some(cluster.token)), tls, node_key })
    }

    /// The API named by `--api`, or else that of the local cluster.
    pub fn endpoints(&self) -> anyhow::Result<Endpoints> {
        if self.is_local() { self.local_endpoints() } else { self.named_endpoints() }
    }

    /// The API named by `--api`, whatever `--dir` is.
    pub fn named_endpoints(&self) -> anyhow::Result<Endpoints> {
        anyhow::ensure!(!self.api.is_empty(), "name a controller with --api or DRIFTWOOD_API");
        if let Some(api) = self.api.iter().find(|api| api.starts_with("https:"))
            && self.certs.is_none()
        {
            return Err(failure(
                format!("there is no authority to verify {api} against"),
                "set --certs or DRIFTWOOD_CERTS to a folder that holds the cluster's ca.pem",
            ));
        }
        let apis = self.api.iter().map(|api| api.trim_end_matches('/').to_owned()).collect();
        Ok(Endpoints { apis, token: self.token.clone(), tls: trust(self.certs())?, node_key: None })
    }

    /// `--dir DIR` must not reach a production cluster just because the shell knows of one.
    pub fn rank_flags_above_variables(&mut self, matches: &ArgMatches) {
        let is_flag = |name| matches.value_source(name) == Some(ValueSource::CommandLine);
        self.dir_overrides_api = is_flag("dir") && !is_flag("api");
    }
}

fn trust(certs: Option<&Path>) -> anyhow::Result<Connector> {
    Ok(certs
        .map(|dir| Connector::trusting(dir, Role::Controller.into()))
        .transpose()?
        .unwrap_or_default())
}
