//! What another user of the same machine can get from the ports of a plain `driftwood up`.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::{Context, Result};
use driftwood::cluster_file::Role;
use driftwood::commands::block_on;
use driftwood_lab::{Client, guest, wait};
use driftwood_net::{Encoding, Network, SharedKey, Tcp, handshake};
use driftwood_protocol::control::{
    self, AnchorOrder, AnchorReport, Down, Greeting, Hello, Secret, Up,
};
use driftwood_protocol::{Boot, FormatRange};
use driftwood_tls::Connector;

use crate::tls::{EUA, ignores_plaintext, is_rejected, open_ports, read_from_bookie};
use crate::{DRIFTWOOD, cluster, file_of};

const PATHS: [&str; 17] = [
    "/",
    "/metrics",
    "/healthz",
    "/v1/status",
    "/v1/events",
    "/v1/nodes",
    "/v1/apps",
    "/v1/secrets",
    "/v1/keys",
    "/v1/programs",
    "/v1/programs/telltale",
    "/v1/programs/telltale/logs",
    "/v1/programs/telltale/streams",
    "/v1/programs/telltale/turn",
    "/v1/programs/telltale/past",
    "/v1/objects/programs/1/console",
    "/v1/journal/1?from=0&to=1",
];

fn get(address: &str, path: &str) -> Result<String> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(wait::TIMEOUT))?;
    let mut answer = Vec::new();
    _ = write!(socket, "GET {path} HTTP/1.0\r\nHost: {address}\r\nAccept: */*\r\n\r\n");
    _ = socket.read_to_end(&mut answer);
    Ok(String::from_utf8_lossy(&answer).into_owned())
}

/// The key behind every URL, if the controller gives it to one who says that it is an anchor.
async fn pose_as_anchor(network: &dyn Network, controller: &str) -> Option<Secret> {
    let socket = network.connect(controller).await.ok()?;
    let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await.ok()?;
    let role = control::Role::Anchor { link_address: "127.0.0.1:1".into(), url: "ws://x".into() };
    let hello = Hello {
        cluster: None,
        name: "impostor".into(),
        rack: "r".into(),
        zone: None,
        machine: Default::default(),
        boot: Boot(rand::random()),
        role,
        formats: FormatRange::SUPPORTED,
    };
    outbound.send(&Greeting::Node(hello)).await.ok()?;
    let vitals = AnchorReport::Vitals { connections: 0, draining: false };
    outbound.send(&Up::Message(vitals)).await.ok()?;
    loop {
        if let Down::Message(AnchorOrder::Settings(settings)) = inbound.recv().await.ok()? {
            return Some(settings.url_key.0);
        }
    }
}

#[test]
fn no_port_tells_a_caller_without_credentials_anything_of_a_program() -> Result<()> {
    let cluster = cluster().up()?;
    cluster.deploy(&format!(
        "name = 'probe'\nmodule = {:?}",
        guest::build_wasm("crates/lab/probe")?
    ))?;
    let program = cluster.start("probe", "telltale", &[("MARK", "telltale".into())])?;
    let credential = program.urls["anchor-0"].split('/').nth(3).context("no credential")?;
    let file = file_of(&cluster)?;
    for node in &file.nodes {
        for (port, path) in (0..node.ports.len()).flat_map(|port| PATHS.map(|path| (port, path))) {
            let answer = get(&node.address(port), path)?;
            let is_api = (node.role, port) == (Role::Controller, 0) && path.starts_with("/v1/");
            assert!(!is_api || answer.contains(" 401 "), "{path}: {answer}");
            assert!(!answer.contains("telltale") && !answer.contains(credential), "{answer}");
        }
    }

    let controller = file.with_role(Role::Controller).next().context("no controller")?.address(1);
    tokio::runtime::Runtime::new()?.block_on(async {
        assert_eq!(pose_as_anchor(&Tcp, &controller).await, None);
        assert!(pose_as_anchor(&file.shared_key(), &controller).await.is_some());
        assert_eq!(pose_as_anchor(&SharedKey::new(Secret(file.token)), &controller).await, None);
    });
    Ok(())
}

mod replicated {
    use super::*;

    #[test]
    fn replicated_stores_ask_for_a_certificate_by_default_and_the_api_only_for_the_token()
    -> Result<()> {
        let cluster = cluster().replicated(true).executors(1).up()?;
        let file = file_of(&cluster)?;
        block_on(async {
            let mut tried = 0;
            for (role, port, address) in open_ports(&file).await {
                match (role, port) {
                    (Role::Journal | Role::Store, 0) => {
                        assert_eq!(read_from_bookie(None, &address).await?, EUA);
                    }
                    (Role::Metadata, 0..3) => {
                        assert!(ignores_plaintext(&address).await?, "{role} {port}");
                        let anonymous = Connector::trusting(
                            &cluster.dir().join("certs"),
                            Role::Metadata.into(),
                        )?;
                        assert!(is_rejected(&anonymous, &address).await?, "{role} {port}");
                    }
                    (Role::Controller, 1) => assert_eq!(pose_as_anchor(&Tcp, &address).await, None),
                    _ => continue,
                }
                tried += 1;
            }
            // Only ZooKeeper's leader listens for followers.
            assert_eq!(tried, 6 + 7 + 2);
            Ok(())
        })?;

        let mut api = TcpStream::connect(file.api.strip_prefix("http://").context("not http")?)?;
        write!(api, "GET /v1/programs HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", file.token)?;
        let answer = std::io::read_to_string(api)?;
        assert!(answer.contains(" 200 ") && answer.ends_with("[]"), "{answer}");
        Ok(())
    }
}

#[test]
fn a_command_sends_no_token_to_whoever_has_the_port_of_a_controller_that_is_down() -> Result<()> {
    let cluster = cluster().executors(1).anchors(1).up()?;
    let file = file_of(&cluster)?;
    let api = file.with_role(Role::Controller).next().context("no controller")?.address(0);
    cluster.kill("controller-0")?;
    let (squatter, (heard, requests)) = (TcpListener::bind(api)?, std::sync::mpsc::channel());
    std::thread::spawn(move || {
        for mut caller in squatter.incoming().flatten() {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = caller.read(&mut bytes) {
                _ = heard.send(String::from_utf8_lossy(&bytes[..count]).into_owned());
                _ = caller.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[]");
            }
        }
    });
    let outcome = cluster.cli(&["ps"]);
    let requests: String = requests.try_iter().collect();
    assert!(requests.contains("GET ") && !requests.contains(&file.token), "{requests}");
    assert!(outcome.is_err_and(|it| it.to_string().contains("not a controller of this cluster")));
    Ok(())
}

#[test]
fn the_token_in_the_dashboards_link_is_worth_nothing_once_its_controller_has_ended() -> Result<()> {
    let cluster = cluster().executors(1).anchors(1).up()?;
    let opens = |link: &str| {
        let (api, token) = link.trim_end().split_once("/#token=").context("no token")?;
        let mut command = Client::remote(DRIFTWOOD, api).command();
        anyhow::Ok(command.env("DRIFTWOOD_TOKEN", token).arg("ps").output()?.status.success())
    };
    let link = cluster.cli(&["dashboard"])?;
    assert!(opens(&link)?);
    cluster.kill("controller-0")?;
    cluster.restart("controller-0")?;
    assert!(!opens(&link)? && opens(&cluster.cli(&["dashboard"])?)?);
    Ok(())
}
