//! Wildcard rules, from the languages that do not simply pass a name to `connect`. Only public
//! addresses are allowed, so all that a test can see is the anchor refusing the right name.

use anyhow::{Result, ensure};

use crate::project::Project;

const PYTHON: &str = r#"
import http.client, socket

for name in range(1100):
    socket.getaddrinfo(f"host-{name}.test", 81)
for host in ["0x7f.1", "10.0.0.1", "0x7f.2", "0x7f.1"]:
    connection = http.client.HTTPConnection(host, 81)
    connection.request("GET", "/")
    print(connection.getresponse().read().decode())
"#;

const TYPESCRIPT: &str = r#"
for (const host of ["localhost", "10.0.0.1"]) console.log(await (await fetch(`http://${host}:81/`)).text());
"#;

fn assert_refused(project: &Project, hosts: &[&str]) -> Result<()> {
    project.build()?;
    let output =
        project.driftwood().args(["run", "agent/agent.wasm", "--allow", "http://*:81"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout)?;
    for host in hosts {
        assert!(said.contains(&format!("http://{host}:81: it has no public address")), "{said}");
    }
    Ok(())
}

#[test]
fn python_looks_up_any_number_of_names_under_a_wildcard_and_each_leads_to_itself() -> Result<()> {
    assert_refused(&Project::bare("python", "main.py", PYTHON)?, &["0x7f.1", "0x7f.2", "10.0.0.1"])
}

#[test]
fn typescript_fetches_from_any_host_under_a_wildcard() -> Result<()> {
    assert_refused(&Project::bare("typescript", "main.ts", TYPESCRIPT)?, &["localhost", "10.0.0.1"])
}
