//! What the Go SDK does with requests for a program's state.

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::DRIFTWOOD;
use crate::project::{APP, Project};

const UNAWARE: &str = r#"package main

import ("fmt"; "net"; "net/http")

func main() {
    listener, _ := net.Listen("tcp", ":80")
    fmt.Println("listening")
    http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
        fmt.Println("asked for", r.URL.Path)
    }))
}
"#;

#[test]
fn a_program_with_no_handler_never_sees_the_request_of_an_upgrade() -> Result<()> {
    let project = Project::bare("go", "main.go", UNAWARE)?;
    project.build()?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).up()?;
    let module = project.path(&format!("{APP}.wasm"));
    let deploy =
        |code| cluster.deploy(&format!("name = 'app'\nmodule = {module:?}\nenv.CODE = '{code}'"));
    deploy("old")?;
    cluster.start("app", "a", &[])?;
    wait::until("it to listen", || Ok(cluster.cli(&["logs", "a"])?.contains("listening")))?;
    deploy("new")?;
    let refusal = cluster.cli(&["upgrade", "a"]).expect_err("it has no handler").to_string();
    assert!(refusal.contains("no handler"), "{refusal}");
    assert_eq!(cluster.cli(&["logs", "a"])?, "listening\n");
    Ok(())
}
