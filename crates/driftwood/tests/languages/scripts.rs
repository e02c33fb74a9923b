//! What the SDKs promise of an ordinary script, and of a server, under `driftwood run`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Output, Stdio};

use anyhow::{Context, Result};
use tungstenite::Message;
use tungstenite::protocol::CloseFrame;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};

use crate::project::Project;

/// The module alone has to do: the manifest is not given.
const RUN: [&str; 2] = ["run", "agent/agent.wasm"];

/// The script checks itself, prints a random number and `done`, and exits with 7.
fn assert_script_passes(project: &Project) -> Result<()> {
    project.build()?;
    let mut printed = Vec::new();
    for _ in 0..2 {
        let flags = ["--env", "GREETING=hello", "--", "first"];
        let Output { status, stdout, stderr } =
            project.driftwood().args(RUN).args(flags).output()?;
        assert_eq!(status.code(), Some(7), "{}", String::from_utf8_lossy(&stderr));
        assert!(stdout.ends_with(b"done\n"));
        printed.push(stdout);
    }
    assert_ne!(printed[0], printed[1], "two programs drew the same random number");
    Ok(())
}

mod long {
    use super::*;

    #[test]
    fn a_python_script_has_its_environment_its_files_and_late_imports() -> Result<()> {
        let project = Project::new("python")?;
        project.write("main.py", include_str!("script.py"))?;
        let requirements = fs::read_to_string(project.path("requirements.txt"))?;
        project.write("requirements.txt", &(requirements + "urllib3<3"))?;
        project.write("plugins/late.py", "from . import sibling")?;
        project.write("plugins/sibling.py", "ANSWER = 42")?;
        project.write("prompt.txt", "Be brief.")?;
        project.write(".env", "KEY=secret")?;
        assert_script_passes(&project)
    }
}

#[test]
fn a_typescript_script_has_its_environment_and_runs_until_it_is_idle() -> Result<()> {
    assert_script_passes(&Project::bare("typescript", "main.ts", include_str!("script.ts"))?)
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_typescript_websocket_carries_every_kind_of_message_and_closes_cleanly() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", include_str!("echo.ts"))?;
    project.build()?;
    project.write("driftwood.toml", "name = 'agent'\nmodule = 'agent.wasm'\nmemory = '192MiB'")?;
    let mut run = project.driftwood();
    run.args(["run", "agent/driftwood.toml"]);
    let mut server = Server(run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
    let mut notices = BufReader::new(server.0.stderr.take().context("no stderr")?).lines();
    let notice = notices.next().context("it never listened")??;
    let url = notice.split(' ').find(|word| word.starts_with("ws://")).context(notice.clone())?;
    let (mut socket, _) = tungstenite::connect(url)?;

    let binary = |len: usize| Message::binary(Vec::from_iter((0..=250).cycle().take(len)));
    let messages = [0, 125, 126, 65_535, 65_536, 3 << 20].map(binary);
    for message in messages.into_iter().chain(["".into(), "\u{feff}naïve 🌊".into()]) {
        socket.send(message.clone())?;
        assert!(socket.read()? == message, "a message of {} bytes changed", message.len());
    }
    let (head, tail) = "🌊".as_bytes().split_at(2);
    socket.send(Message::Frame(Frame::message(head, OpCode::Data(Data::Text), false)))?;
    socket.send(Message::Frame(Frame::message(tail, OpCode::Data(Data::Continue), true)))?;
    assert_eq!(socket.read()?, "🌊".into());

    // More than it has memory for, should it keep what it has sent.
    socket.send("flood".into())?;
    for _ in 0..256 {
        assert_eq!(socket.read()?.len(), 1 << 20);
    }

    socket.send("throw".into())?;
    assert!(notices.next().context("no report")??.contains("Uncaught Error: as asked"));
    socket.close(Some(CloseFrame { code: CloseCode::Library(4000), reason: "bye".into() }))?;
    assert!(socket.read()?.is_close());
    let mut printed = BufReader::new(server.0.stdout.take().context("no stdout")?).lines();
    assert_eq!(printed.next().context("no close event")??, "4000 bye true");
    Ok(())
}
