//! `driftwood certs`

use std::path::PathBuf;

use anstream::{eprintln, println};
use driftwood_tls::{Authority, Role, Roles};

use crate::report::failure;

/// Make the certificates for mutual TLS. Run it again to add machines or renew theirs
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where the cluster's authority is kept. It is made if it is not there
    #[arg(value_name = "DIR")]
    out: PathBuf,
    /// Each machine, by the names or addresses that others dial: c1 c2,10.0.0.2
    #[arg(value_name = "HOST[,ALIAS...]", value_parser = parse_machine)]
    #[arg(required_unless_present = "rotation", conflicts_with = "rotation")]
    machines: Vec<String>,
    /// The roles that these machines may play, with commas between [default: all]
    #[arg(long = "role", value_name = "ROLE", value_delimiter = ',', conflicts_with = "rotation")]
    roles: Vec<Role>,
    /// Begin to replace the authority: make a new one, and trust it beside the old
    #[arg(long, group = "rotation")]
    new_authority: bool,
    /// Finish that: trust only the new one, which revokes every certificate that it did not sign
    #[arg(long, group = "rotation")]
    revoke_old: bool,
}

impl Args {
    pub(super) fn run(self) -> anyhow::Result<()> {
        if self.machines.is_empty() && !self.out.join("ca.pem").exists() {
            let problem = format!("{} holds no authority to replace", self.out.display());
            return Err(failure(problem, "name the folder that has ca.pem and ca.key"));
        }
        let authority = Authority::open(&self.out)?;
        if self.new_authority {
            authority.rotate()?;
            eprintln!(
                "Every folder now trusts both authorities. Copy them out, and restart each node.\n\
                 Only then issue new certificates, and once those are in use, run --revoke-old."
            );
        } else if self.revoke_old {
            for machine in authority.revoke_predecessors()? {
                println!("{} is revoked", machine.display());
            }
            eprintln!(
                "Copy the other folders out, and restart each node, for that to take effect."
            );
        } else {
            self.issue(&authority)?;
        }
        Ok(())
    }

    fn issue(&self, authority: &Authority) -> anyhow::Result<()> {
        let roles = match &self.roles[..] {
            [] => Roles::ALL,
            roles => roles.iter().copied().collect(),
        };
        for machine in &self.machines {
            let names: Vec<_> = machine.split(',').collect();
            let dir = self.out.join(names[0]);
            authority.issue(&names, roles, &dir)?;
            println!("{}", dir.display());
        }
        eprintln!(
            "Copy each folder to its machine, and name it there with --certs or DRIFTWOOD_CERTS.\n\
             Operators need only ca.pem. ca.key can admit anybody: give it to no machine, except to \
             controllers that enrol executors with --authority."
        );
        Ok(())
    }
}

fn parse_machine(names: &str) -> Result<String, String> {
    names.split(',').try_for_each(driftwood_tls::check_host).map(|()| names.to_owned())
}
