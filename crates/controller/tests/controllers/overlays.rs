//! Deploys of projects whose own files are kept apart from their interpreter.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use driftwood_controller::api::Upload;
use driftwood_protocol::overlay::{Overlay, project_section};

use crate::api::{Counting, client, serve, upload};
use crate::rig::Rig;

const BASE_KEY: &str = "modules/m/module";

fn project(shared: &str, path: &str, text: &'static str) -> Upload {
    let section = project_section(&[(path.into(), text.into())].into());
    Upload { wasm: [shared.as_bytes(), &section].concat().into(), ..upload("") }
}

#[tokio::test]
async fn an_edit_stores_only_the_projects_files_and_has_the_name_that_a_whole_upload_would() {
    let (rig, compiler) = (Rig::new(), Arc::new(Counting::default()));
    let (_running, url) = serve(&rig, "c0", compiler.clone()).await;
    let client = client(&[&url]);
    let first = client.deploy(&project("m", "app/a", "old")).await.unwrap().module;

    rig.store.put(BASE_KEY, "untouched".into()).await.unwrap();
    let second = client.deploy(&project("m", "app/a", "new")).await.unwrap().module;
    let stored = Overlay::decode(&rig.store.get(&second.key()).await.unwrap()).unwrap();
    assert_eq!((&*stored.base.0, &stored.files["app/a"][..]), ("m", &b"new"[..]));
    assert_eq!(client.object(&second.key()).await.unwrap(), stored.encode());
    assert_eq!(client.deploy(&project("m", "app/a", "old")).await.unwrap().module, first);
    assert_eq!(rig.store.get(BASE_KEY).await.unwrap(), "untouched");
    assert_eq!(compiler.0.load(Relaxed), 1);
}

#[tokio::test]
async fn all_is_sent_to_repair_the_store_to_check_a_path_among_the_bases_or_for_another_base() {
    let rig = Rig::new();
    let (_running, url) = serve(&rig, "c0", Arc::default()).await;
    let client = client(&[&url]);
    client.deploy(&project("m", "app/a", "old")).await.unwrap();
    for path in ["app/a", "lib/a"] {
        rig.store.put(BASE_KEY, "corrupt".into()).await.unwrap();
        client.deploy(&project("m", path, "old")).await.unwrap();
        assert_eq!(rig.store.get(BASE_KEY).await.unwrap(), "m");
    }
    let other = client.deploy(&project("n", "app/a", "old")).await.unwrap().module;
    assert_eq!(other.base().unwrap().0, "n");
    assert_eq!(rig.store.get("modules/n/compiled-test").await.unwrap(), "mn");
}
