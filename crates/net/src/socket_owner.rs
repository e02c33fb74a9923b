//! Which user of this machine has made a TCP connection. The layouts are those of sock_diag(7).

use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use socket2::{Domain, Protocol, Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const NLMSG_ERROR: u16 = 2;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// The same in every network namespace. It finds sockets that are bound to that device or to none,
/// whereas 0 finds only the latter.
const LOOPBACK_INTERFACE: u32 = 1;

const REQUEST_BYTES: u32 = 72;
const ANSWER_BYTES: usize = 88;
/// Offsets in an answer, its header included.
const TYPE_AT: usize = 4;
const ERROR_AT: usize = 16;
const STATE_AT: usize = 17;
const UID_AT: usize = 80;
const INODE_AT: usize = 84;

/// The user whose socket is connected over loopback from `from` to `to`, if some process still has it open.
pub fn user_of(from: SocketAddr, to: SocketAddr) -> io::Result<Option<u32>> {
    let netlink = Some(Protocol::from(NETLINK_SOCK_DIAG));
    let mut kernel = Socket::new(Domain::from(AF_NETLINK), Type::DGRAM, netlink)?;
    // The answer is there as soon as the question has been sent.
    kernel.set_nonblocking(true)?;
    kernel.send(&request(from, to))?;
    let mut answer = [0; ANSWER_BYTES];
    let count = kernel.read(&mut answer)?;
    let word = |at: usize| std::array::from_fn(|index| answer[at + index]);
    if answer[TYPE_AT..].starts_with(&NLMSG_ERROR.to_ne_bytes()) {
        let error = io::Error::from_raw_os_error(-i32::from_ne_bytes(word(ERROR_AT)));
        return if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) };
    }
    // A socket that has been closed is said to be root's. Failing all else, a listener is found.
    let is_open = count == ANSWER_BYTES && word(INODE_AT) != [0; 4];
    Ok((is_open && answer[STATE_AT] != TCP_LISTEN).then(|| u32::from_ne_bytes(word(UID_AT))))
}

/// What [`user_of`] says of this process's own connections. Fails on a kernel that cannot tell.
pub fn own_user() -> io::Result<u32> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let own = TcpStream::connect(listener.local_addr()?)?;
    user_of(own.local_addr()?, own.peer_addr()?)?.ok_or(io::ErrorKind::Unsupported.into())
}

fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let family = if from.is_ipv4() { 2 } else { 10 };
    let address = |it: SocketAddr| match it.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    let (sequence_and_sender, any_state, no_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family, IPPROTO_TCP, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &address(from),
        &address(to),
        &LOOPBACK_INTERFACE.to_ne_bytes(),
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    /// As the lab's `skip`, which this crate cannot depend on.
    fn skip(why: &str) {
        assert!(
            std::env::var_os("DRIFTWOOD_TEST_NO_SKIPS").is_none(),
            "it would be skipped: {why}"
        );
        eprintln!("SKIPPED: {why}");
    }

    #[test]
    fn a_connection_has_a_user_for_just_as_long_as_it_is_open() {
        let Ok(us) = own_user() else { return skip("this kernel cannot tell") };
        assert_eq!(us, std::fs::metadata("/proc/self").unwrap().uid());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let to = listener.local_addr().unwrap();
        let (caller, (_ours, from)) = (TcpStream::connect(to).unwrap(), listener.accept().unwrap());
        caller.shutdown(Shutdown::Write).unwrap();
        assert_eq!(user_of(from, to).unwrap(), Some(us));
        drop(caller);
        assert_eq!(user_of(from, to).unwrap(), None);
        assert_eq!(user_of(to, "127.0.0.1:1".parse().unwrap()).unwrap(), None);
    }

    /// As `curl --interface lo` makes it.
    #[test]
    fn a_connection_has_a_user_though_its_socket_is_bound_to_a_device() {
        let Ok(us) = own_user() else { return skip("this kernel cannot tell") };
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let Ok(listener) = TcpListener::bind(address) else {
                return eprintln!("skipped: cannot listen on {address}");
            };
            let to = listener.local_addr().unwrap();
            let caller = Socket::new(Domain::for_address(to), Type::STREAM, None).unwrap();
            caller.bind_device(Some(b"lo")).unwrap();
            caller.connect(&to.into()).unwrap();
            let (_ours, from) = listener.accept().unwrap();
            assert_eq!(user_of(from, to).unwrap(), Some(us));
        }
    }
}
