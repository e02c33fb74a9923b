//! Whom a server takes its users to be.

use anyhow::Result;

use crate::in_process::InProcess;
use crate::project::Project;

const SOURCE: &str = "
import os, socket
for family in [socket.AF_INET] * 3 + [socket.AF_INET6] * 2:
    with socket.socket(family) as listener:
        listener.bind(('::' if family == socket.AF_INET6 else '', 80))
        listener.listen()
        user, address = listener.accept()
    assert address == user.getpeername() and os.read(user.fileno(), 4) == b'POST'
    user.sendall(address[0].encode())
";

#[test]
fn a_users_address_is_the_one_that_the_anchor_vouches_for() -> Result<()> {
    let mut agent = InProcess::start(&Project::bare("python", "main.py", SOURCE)?, &[])?;
    for (rest, seen) in [
        ("X-Forwarded-For: 10.9.9.9\r\n\r\n", "10.9.9.9"),
        ("Content-Length: 28\r\n\r\nX-Forwarded-For: 127.0.0.1\r\n", "0.0.0.0"),
        ("X-Forwarded-For: ::1\r\n\r\n", "0.0.0.0"),
        ("X-Forwarded-For: 2001:db8::7\r\n\r\n", "2001:db8::7"),
        ("X-Forwarded-For: 10.9.9.9\r\n\r\n", "::ffff:10.9.9.9"),
    ] {
        let user = agent.rig.connect_user();
        agent.send(user, b"");
        agent.send(user, format!("POST / HTTP/1.1\r\n{rest}").as_bytes());
        assert_eq!(agent.read(user), seen, "{}", agent.rig.stderr.escape_ascii());
    }
    Ok(())
}
