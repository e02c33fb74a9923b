//! Backups as files: what they give away, and what becomes of damaged ones.

use std::fs;
use std::future::{pending, ready};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use driftwood_controller::backup::{self, Progress, Repository};
use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::Binding;

use crate::api::{TOKEN, client, serve, upload};
use crate::rig::Rig;
use crate::teams::call;

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut all =
        Vec::from_iter(paths.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    all.sort();
    all
}

#[tokio::test]
async fn a_backup_is_secret_and_is_restored_only_if_it_is_whole() {
    let (rig, new_rig, dir) = (Rig::new(), Rig::new(), tempfile::tempdir().unwrap());
    let (_original, url) = serve(&rig, "c0", Arc::default()).await;
    let (_new, new_url) = serve(&new_rig, "c1", Arc::default()).await;
    let (original, new, progress) = (client(&[&url]), client(&[&new_url]), &Progress::default());
    original.deploy(&upload("m")).await.unwrap();
    original.set_secret("K", "canary".into(), &Binding::default()).await.unwrap();
    let (key, module) = (ModuleHash("m".into()).key(), "canary".repeat(1_500_000));
    rig.store.put(&key, module.clone().into()).await.unwrap();
    let open = |key| Repository::open(&format!("file://{}", dir.path().display()), key).unwrap();
    let repository = open(b"right");

    let first = backup::create(&original, &repository, progress, pending::<()>()).await.unwrap();
    original.deploy(&upload("later")).await.unwrap();
    let second = backup::create(&original, &repository, progress, pending::<()>()).await.unwrap();
    let nested = format!("file://{}/index", dir.path().display());
    let nested = Repository::open(&nested, b"another").unwrap();
    backup::create(&original, &nested, progress, pending::<()>()).await.unwrap();
    let listed = repository.list().await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id())), [&second.id, &first.id]);
    let before = files(dir.path());
    backup::create(&original, &repository, progress, ready(())).await.unwrap_err();
    assert_eq!(files(dir.path()), before);

    let restore = async |repository: &Repository| {
        backup::restore(&new, &repository.archive(&first.id), progress).await.map_err(|it| it.error)
    };
    assert!(restore(&open(b"wrong")).await.unwrap_err().contains("another key"));
    for path in files(&dir.path().join(&first.id)) {
        let whole = fs::read(&path).unwrap();
        assert!(!whole.windows(6).any(|it| it == b"canary"), "{path:?}");
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        let of_second = fs::read(path.to_str().unwrap().replace(&first.id, &second.id));
        for damaged in [flipped, whole[..whole.len() / 2].into(), of_second.unwrap_or_default()] {
            fs::write(&path, damaged).unwrap();
            assert!(restore(&repository).await.unwrap_err().contains("damaged"), "{path:?}");
        }
        fs::remove_file(&path).unwrap();
        let word = if path.ends_with("manifest") { "unfinished" } else { "missing" };
        assert!(restore(&repository).await.unwrap_err().contains(word), "{path:?}");
        fs::write(&path, whole).unwrap();
    }
    assert!(new.audit(0).await.unwrap().is_empty(), "a damaged backup has touched the cluster");

    assert_eq!(restore(&repository).await.as_ref(), Ok(&first));
    assert!(new_rig.store.get(&key).await.unwrap() == module);
    assert_eq!(new.apps().await.unwrap()[0].module.0, "m");
    assert_eq!(new.secrets().await, original.secrets().await);
    assert_eq!(restore(&repository).await.as_ref(), Ok(&first));
    new.set_secret_of(None, "LATER", "value".into(), &Default::default()).await.unwrap();
    assert!(restore(&repository).await.unwrap_err().contains("not empty"));
    for (client, call) in [(original, "PUT /v1/backups"), (new, "PUT /v1/restores")] {
        let call = format!("{call}/{}", first.id);
        assert!(client.audit(0).await.unwrap().iter().any(|it| it.call == call), "{call}");
    }
}

#[tokio::test]
async fn a_command_that_may_not_read_the_clusters_level_is_given_no_records() {
    let rig = Rig::new();
    let (_leader, url) = serve(&rig, "c0", Arc::default()).await;
    client(&[&url]).nodes().await.unwrap();
    assert!(call(&url, TOKEN, "PUT /v1/backups/x").await.0 < 300);
    let (status, answer) = call(&url, TOKEN, "GET /v1/backups/x/programs/0").await;
    assert!(status == 409 && answer.contains("too old"), "{answer}");
}
