//! Peers that read slowly, or not at all, what a program wrote before it finished with them.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, wait};
use rustix::net::sockopt::set_socket_recv_buffer_size;
use rustix::net::{AddressFamily, SocketType};

use crate::rig::await_state;

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");
const LINGER: Duration = Duration::from_secs(5);
/// Small, so that the reader's kernel acknowledges in small steps.
const RECEIVE_BUFFER_BYTES: usize = 16 << 10;
const HEAD: &str = "HTTP/1.1 200 OK\r\n\r\n";
/// Less than the anchor's kernel takes on loopback, so that the program gets to its end at once.
const BODY_BYTES: usize = 1 << 20;

/// Writes `HEAD` and the body to the socket that `OPEN` leaves at address 4, prints, and does `END`.
const WRITER: &str = r#"(module
    (import "driftwood" "listen" (func $listen (param i32) (result i32)))
    (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
    (memory (export "memory") 20)
    (data (i32.const 32) "written")
    (data (i32.const 64) "ADDRESS")
    (data (i32.const 1024) "HEAD")
    (func $send (param $fd i32) (param $at i32) (param $bytes i32)
        (i32.store (i32.const 16) (local.get $at))
        (i32.store (i32.const 20) (local.get $bytes))
        (loop $more
            (if (call $write (local.get $fd) (i32.const 16) (i32.const 1) (i32.const 12)) (then unreachable))
            (i32.store (i32.const 16) (i32.add (i32.load (i32.const 16)) (i32.load (i32.const 12))))
            (i32.store (i32.const 20) (i32.sub (i32.load (i32.const 20)) (i32.load (i32.const 12))))
            (br_if $more (i32.load (i32.const 20)))))
    (func $await_user (drop (call $accept (i32.load (i32.const 0)) (i32.const 0) (i32.const 4))))
    (func $hang_up (drop (call $close (i32.load (i32.const 4)))))
    (func (export "_start")
        (drop (call $listen (i32.const 0)))
        OPEN
        (call $send (i32.load (i32.const 4)) (i32.const 1024) (i32.const LENGTH))
        (call $send (i32.const 1) (i32.const 32) (i32.const 7))
        END))"#;

const CLOSE: &str = "(call $hang_up) (call $await_user)";
const EXIT: &str = "";
const STAY: &str = "(call $await_user)";

/// The writer, for a user or else for the server at `address`.
fn writer(address: Option<&str>, end: &str) -> Result<tempfile::NamedTempFile> {
    let open = address.map_or("(call $await_user)".into(), |address| {
        format!("(drop (call $connect (i32.const 64) (i32.const {}) (i32.const 4)))", address.len())
    });
    let text = WRITER.replace("OPEN", &open).replace("END", end);
    let text = text.replace("ADDRESS", address.unwrap_or_default());
    let text = text.replace("LENGTH", &(HEAD.len() + BODY_BYTES).to_string());
    let mut file = tempfile::Builder::new().suffix(".wasm").tempfile()?;
    file.write_all(&wat::parse_str(text.replace("HEAD", &HEAD.escape_default().to_string()))?)?;
    Ok(file)
}

fn cluster() -> Result<Cluster> {
    let builder = Cluster::builder(DRIFTWOOD).executors(1).anchors(1);
    let builder = builder.set("DRIFTWOOD_LINGER_S", LINGER.as_secs().to_string());
    builder.set("DRIFTWOOD_SLEEP_AFTER_MS", "500").up()
}

/// Returns the program's URL.
fn start(cluster: &Cluster, name: &str, address: Option<&str>, end: &str) -> Result<String> {
    let module = writer(address, end)?;
    let rule = address.map(|to| format!("[[egress]]\nto = 'tcp://{to}'")).unwrap_or_default();
    cluster.deploy(&format!("name = '{name}'\nmodule = {:?}\n{rule}", module.path()))?;
    cluster.start(name, name, &[])?.urls.into_values().next().context("it has no URL")
}

fn get(url: &str) -> Result<TcpStream> {
    let (anchor, path) =
        url.trim_start_matches("ws://").split_once('/').context("a strange URL")?;
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None)?;
    set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
    rustix::net::connect(&socket, &anchor.parse::<std::net::SocketAddr>()?)?;
    let mut socket = TcpStream::from(socket);
    write!(socket, "GET /{path} HTTP/1.1\r\n\r\n")?;
    Ok(socket)
}

/// Reads at 40 KB/s for three times the anchor's limit, and then at full speed. It talks meanwhile,
/// which a socket that was closed too early would answer with a reset. Returns how much of the body
/// came, and how it ended.
fn read_slowly(mut socket: TcpStream) -> (usize, Result<(), ErrorKind>) {
    let (mut received, began) = (Vec::new(), Instant::now());
    let mut read = || -> io::Result<()> {
        socket.set_read_timeout(Some(wait::TIMEOUT))?;
        while began.elapsed() < 3 * LINGER {
            (&mut socket).take(2000).read_to_end(&mut received)?;
            socket.write_all(b"still here")?;
            sleep(Duration::from_millis(50));
        }
        socket.read_to_end(&mut received).map(drop)
    };
    let ending = read().map_err(|error| error.kind());
    (received.iter().filter(|byte| **byte == 0).count(), ending)
}

#[test]
fn a_slow_reader_gets_all_output_after_its_program_closes_exits_sleeps_or_is_stopped() -> Result<()>
{
    let cluster = cluster()?;
    let mut readers = Vec::new();
    for (name, end) in [("closes", CLOSE), ("exits", EXIT), ("stays", STAY)] {
        let socket = get(&start(&cluster, name, None, end)?)?;
        readers.push(std::thread::spawn(|| read_slowly(socket)));
    }
    wait::until("all to be written", || Ok(cluster.cli(&["logs", "stays"])? == "written"))?;
    cluster.cli(&["stop", "stays"])?;
    await_state(&cluster, "exits", "exited")?;
    await_state(&cluster, "closes", "sleeping")?;

    let outcomes: Vec<_> = readers.into_iter().flat_map(|reader| reader.join()).collect();
    let unfinished = (BODY_BYTES, Err(ErrorKind::ConnectionReset));
    assert_eq!(outcomes, [(BODY_BYTES, Ok(())), (BODY_BYTES, Ok(())), unfinished]);
    Ok(())
}

#[test]
fn a_slow_server_gets_all_that_was_written_to_a_raw_connection() -> Result<()> {
    let (cluster, listener) = (cluster()?, TcpListener::bind("127.0.0.1:0")?);
    set_socket_recv_buffer_size(&listener, RECEIVE_BUFFER_BYTES)?;
    start(&cluster, "writer", Some(&listener.local_addr()?.to_string()), CLOSE)?;
    assert_eq!(read_slowly(listener.accept()?.0), (BODY_BYTES, Ok(())));
    Ok(())
}

#[test]
fn a_reader_that_takes_nothing_is_dropped() -> Result<()> {
    let cluster = cluster()?;
    let mut socket = get(&start(&cluster, "writer", None, CLOSE)?)?;
    // Talking is not reading, and shows when the anchor has let go.
    wait::until("a reset", || Ok(socket.write_all(b"still here").is_err()))?;
    let mut received = Vec::new();
    _ = socket.read_to_end(&mut received);
    assert!(received.len() < BODY_BYTES);
    Ok(())
}

#[test]
fn run_stays_until_a_slow_reader_has_all_output() -> Result<()> {
    let (module, cache) = (writer(None, EXIT)?, tempfile::tempdir()?);
    let mut run = Command::new(DRIFTWOOD);
    run.arg("run").arg(module.path()).env("XDG_CACHE_HOME", cache.path());
    let mut run = run.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let mut line = String::new();
    BufReader::new(run.stderr.as_mut().context("it is piped")?).read_line(&mut line)?;
    let outcome = read_slowly(get(line.trim_end().trim_start_matches("listening on "))?);
    assert!(run.wait()?.success());
    assert_eq!(outcome, (BODY_BYTES, Ok(())));
    Ok(())
}
