//! What a node refuses to start without, and who may read its files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::DRIFTWOOD;

const CONTROLLER: &str = "controller --secrets-key-file missing --advertise localhost";

/// Each node is also given something that it cannot do without, so that one which gets past the
/// checks ends with another complaint.
fn complaint(dir: &TempDir, flags: &str, env: &[(&str, &str)]) -> Result<String> {
    let mut node = Command::new(DRIFTWOOD);
    node.env_clear().current_dir(dir).envs(env.iter().copied());
    for (name, value) in [("METADATA", "zk://h:1"), ("JOURNAL", "bk://h:1"), ("STORE", "s3://b")] {
        node.env(format!("DRIFTWOOD_{name}"), value);
    }
    node.env("DRIFTWOOD_CONTROLLERS", "h:1").arg("node").args(flags.split(' '));
    let output = node.args(["--name", "n", "--dir", "/dev/null/n"]).output()?;
    assert_eq!(output.status.code(), Some(1), "{flags}: {output:?}");
    Ok(String::from_utf8(output.stderr)?)
}

fn with_certs() -> Result<TempDir> {
    let dir = tempfile::tempdir()?;
    let mut certs = Command::new(DRIFTWOOD);
    assert!(
        certs.current_dir(&dir).args(["certs", "all", "n,10.0.0.1"]).output()?.status.success()
    );
    Ok(dir)
}

#[test]
fn no_node_listens_beyond_loopback_without_tls_unless_told_to() -> Result<()> {
    let (dir, token) = (with_certs()?, ("DRIFTWOOD_TOKEN", "token"));
    let is_refused = |flags: &str, env: &[_]| -> Result<bool> {
        Ok(complaint(&dir, flags, &[&[token], env].concat())?.contains("would have no TLS"))
    };
    for flags in [
        "anchor --listen 127.0.0.1:0 --link-listen 0.0.0.0:0",
        &format!("{CONTROLLER} --listen 0.0.0.0:0 --control-listen 127.0.0.1:0"),
        &format!("{CONTROLLER} --listen 127.0.0.1:0 --control-listen [::]:0"),
        "journal --listen 0.0.0.0:1",
        "metadata --listen 10.0.0.1:1 --peers 10.0.0.1:1,b:1,c:1",
        "metadata --listen 127.0.0.1:1 --advertise 10.0.0.1 --peers 10.0.0.1:1,b:1,c:1",
        "store --listen 0.0.0.0:1",
    ] {
        assert!(is_refused(flags, &[])?, "{flags}");
        assert!(is_refused(flags, &[("DRIFTWOOD_INSECURE", "0")])?, "{flags}");
        assert!(!is_refused(flags, &[("DRIFTWOOD_INSECURE", "1")])?, "{flags}");
        assert!(!is_refused(&format!("{flags} --insecure"), &[])?, "{flags}");
        assert!(!is_refused(flags, &[("DRIFTWOOD_CERTS", "all/n")])?, "{flags}");
    }
    let public = "anchor --listen 0.0.0.0:0 --link-listen 127.0.0.1:0 --certs all/n";
    assert!(is_refused(public, &[])?);
    assert!(!is_refused(&format!("{public} --user-cert a --user-key b"), &[])?);
    Ok(())
}

/// It would join, and stand by for programs, but no owner would send it a draft.
#[test]
fn an_executor_does_not_start_with_another_hosts_certificate() -> Result<()> {
    let dir = with_certs()?;
    let complaint = |flags| {
        complaint(&dir, &format!("executor --certs all/n --listen 127.0.0.1:0 {flags}"), &[])
    };
    for (flags, host) in [("--advertise other", "other"), ("--advertise ::2", "[::2]")] {
        assert!(complaint(flags)?.contains(&format!("the certificate is not for {host},")));
    }
    for flags in ["--advertise n", "--advertise 10.0.0.1"] {
        assert!(complaint(flags)?.contains("cannot create /dev/null/n"), "{flags}");
    }
    Ok(())
}

#[test]
fn a_certificate_is_not_renewed_with_another_hosts() -> Result<()> {
    let dir = with_certs()?;
    let mut certs = Command::new(DRIFTWOOD);
    assert!(certs.current_dir(&dir).args(["certs", "all", "other"]).output()?.status.success());
    let load = |host| driftwood_tls::Credentials::load(&dir.path().join("all").join(host));
    let (own, other) = (load("n")?, load("other")?);
    own.clone().insist_on_host("n")?;
    own.reload()?;
    fs::copy(other.identity_file(), own.identity_file())?;
    assert!(own.reload().unwrap_err().to_string().contains("the certificate is not for n,"));
    Ok(())
}

#[test]
fn nothing_lets_an_api_do_without_a_token() -> Result<()> {
    let dir = with_certs()?;
    let flags = format!("{CONTROLLER} --listen 127.0.0.1:0 --control-listen 127.0.0.1:0");
    for env in [("DRIFTWOOD_INSECURE", "1"), ("DRIFTWOOD_CERTS", "all/n")] {
        assert!(complaint(&dir, &flags, &[env, ("DRIFTWOOD_TOKEN", "")])?.contains("has no token"));
        assert!(!complaint(&dir, &flags, &[env, ("DRIFTWOOD_TOKEN", "t")])?.contains("no token"));
    }
    Ok(())
}

#[test]
fn a_local_cluster_is_private_even_in_a_directory_that_was_not() -> Result<()> {
    let is_private =
        |path: &Path| fs::metadata(path).is_ok_and(|it| it.permissions().mode() % 64 == 0);
    for is_shared in [false, true] {
        let dir = tempfile::tempdir()?;
        fs::set_permissions(&dir, Permissions::from_mode(0o755))?;
        let notes = dir.path().join("notes");
        if is_shared {
            fs::write(&notes, "")?;
        }
        let run = |args: &[&str]| {
            Command::new(DRIFTWOOD).arg("--dir").arg(dir.path()).args(args).output()
        };
        let (up, down) = (run(&["up", "--detach", "--executors", "1"])?, run(&["down"])?);
        assert!(up.status.success() && down.status.success(), "{up:?}");

        assert_eq!(is_private(dir.path()), !is_shared);
        for entry in fs::read_dir(&dir)? {
            let path = entry?.path();
            assert!(path == notes || is_private(&path), "{}", path.display());
        }
    }
    Ok(())
}
