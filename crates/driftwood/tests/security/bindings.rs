//! Apps try to use a secret that is not theirs, or to send their own somewhere new.

use std::sync::mpsc::Receiver;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::cluster;
use crate::forwarder::{Forwarder, PLAIN_REQUEST, server};

struct Server {
    address: String,
    heads: Receiver<String>,
}

impl Server {
    fn start() -> Result<Self> {
        let (address, heads) =
            server("HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n".into())?;
        Ok(Self { address, heads })
    }

    /// Deploys and starts an app that would send the secret here.
    fn app(&self, cluster: &Cluster, name: &str) -> Result<Forwarder> {
        let to = &self.address;
        let rule =
            format!("[[egress]]\nto = 'http://{to}'\nheaders = {{ Key = '${{secret.KEY}}' }}");
        Forwarder::start_as(name, cluster, PLAIN_REQUEST, &rule)
    }

    /// The secret that it is sent, or nothing if the anchor refuses the request.
    fn key_from(&self, forwarder: &Forwarder) -> Result<Option<String>> {
        let answer = forwarder.send_to(&self.address)?;
        let Ok(head) = self.heads.try_recv() else {
            assert!(answer.contains("needs the secret KEY"), "{answer}");
            return Ok(None);
        };
        Ok(head.lines().find_map(|line| line.strip_prefix("Key: ")).map(String::from))
    }

    /// Anchors learn of a change a moment after the command returns.
    fn await_key(&self, forwarder: &Forwarder, key: Option<&str>) -> Result<()> {
        wait::until("the anchor to have the change", || {
            Ok(self.key_from(forwarder)?.as_deref() == key)
        })
    }
}

#[test]
fn a_deploy_that_names_a_secret_for_another_app_or_host_is_refused() -> Result<()> {
    let (cluster, model, thief) = (cluster().up()?, Server::start()?, Server::start()?);
    cluster.cli(&["secret", "set", "KEY", "old"])?;
    let owner = model.app(&cluster, "owner")?;
    model.await_key(&owner, Some("old"))?;
    cluster.cli(&["secret", "set", "KEY", "new"])?;
    model.await_key(&owner, Some("new"))?;

    for (server, app) in [(&model, "other"), (&thief, "other"), (&thief, "owner")] {
        let refusal = server.app(&cluster, app).err().map(|it| it.to_string()).unwrap_or_default();
        assert!(refusal.contains("may not send the secret KEY"), "{app}: {refusal}");
    }
    let listed = cluster.cli(&["secret", "list"])?;
    assert!(listed.contains(&format!("owner  http://{}", model.address)), "{listed}");

    let flags = ["--app", "owner", "--app", "other", "--host", "127.0.0.1"];
    cluster.cli(&[&["secret", "set", "KEY", "shared"], &flags[..]].concat())?;
    thief.await_key(&thief.app(&cluster, "other")?, Some("shared"))
}

#[test]
fn the_anchor_holds_programs_that_are_already_running_to_the_binding() -> Result<()> {
    let (cluster, model, elsewhere) = (cluster().up()?, Server::start()?, Server::start()?);
    let (first, second) = (model.app(&cluster, "first")?, model.app(&cluster, "second")?);
    cluster.cli(&["secret", "set", "KEY", "one"])?;
    model.await_key(&first, Some("one"))?;
    assert_eq!(model.key_from(&second)?, None);

    cluster.cli(&["secret", "set", "KEY", "two", "--app", "second"])?;
    cluster.migrate("second", None)?;
    model.await_key(&second, Some("two"))?;
    assert_eq!(model.key_from(&first)?, None);

    cluster.cli(&["secret", "set", "KEY", "three", "--host", &elsewhere.address])?;
    model.await_key(&second, None)
}
