//! The client of a provider's S3, against a real S3 server.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::Result;
use driftwood::probe;
use driftwood_checkpoint::{Error, Store, contract};
use driftwood_encryption::Keys;
use driftwood_lab::{Client, Load, Range, Workload, wait};
use tokio::runtime::Runtime;

/// `make s3` builds it.
const SERVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.deps/driftwood-s3");
const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");
const SECRET: &str = "a-secret-that-is-long-enough-for-a-token";

struct Server(Child);

impl Server {
    async fn start(dir: &Path, address: &str, secret: &str) -> Self {
        fs::create_dir_all(dir.join("driftwood")).unwrap();
        let mut command = Command::new(SERVER);
        command.arg(address).arg(dir);
        command.env("AWS_SECRET_ACCESS_KEY", secret).stdout(Stdio::null());
        let mut server = Self(command.spawn().unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        while !probe::is_open(address).await {
            assert!(server.0.try_wait().unwrap().is_none() && Instant::now() < deadline);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_under(&entry.unwrap().path())).sum(),
        Err(_) => fs::metadata(path).unwrap().len(),
    }
}

/// One test, because the clients take their keys from the process's environment.
#[test]
fn a_providers_s3_keeps_the_contract_and_a_whole_cluster_runs_on_it() -> Result<()> {
    for (name, value) in [
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", SECRET),
        ("DRIFTWOOD_TOKEN", SECRET),
    ] {
        // SAFETY: this is the only test in its process, and it has started no thread yet.
        unsafe { env::set_var(name, value) };
    }
    let network = driftwood_lab::Loopback::claim()?;
    let host = format!("{network}.1");
    let (address, runtime) = (format!("{host}:9100"), Runtime::new()?);
    let url = format!("s3://driftwood?endpoint=http://{address}");
    runtime.block_on(check_contract(&address, &Store::open(&url, None, Keys::for_tests())?));

    let bucket = tempfile::tempdir()?;
    let _server = runtime.block_on(Server::start(bucket.path(), &address, SECRET));
    replace_the_only_executor_under_sleepers(&host, &url)
}

async fn check_contract(address: &str, store: &Store) {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), address, SECRET).await;
    contract::check(store).await;
    assert_eq!(bytes_under(dir.path()), 0, "deleted objects still take up space");

    let keys: Vec<_> = (0..20).map(|i| format!("programs/{i:02}/layer")).collect();
    for key in &keys {
        store.put(key, key.repeat(1000).into()).await.unwrap();
    }
    drop(server);
    let server = Server::start(dir.path(), address, SECRET).await;
    assert_eq!(store.list("programs/").await.unwrap(), keys);
    for key in &keys {
        assert!(store.get(key).await.unwrap() == key.repeat(1000));
    }

    drop(server);
    let _server = Server::start(dir.path(), address, "another secret").await;
    assert!(matches!(store.get(&keys[0]).await, Err(Error::Unavailable(_))));
}

/// The nodes are started as the deployment guide says, with nothing but `DRIFTWOOD_STORE` changed.
fn replace_the_only_executor_under_sleepers(host: &str, store: &str) -> Result<()> {
    let dir = tempfile::tempdir()?;
    fs::write(dir.path().join("secrets.key"), rand::random::<[u8; 32]>())?;
    let start = |role: &str, name: &str, flags: String| -> Result<Server> {
        let mut node = Command::new(DRIFTWOOD);
        node.current_dir(dir.path()).args(["node", role, "--name", name, "--dir", name]);
        node.args(flags.split(' ')).env("DRIFTWOOD_STORE", store);
        node.env("DRIFTWOOD_METADATA", format!("file://{}/metadata", dir.path().display()));
        node.env("DRIFTWOOD_JOURNAL", format!("file://{}/journal", dir.path().display()));
        node.env("DRIFTWOOD_CONTROLLERS", format!("{host}:7001"));
        Ok(Server(
            node.env("DRIFTWOOD_SLEEP_AFTER_MS", "2000").env("DRIFTWOOD_LOG", "warn").spawn()?,
        ))
    };
    let flags =
        format!("--listen {host}:7000 --control-listen {host}:7001 --secrets-key-file secrets.key");
    let _controller = start("controller", "c", flags)?;
    let _anchor = start("anchor", "a", format!("--listen {host}:8000 --link-listen {host}:8001"))?;
    let first = start("executor", "e1", format!("--listen {host}:7400"))?;
    let client = Client::remote(DRIFTWOOD, &format!("http://{host}:7000"));
    wait::until("both nodes to join", || {
        Ok(client.cli(&["nodes", "--json"]).is_ok_and(|it| it.matches("\"up\"").count() >= 2))
    })?;

    let silent = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(2) };
    let load = Load::start(&client, silent)?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(client.program(&name)?.state == "sleeping"))?;
    }
    drop(first);
    let _second = start("executor", "e2", format!("--listen {host}:7401"))?;
    load.finish().map(drop)
}
