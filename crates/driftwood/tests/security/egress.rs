//! Programs that try to get further than their rules.

use std::fs;

use anyhow::Result;
use driftwood::cluster_file::Role;
use driftwood_lab::wait;

use crate::forwarder::{Forwarder, PLAIN_REQUEST, server};
use crate::{cluster, file_of};

const OK: &str = "HTTP/1.1 204 No Content\r\n\r\n";

#[test]
fn neither_a_host_header_nor_an_absolute_target_nor_a_redirect_leads_past_a_rule() -> Result<()> {
    let cluster = cluster().up()?;
    let (forbidden, forbidden_heads) = server(OK.into())?;
    let (allowed, heads) = server(format!(
        "HTTP/1.1 307 Moved\r\nLocation: http://{forbidden}/\r\nContent-Length: 0\r\n\r\n"
    ))?;
    let request = format!("GET http://{forbidden}/path HTTP/1.1\r\nHost: {forbidden}\r\n\r\n");
    let forwarder =
        Forwarder::start(&cluster, &request, &format!("[[egress]]\nto = 'http://{allowed}'"))?;

    assert!(forwarder.send_to(&allowed)?.starts_with("HTTP/1.1 307"));
    let head = heads.try_recv()?;
    assert!(head.starts_with("GET /path ") && head.contains(&format!("Host: {allowed}")), "{head}");
    assert!(!head.contains(&forbidden), "{head}");
    // Now it follows the redirect itself.
    assert!(!forwarder.send_to(&forbidden)?.contains("204"));
    assert!(forbidden_heads.try_recv().is_err());
    Ok(())
}

mod replicated {
    use super::*;

    #[test]
    fn a_rule_whose_name_resolves_to_one_of_the_clusters_own_ports_leads_nowhere() -> Result<()> {
        let cluster = cluster().replicated(true).up()?;
        let file = file_of(&cluster)?;
        let private =
            file.nodes.iter().flat_map(|it| &it.ports[usize::from(it.role == Role::Anchor)..]);
        let mut private: Vec<_> = private.map(|port| format!("localhost:{port}")).collect();
        private.extend(file.shared_api().map(|api| format!("localhost:{}", api.port())));
        assert!(private.len() > file.nodes.len());
        let (ordinary, _heads) = server(OK.into())?;
        let rules =
            private.iter().chain([&ordinary]).map(|to| format!("[[egress]]\nto = 'tcp://{to}'\n"));
        let forwarder = Forwarder::start(&cluster, PLAIN_REQUEST, &rules.collect::<String>())?;

        assert!(forwarder.send_to(&ordinary)?.starts_with("HTTP/1.1 204"));
        for address in private {
            // No flag names them: the anchor has to learn each. Most would not answer HTTP anyway.
            wait::until(&format!("{address} to be refused"), || {
                forwarder.send_to(&address)?;
                let log = fs::read_to_string(cluster.dir().join("logs/anchor-0.log"))?;
                Ok(log.contains(&format!("refusing to dial {address}:")))
            })?;
        }

        // A new anchor knows them from its first moment.
        cluster.kill_all(&["anchor-0", "controller-1"])?;
        cluster.restart("anchor-0")?;
        let executor = file.with_role(Role::Executor).next().expect("there is an executor");
        assert!(!forwarder.send_to(&format!("localhost:{}", executor.ports[1]))?.contains("HTTP"));
        assert!(forwarder.send_to(&ordinary)?.starts_with("HTTP/1.1 204"));
        Ok(())
    }
}
