//! The client of a provider's S3, against a real S3 server.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use driftwood::probe;
use driftwood_checkpoint::{Error, Store, contract};
use driftwood_encryption::Keys;

/// `make s3` builds it.
const SERVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.deps/driftwood-s3");
const SECRET: &str = "the secret";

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

/// One test, because the client takes its keys from the process's environment.
#[test]
fn the_s3_server_keeps_the_contract_and_what_it_acknowledged() {
    for (name, value) in [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", SECRET)] {
        // SAFETY: this is the only test in its process, and it has started no thread yet.
        unsafe { env::set_var(name, value) };
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let dir = tempfile::tempdir().unwrap();
        let [b, c] = [(); 2].map(|()| rand::random_range(1..=254));
        let address = format!("127.{b}.{c}.1:9100");
        let store = Store::open(
            &format!("s3://driftwood?endpoint=http://{address}"),
            None,
            Keys::for_tests(),
        )
        .unwrap();

        let server = Server::start(dir.path(), &address, SECRET).await;
        contract::check(&store).await;
        assert_eq!(bytes_under(dir.path()), 0, "deleted objects still take up space");

        let keys: Vec<_> = (0..20).map(|i| format!("programs/{i:02}/layer")).collect();
        for key in &keys {
            store.put(key, key.repeat(1000).into()).await.unwrap();
        }
        drop(server);
        let server = Server::start(dir.path(), &address, SECRET).await;
        assert_eq!(store.list("programs/").await.unwrap(), keys);
        for key in &keys {
            assert!(store.get(key).await.unwrap() == key.repeat(1000));
        }

        drop(server);
        let _server = Server::start(dir.path(), &address, "another secret").await;
        assert!(matches!(store.get(&keys[0]).await, Err(Error::Unavailable(_))));
    });
}
