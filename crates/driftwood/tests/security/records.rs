//! Who may write the controllers' records, which say what tokens are good and who is sent the secrets.

mod replicated {
    use anyhow::{Context, Result};
    use driftwood::cluster_file::Role;
    use driftwood::commands::block_on;
    use driftwood_metadata::{Expect, Metadata, Op, ZooKeeper};
    use driftwood_tls::Credentials;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use crate::{cluster, file_of};

    fn put(key: &str, expect: Expect) -> Op {
        Op::Put { key: key.into(), value: "forged".into(), expect }
    }

    async fn greet(key: &Credentials, address: &str, bytes: usize) -> Result<u8> {
        let socket = TcpStream::connect(address).await?;
        let mut stream = key.connector().secure(address, socket).await?;
        stream.write_all(&vec![0; bytes]).await?;
        stream.flush().await?;
        Ok(stream.read_u8().await?)
    }

    #[test]
    fn only_a_controllers_key_writes_records() -> Result<()> {
        let cluster = cluster().replicated(true).tls(true).up()?;
        cluster.cli(&["token", "create", "--role", "join"])?;
        let file = file_of(&cluster)?;
        let key_of = |node: &str| Credentials::load(&cluster.dir().join("certs").join(node));
        let store_as = |node: &str| {
            let servers = file.with_role(Role::Metadata).map(|it| it.address(0));
            anyhow::Ok(ZooKeeper::new(servers)?.with_tls(Some(&key_of(node)?)))
        };
        block_on(async {
            for node in ["executor-0", "journal-0", "store-0"] {
                let store = store_as(node)?;
                let mut forgeries = vec![
                    vec![put("apps/new", Expect::Absent)],
                    vec![put("logs/nested/key", Expect::Absent)],
                    vec![put("cluster/failover-7", Expect::Absent)],
                ];
                for key in ["cluster/tokens", "cluster/id"] {
                    let expect = Expect::Version(store.get(key).await?.context(key)?.version);
                    forgeries.push(vec![put(key, expect)]);
                    forgeries.push(vec![Op::Delete { key: key.into(), expect }]);
                    forgeries.push(vec![put("logs/cover", Expect::Absent), put(key, expect)]);
                }
                for ops in forgeries {
                    let outcome = format!("{:?}", store.commit(ops.clone()).await);
                    assert!(outcome.contains("not authorized"), "{node}, {ops:?}: {outcome}");
                }
            }
            store_as("controller-0")?.commit(vec![put("trials/key", Expect::Absent)]).await?;

            // The leader believes its followers about who has sent a write.
            for (port, greeting_bytes) in [(1, 9216), (2, 8 + 9216)] {
                for (node, is_peer) in [("executor-0", false), ("metadata-0", true)] {
                    let mut is_greeted = false;
                    for it in file.with_role(Role::Metadata) {
                        let answer = greet(&key_of(node)?, &it.address(port), greeting_bytes).await;
                        is_greeted |= answer.is_ok();
                    }
                    assert_eq!(is_greeted, is_peer, "{node} at port {port}");
                }
            }
            Ok(())
        })
    }
}
