//! The networking that `driftwood build` adds to Go's standard library.

use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io, thread};

use anyhow::Result;
use driftwood_lab::{Cluster, Provider};

use crate::DRIFTWOOD;
use crate::project::{APP, Project, output};

const CHECKS: &str = "crates/driftwood/tests/languages/go/network";

#[test]
fn stock_go_dials_listens_and_looks_up_names_and_says_what_is_not_granted() -> Result<()> {
    let (echo, provider) = (TcpListener::bind("127.0.0.1:0")?, Provider::start()?);
    let (port, url) = (echo.local_addr()?.port(), provider.url());
    thread::spawn(move || {
        echo.incoming().flatten().for_each(|peer| _ = io::copy(&mut &peer, &mut &peer));
    });
    let project = Project::copy_of(CHECKS)?;
    project.build()?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).trust(provider.certificate()).up()?;
    let closed = crate::closed_port::hold()?;
    let closed_port = closed.local_addr()?.port();
    let granted = [
        url,
        &format!("tcp://127.0.0.1:{closed_port}"),
        &format!("tcp://localhost:{port}"),
        "tcp://db.invalid:5432",
        "tcp://other.invalid:1",
        "http://plain.invalid",
    ];
    let rules = granted.map(|to| format!("[[egress]]\nto = '{to}'\n")).concat();
    let module = project.path("network.wasm");
    cluster.deploy(&format!("name = 'checks'\nmodule = {module:?}\n{rules}"))?;
    let env = [
        ("HTTPS_URL", url.into()),
        ("ECHO_PORT", port.to_string()),
        ("CLOSED_PORT", closed_port.to_string()),
        ("KEY", Provider::KEY.into()),
    ];
    cluster.start("checks", "checks", &env)?;
    let refused =
        ["other.invalid:5432", "db.invalid:5433"].into_iter().chain(["example.invalid:443"; 3]);
    let refusals: String =
        refused.map(|it| format!("driftwood: no egress rule allows {it}\n")).collect();
    assert_eq!(cluster.cli(&["logs", "--follow", "checks"])?, refusals + "all is well\n");
    Ok(())
}

fn installed_go() -> Result<PathBuf> {
    Ok(output(Command::new("go").args(["env", "GOROOT"]))?.trim_end().into())
}

/// Fills `copy` with links to what is in `original`, except that the file at `path` is a real copy.
fn link_all_but(original: &Path, copy: &Path, path: &[&str]) -> Result<()> {
    let Some((next, rest)) = path.split_first() else {
        return Ok(fs::write(copy, fs::read(original)?)?);
    };
    fs::create_dir(copy)?;
    for entry in fs::read_dir(original)? {
        let name = entry?.file_name();
        match name == **next {
            true => link_all_but(&original.join(&name), &copy.join(&name), rest)?,
            false => symlink(original.join(&name), copy.join(&name))?,
        }
    }
    Ok(())
}

#[test]
fn a_go_whose_library_no_longer_fits_is_refused_and_the_author_is_not_blamed() -> Result<()> {
    let (project, dir) = (Project::copy_of(CHECKS)?, tempfile::tempdir()?);
    let root = dir.path().join("go");
    link_all_but(&installed_go()?, &root, &["src", "net", "sockopt_fake.go"])?;
    let file = root.join("src/net/sockopt_fake.go");
    let stock = fs::read_to_string(&file)?;
    for (changed, cause) in [
        (stock.replace("keepalive bool", "on bool"), "does not declare `func setKeepAlive("),
        (stock + "func hostsAt() {}\n", "hostsAt redeclared"),
    ] {
        fs::write(&file, changed)?;
        let outcome = output(project.driftwood().args(["build", APP]).env("GOROOT", &root));
        let complaint = outcome.unwrap_err().to_string();
        for part in ["the standard library of go1.", cause, "help: build with Go 1.26"] {
            assert!(complaint.contains(part), "{complaint}");
        }
    }
    Ok(())
}

#[test]
fn a_go_that_was_downloaded_into_the_module_cache_can_build() -> Result<()> {
    let (project, cache) = (Project::copy_of(CHECKS)?, tempfile::tempdir()?);
    let root = cache.path().join("toolchain");
    symlink(installed_go()?, &root)?;
    let mut build = project.driftwood();
    output(build.args(["build", APP]).env("GOROOT", root).env("GOMODCACHE", cache.path())).map(drop)
}

/// The real race is lost once in some 700 builds, so this `go` is slow to cache the tool.
#[test]
fn builds_that_start_together_do_not_run_a_tool_that_is_still_being_cached() -> Result<()> {
    let (dir, real) = (tempfile::tempdir()?, installed_go()?.join("bin/go"));
    let script = format!(
        r#"#!/bin/sh
        if [ "$1" = tool ] && [ ! -e "$0.cached" ]; then
            mkdir "$0.writing" || {{ echo text file busy >&2; exit 1; }}
            sleep 2
            touch "$0.cached"
        fi
        exec {real:?} "$@""#
    );
    // By another process, since a child that another test forks would hold our descriptor open.
    let install = r#"printf %s "$0" >go && chmod +x go"#;
    output(Command::new("sh").current_dir(&dir).args(["-c", install, &script]))?;
    let path = format!("{}:{}", dir.path().display(), std::env::var("PATH")?);
    let build = || {
        let project = Project::copy_of(CHECKS)?;
        output(project.driftwood().args(["build", APP]).env("PATH", &path)).map(drop)
    };
    thread::scope(|scope| {
        let other = scope.spawn(build);
        build().and(other.join().unwrap())
    })
}
