//! One node's sessions with the metadata store, for `benchmarks/herd.py`. Each asks once a second,
//! and prints when each question was answered and how long that took.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use driftwood_tls::Credentials;
use driftwood_zookeeper::Session;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, servers, certs, count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: herd HOST:PORT,... CERTS SESSIONS".into());
    };
    let credentials = Credentials::load(Path::new(certs))?;
    let sessions = (0..count.parse::<usize>()?)
        .filter_map(|_| Session::new(servers.split(',').map(String::from).collect()))
        .map(|session| ask(session.with_tls(Some(credentials.to_metadata_nodes()))));
    futures::future::join_all(sessions).await;
    Ok(())
}

async fn ask(session: Session) {
    loop {
        let began = Instant::now();
        loop {
            let client = session.client().await;
            if session.supervise(&client, client.check_stat("/")).await.is_ok() {
                break;
            }
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        println!("{:.3} {:.3}", now.as_secs_f64(), began.elapsed().as_secs_f64());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
