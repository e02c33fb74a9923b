//! Real zygotes and children. This executable is the zygote too, when it is told so.

use std::future::poll_fn;
use std::io;
use std::process::{Command, ExitCode};
use std::sync::Arc;

use driftwood_sandbox::{Child, Limits, Zygote, confine, fork_on_request, parent_channel};
use libtest_mimic::{Arguments, Trial};
use rustix::process::{Pid, Signal, getppid, kill_process};

const MEMORY_BYTES: usize = 256 << 20;

macro_rules! trials {
    ($($test:ident),*) => {
        vec![$(Trial::test(stringify!($test), || {
            tokio::runtime::Runtime::new()?.block_on($test());
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument == "--zygote") {
        return if serve().is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let trials = trials![
        a_confined_child_can_compute_but_reaches_nothing_outside_itself,
        a_stopped_child_shows_as_stopped_and_dies_when_it_is_dropped,
        children_die_with_their_zygote,
        more_children_can_be_asked_for_at_once_than_the_zygotes_socket_holds
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

/// Each child tries what it is told to, and says whether that worked.
fn serve() -> io::Result<()> {
    let mut parent = parent_channel()?;
    parent.recv::<()>()?;
    parent.send(&getpid())?;
    // SAFETY: no thread has been started.
    let Some(mut channel) = unsafe { fork_on_request(parent) }? else { return Ok(()) };
    let zygote = getppid().expect("it has a parent");
    confine(Limits { memory_bytes: MEMORY_BYTES as u64, files: 16, cpu: None })?;
    loop {
        let worked = match &*channel.recv::<String>()? {
            "thread" => std::thread::spawn(|| ()).join().is_ok(),
            "allocate" => Vec::<u8>::new().try_reserve(MEMORY_BYTES / 2).is_ok(),
            "hoard" => Vec::<u8>::new().try_reserve(MEMORY_BYTES).is_ok(),
            "read" => std::fs::read("/etc/passwd").is_ok(),
            "listen" => std::net::TcpListener::bind("127.0.0.1:0").is_ok(),
            "run" => Command::new("/bin/true").spawn().is_ok(),
            "signal" => rustix::process::test_kill_process(zygote).is_ok(),
            _ => unreachable!(),
        };
        channel.send(&worked)?;
    }
}

fn getpid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

async fn zygote() -> (Arc<Zygote>, Pid) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("--zygote");
    let (zygote, id) =
        Zygote::spawn(command, &(), std::time::Duration::MAX, |_| None).await.unwrap();
    (zygote, Pid::from_raw(id).unwrap())
}

async fn ask(child: &mut Child, what: &str) -> io::Result<bool> {
    child.push(&what);
    poll_fn(|cx| child.poll_recv(cx)).await
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

async fn a_confined_child_can_compute_but_reaches_nothing_outside_itself() {
    let mut child = zygote().await.0.fork(100).unwrap();
    for allowed in ["thread", "allocate"] {
        assert!(ask(&mut child, allowed).await.unwrap(), "it cannot {allowed}");
    }
    for forbidden in ["hoard", "read", "listen", "run", "signal"] {
        assert!(!ask(&mut child, forbidden).await.unwrap(), "it can {forbidden}");
    }
}

async fn a_stopped_child_shows_as_stopped_and_dies_when_it_is_dropped() {
    let (zygote, _) = zygote().await;
    let mut child = zygote.fork(100).unwrap();
    ask(&mut child, "thread").await.unwrap();
    assert!(!child.sample().unwrap().is_stopped);
    let id = Pid::from_raw(child.id().unwrap()).unwrap();
    kill_process(id, Signal::STOP).unwrap();
    until(|| child.sample().unwrap().is_stopped).await;

    drop(child);
    // Its id stays in use until the zygote has reaped it.
    until(|| rustix::process::test_kill_process(id).is_err()).await;
    assert!(zygote.is_alive());
}

async fn children_die_with_their_zygote() {
    let (zygote, id) = zygote().await;
    let mut child = zygote.fork(100).unwrap();
    ask(&mut child, "thread").await.unwrap();
    kill_process(id, Signal::KILL).unwrap();
    assert!(poll_fn(|cx| child.poll_recv::<bool>(cx)).await.is_err());
    until(|| !zygote.is_alive()).await;
}

async fn more_children_can_be_asked_for_at_once_than_the_zygotes_socket_holds() {
    let (zygote, id) = zygote().await;
    kill_process(id, Signal::STOP).unwrap();
    let children: Vec<_> = (0..320).map(|_| zygote.fork(100).unwrap()).collect();
    kill_process(id, Signal::CONT).unwrap();
    for mut child in children {
        assert!(ask(&mut child, "thread").await.unwrap());
    }
}
