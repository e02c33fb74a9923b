//! Each language's ways to die, and what can be done afterwards. Go's are in `interface/endings.rs`.

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::DRIFTWOOD;
use crate::chat::get;
use crate::project::{APP, Project};

const PYTHON: &str = r#"
import socket

count, hoard = 0, []
listener = socket.create_server(("127.0.0.1", 8080))
while True:
    user, _ = listener.accept()
    request = user.recv(4096)
    count += 1
    if b"/hoard" in request:
        hoard.extend(b"x" * (1 << 20) for _ in range(200))
    if b"/crash" in request:
        raise ValueError("nobody caught this")
    try:
        user.sendall(b"HTTP/1.1 200 OK\r\n\r\ncount %d, hoard %d" % (count, len(hoard)))
    except OSError:
        pass
    user.close()
"#;

const TYPESCRIPT: &str = r#"
import { serve } from "driftwood";

let count = 0;
const hoard: Uint8Array[] = [];
await new Promise((_, crash) => {
  serve({
    fetch({ url }) {
      count += 1;
      if (url.endsWith("/hoard")) for (let i = 0; i < 200; i++) hoard.push(new Uint8Array(1 << 20));
      if (url.endsWith("/crash")) return new Promise(() => crash(new Error("nobody caught this")));
      return new Response(`count ${count}, hoard ${hoard.length}`);
    },
  });
});
"#;

fn outgrow_its_memory_and_then_crash(language: &str, main: &str, source: &str) -> Result<()> {
    let project = Project::bare(language, main, source)?;
    project.build()?;
    let cluster = Cluster::builder(DRIFTWOOD).up()?;
    let module = project.path(&format!("{APP}.wasm"));
    let deploy =
        |memory| cluster.deploy(&format!("name = 'app'\nmodule = {module:?}\nmemory = '{memory}'"));
    deploy("128MiB")?;
    let url = cluster.start("app", "a", &[])?.urls["anchor-0"].clone();
    let ask = |path: &str| get(&format!("{url}{path}"));
    let evidence = || {
        wait::until("it to fail", || Ok(cluster.program("a")?.state == "failed"))?;
        cluster.cli(&["inspect", "a"])
    };

    assert!(ask("")?.contains("count 1, hoard 0"));
    assert!(ask("hoard")?.starts_with("HTTP/1.1 502"));
    assert!(evidence()?.contains("raise `memory`"));
    deploy("512MiB")?;
    cluster.cli(&["retry", "a"])?;
    assert!(ask("")?.contains("count 3, hoard 200"));

    assert!(!ask("crash")?.contains(" 200 "));
    assert!(evidence()?.contains("nobody caught this"));
    Ok(())
}

#[test]
fn a_python_program_is_rescued_by_more_memory_and_fails_on_an_uncaught_exception() -> Result<()> {
    outgrow_its_memory_and_then_crash("python", "main.py", PYTHON)
}

#[test]
fn a_typescript_program_is_rescued_by_more_memory_and_fails_on_an_uncaught_exception() -> Result<()>
{
    outgrow_its_memory_and_then_crash("typescript", "main.ts", TYPESCRIPT)
}
