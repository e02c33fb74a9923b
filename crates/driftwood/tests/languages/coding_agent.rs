//! The coding example, with a scripted model and a git server of its own.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, guest};
use serde_json::{Value, json};

use crate::DRIFTWOOD;
use crate::project::output;

/// What the model asks for, and what it must then be told.
const SCRIPTS: [(&str, &str); 8] = [
    ("git clone SERVER/shop.git", "Cloned into /workspace/shop"),
    ("grep -rn recieve shop/src", "shop/src/orders.py:2:"),
    (
        "cd shop && sed -i s/recieve/receive/ src/orders.py && echo Héllo > NEWS && git status",
        " M src/orders.py",
    ),
    ("cd shop && rm OLD && git add -A && git commit -m 'Fix a typo'", "Committed"),
    ("cd shop && git push && git log", "Fix a typo"),
    ("mkdir /tmp/d && echo moved > /tmp/d/a && mv /tmp/d . && ls /tmp && cat d/a", "moved"),
    ("ln -s a d/link && cp -r d e && echo to $(readlink e/link)", "to a\n"),
    ("echo Y+kgeAo= | base64 -d > latin; sed -i s/x/y/ latin || base64 latin", "Y+kgeAo="),
];

fn git(dir: &Path, args: &str) -> Command {
    let mut git = Command::new("git");
    git.current_dir(dir).env("GIT_CONFIG_GLOBAL", "/dev/null");
    git.args(["-c", "user.name=Test", "-c", "user.email=test@example.com"]).args(args.split(' '));
    git
}

fn make_repository(dir: &Path) -> Result<()> {
    fs::create_dir(dir.join("src"))?;
    fs::write(dir.join("src/orders.py"), "# Orders\ndef recieve(): pass\n")
        .and(fs::write(dir.join("OLD"), ""))?;
    ["init -b main", "add --chmod=+x src", "add OLD", "commit -m Begin", "clone --bare . shop.git"]
        .iter()
        .try_for_each(|args| output(&mut git(dir, args)).map(drop))
}

/// The target and the body of the next request.
fn read_request(socket: &mut TcpStream) -> Result<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        let mut byte = [0];
        socket.read_exact(&mut byte)?;
        head.push(byte[0].to_ascii_lowercase().into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(Ok(0), str::parse)?];
    socket.read_exact(&mut body)?;
    Ok((head.split(' ').nth(1).context("no target")?.to_owned(), body))
}

/// Git's smart HTTP: the content type and the body of the answer.
fn serve_git(dir: &Path, target: &str, body: &[u8]) -> Result<(String, Vec<u8>)> {
    let service = if target.ends_with("upload-pack") { "upload-pack" } else { "receive-pack" };
    let (flag, kind, greeting) = match target.contains("/info/refs") {
        true => (
            " --advertise-refs",
            "advertisement",
            format!("{:04x}# service=git-{service}\n0000", service.len() + 19),
        ),
        false => ("", "result", String::new()),
    };
    let mut server = git(dir, &format!("{service} --stateless-rpc{flag} shop.git"));
    let mut server = server.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    server.stdin.take().context("no input")?.write_all(body)?;
    let answer = [greeting.into_bytes(), server.wait_with_output()?.stdout].concat();
    Ok((format!("application/x-git-{service}-{kind}"), answer))
}

#[test]
fn the_coding_example_clones_searches_edits_commits_and_pushes_through_crashes() -> Result<()> {
    let (cluster, dir) = (Cluster::builder(DRIFTWOOD).up()?, tempfile::tempdir()?);
    make_repository(dir.path())?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let server = format!("http://{}", listener.local_addr()?);
    let module = guest::build_project(&cluster, "examples/coding-agent")?;
    cluster.deploy(&format!(
        "name = 'coder'\nmodule = {module:?}\nworkspace.size = '1GiB'\n[[egress]]\nto = '{server}'"
    ))?;
    let program = cluster.start("coder", "a", &[("OPENAI_BASE_URL", format!("{server}/v1"))])?;

    let url = program.urls["anchor-0"].trim_start_matches("ws://");
    let (host, path) = url.split_once('/').context("no path")?;
    let (mut user, own_address) = (TcpStream::connect(host)?, listener.local_addr()?);
    write!(
        user,
        "POST /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\nContent-Length: 7\r\n\r\nFix it."
    )?;
    let transcript = thread::spawn(move || {
        let transcript = std::io::read_to_string(user);
        // This ends the server's wait, should the agent have given up.
        _ = TcpStream::connect(own_address);
        transcript
    });

    let mut round = 0;
    while round <= SCRIPTS.len() {
        let (mut socket, _) = listener.accept()?;
        let Ok((target, body)) = read_request(&mut socket) else { break };
        let (content_type, answer) = if target.starts_with("/v1/") {
            let messages = serde_json::from_slice::<Value>(&body)?["messages"].take();
            let told =
                messages[1 + 2 * round]["content"].as_str().context("a message is missing")?;
            let (_, outcome) = told.split_once('\n').unwrap_or_default();
            ensure!(round == 0 || outcome.contains(SCRIPTS[round - 1].1), "{told}");
            if matches!(round, 1 | 3) {
                let owner = cluster.executor_of("a")?;
                cluster.kill(&owner).and_then(|()| cluster.restart(&owner))?;
            }
            let message = SCRIPTS.get(round).map_or(json!({"role": "assistant", "content": "Done."}), |(script, _)| {
                let arguments = json!({"script": script.replace("SERVER", &server)}).to_string();
                let function = json!({"name": "bash", "arguments": arguments});
                json!({"role": "assistant", "tool_calls": [{"id": "1", "type": "function", "function": function}]})
            });
            round += 1;
            (
                "application/json".into(),
                json!({"choices": [{"message": message}]}).to_string().into(),
            )
        } else {
            serve_git(dir.path(), &target, &body)?
        };
        let length = answer.len();
        write!(
            socket,
            "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: {content_type}\r\nContent-Length: {length}\r\n\r\n"
        )?;
        socket.write_all(&answer)?;
    }
    let transcript = transcript.join().unwrap()?;
    ensure!(transcript.contains("Done."), "{transcript}");

    let pushed = dir.path().join("shop.git");
    output(&mut git(&pushed, "fsck --strict"))?;
    let change = output(&mut git(&pushed, "show main"))?;
    for part in ["Fix a typo", "+def receive(): pass", "+Héllo", "deleted file", " 100755\n"] {
        assert!(change.contains(part) && !change.contains("old mode"), "{change}");
    }
    Ok(())
}
