"""Stands in for `_ssl`, the native half of `ssl`, and encrypts nothing.

The anchor adds TLS wherever the manifest's rule says `https://` or `tls://`, so a library that
believes it has wrapped a connection must go on speaking plaintext. The handshake only checks that the
anchor does encrypt this connection, as handshakes.py explains. Certificates are for the anchor to
check, and every setting about them is accepted and ignored.
"""

import os
import socket
import weakref

from . import handshakes

# With any other beginning, urllib3 asks for the certificate in order to check it itself.
OPENSSL_VERSION = "OpenSSL 3.0.0 (absent: the anchor speaks TLS)"
OPENSSL_VERSION_INFO = _OPENSSL_API_VERSION = (3, 0, 0, 0, 0)
OPENSSL_VERSION_NUMBER = 0x30000000
HAS_ALPN = HAS_ECDH = HAS_PHA = HAS_SNI = HAS_TLSv1 = HAS_TLSv1_1 = HAS_TLSv1_2 = HAS_TLSv1_3 = True
HAS_NPN = HAS_PSK = HAS_SSLv2 = HAS_SSLv3 = False
_DEFAULT_CIPHERS = "DEFAULT"

CERT_NONE, CERT_OPTIONAL, CERT_REQUIRED = range(3)
PROTOCOL_TLS, PROTOCOL_TLS_CLIENT, PROTOCOL_TLS_SERVER = 2, 16, 17
SSL_ERROR_SSL, SSL_ERROR_WANT_READ, SSL_ERROR_WANT_WRITE, SSL_ERROR_EOF = 1, 2, 3, 8

# The rest of OpenSSL's numbers, by the beginning of their names. `ssl` makes its enums of them.
_NUMBERS = {
    "ALERT_DESCRIPTION": """CLOSE_NOTIFY=0 UNEXPECTED_MESSAGE=10 BAD_RECORD_MAC=20 RECORD_OVERFLOW=22
        DECOMPRESSION_FAILURE=30 HANDSHAKE_FAILURE=40 BAD_CERTIFICATE=42 UNSUPPORTED_CERTIFICATE=43
        CERTIFICATE_REVOKED=44 CERTIFICATE_EXPIRED=45 CERTIFICATE_UNKNOWN=46 ILLEGAL_PARAMETER=47 UNKNOWN_CA=48
        ACCESS_DENIED=49 DECODE_ERROR=50 DECRYPT_ERROR=51 PROTOCOL_VERSION=70 INSUFFICIENT_SECURITY=71
        INTERNAL_ERROR=80 USER_CANCELLED=90 NO_RENEGOTIATION=100 UNSUPPORTED_EXTENSION=110
        CERTIFICATE_UNOBTAINABLE=111 UNRECOGNIZED_NAME=112 BAD_CERTIFICATE_STATUS_RESPONSE=113
        BAD_CERTIFICATE_HASH_VALUE=114 UNKNOWN_PSK_IDENTITY=115""",
    "HOSTFLAG": "NEVER_CHECK_SUBJECT=32",
    "OP": """ALL=0x80000050 NO_SSLv2=0 NO_SSLv3=0x2000000 NO_TLSv1=0x4000000 NO_TLSv1_1=0x10000000
        NO_TLSv1_2=0x8000000 NO_TLSv1_3=0x20000000 CIPHER_SERVER_PREFERENCE=0x400000 SINGLE_DH_USE=0
        SINGLE_ECDH_USE=0 NO_TICKET=0x4000 LEGACY_SERVER_CONNECT=4 NO_COMPRESSION=0x20000 ENABLE_KTLS=8
        ENABLE_MIDDLEBOX_COMPAT=0x100000 NO_RENEGOTIATION=0x40000000 IGNORE_UNEXPECTED_EOF=0x80""",
    "PROTO": "MINIMUM_SUPPORTED=-2 MAXIMUM_SUPPORTED=-1 SSLv3=768 TLSv1=769 TLSv1_1=770 TLSv1_2=771 TLSv1_3=772",
    "PROTOCOL": "TLSv1=3 TLSv1_1=4 TLSv1_2=5",
    "SSL_ERROR": "WANT_X509_LOOKUP=4 SYSCALL=5 ZERO_RETURN=6 WANT_CONNECT=7 INVALID_ERROR_CODE=10",
    "VERIFY": """DEFAULT=0 CRL_CHECK_LEAF=4 CRL_CHECK_CHAIN=12 X509_STRICT=32 ALLOW_PROXY_CERTS=64
        X509_TRUSTED_FIRST=0x8000 X509_PARTIAL_CHAIN=0x80000""",
}
for _start, _members in _NUMBERS.items():
    for _name, _number in (member.split("=") for member in _members.split()):
        globals()[f"{_start}_{_name}"] = int(_number, 0)

_PURPOSES = [
    (129, "serverAuth", "TLS Web Server Authentication", "1.3.6.1.5.5.7.3.1"),
    (130, "clientAuth", "TLS Web Client Authentication", "1.3.6.1.5.5.7.3.2"),
]

type Writable = bytearray | memoryview


class SSLError(OSError):
    library = reason = None

    def __str__(self) -> str:
        return self.strerror or super().__str__()


class SSLEOFError(SSLError): ...
class SSLSyscallError(SSLError): ...
class SSLWantReadError(SSLError): ...
class SSLWantWriteError(SSLError): ...
class SSLZeroReturnError(SSLError): ...
class SSLCertVerificationError(SSLError, ValueError): ...
class SSLSession: ...


for _error in (SSLError, *SSLError.__subclasses__()):
    _error.__module__ = "ssl"


def _nothing(*arguments: object, **options: object) -> None:
    return None


def txt2obj(text: object, name: bool = False) -> tuple[int, str, str, str]:
    for purpose in _PURPOSES:
        if text in purpose:
            return purpose
    raise ValueError(f"unknown object '{text}'")


def RAND_bytes(count: int, /) -> bytes:
    return os.urandom(count)


def RAND_status() -> bool:
    return True


def get_default_verify_paths() -> tuple[str, str, str, str]:
    return "SSL_CERT_FILE", "", "SSL_CERT_DIR", ""


nid2obj, RAND_add = txt2obj, _nothing


class MemoryBIO:
    def __init__(self) -> None:
        self._bytes = b""
        self._ended = False

    @property
    def pending(self) -> int:
        return len(self._bytes)

    @property
    def eof(self) -> bool:
        return self._ended and not self._bytes

    def read(self, count: int = -1) -> bytes:
        count = len(self._bytes) if count < 0 else count
        head, self._bytes = self._bytes[:count], self._bytes[count:]
        return head

    def write(self, data: bytes) -> int:
        if self._ended:
            raise SSLError("cannot write() after write_eof()")
        self._bytes += memoryview(data)
        return memoryview(data).nbytes

    def write_eof(self) -> None:
        self._ended = True


class _Connection:
    """What `SSLSocket` and `SSLObject` wrap. No byte passes until the handshake has succeeded."""

    session, session_reused = None, False

    def __init__(self, context: "_SSLContext", server_side: bool, server_hostname: str | None) -> None:
        self.context, self.server_side, self.server_hostname = context, server_side, server_hostname
        # How users reach a program is the operator's choice.
        self._refusal: str | None = "" if server_side else None

    def do_handshake(self) -> None:
        if self._refusal is None:
            self._refusal = self._ask()
        if self._refusal:
            server = self.server_hostname or "its server"
            raise SSLError(SSL_ERROR_SSL, f"the program asked for TLS to {server}, but {self._refusal}")

    def read(self, count: int = 1024, buffer: Writable | None = None) -> bytes | int:
        if buffer is not None:
            buffer = memoryview(buffer).cast("B")
            count = count if 0 < count < len(buffer) else len(buffer)
        if count < 0:
            raise ValueError("size should not be negative")
        self.do_handshake()
        data = self._receive(count) if count else b""
        if buffer is None:
            return data
        buffer[: len(data)] = data
        return len(data)

    def write(self, data: bytes) -> int:
        self.do_handshake()
        return self._send(data)

    def _ask(self) -> str:
        raise NotImplementedError

    def _receive(self, count: int) -> bytes:
        raise NotImplementedError

    def _send(self, data: bytes) -> int:
        raise NotImplementedError

    cipher = compression = shared_ciphers = selected_alpn_protocol = version = verify_client_post_handshake = _nothing
    get_channel_binding = get_unverified_chain = get_verified_chain = _nothing


class _OverSocket(_Connection):
    def __init__(self, sock: socket.socket, context: "_SSLContext", server_side: bool, hostname: str | None) -> None:
        super().__init__(context, server_side, hostname)
        # The socket owns this, and must close as soon as it is dropped.
        self._socket = weakref.ref(sock)

    def shutdown(self) -> socket.socket:
        if (sock := self._socket()) is None:
            raise SSLError(SSL_ERROR_SSL, "the socket is gone")
        return sock

    def pending(self) -> int:
        return 0

    def getpeercert(self, binary_form: bool = False, /) -> dict[str, object] | None:
        """All that is known of it: the anchor has checked the name that was dialled. boto3 checks again."""
        if binary_form or self.server_side:
            return None
        self.do_handshake()
        address = self.shutdown().getpeername()[0]
        name = self.server_hostname or address
        try:
            is_dialled = any(found[4][0] == address for found in socket.getaddrinfo(name, None))
        except OSError:
            is_dialled = False
        kind = "IP Address" if name == address else "DNS"
        return {"subjectAltName": ((kind, name),) if is_dialled else ()}

    def _ask(self) -> str:
        return handshakes.refusal(self.shutdown())

    def _receive(self, count: int) -> bytes:
        try:
            return socket.socket.recv(self.shutdown(), count)
        except BlockingIOError:
            raise SSLWantReadError(SSL_ERROR_WANT_READ, "The operation did not complete (read)") from None

    def _send(self, data: bytes) -> int:
        try:
            return socket.socket.send(self.shutdown(), data)
        except BlockingIOError:
            raise SSLWantWriteError(SSL_ERROR_WANT_WRITE, "The operation did not complete (write)") from None


class _OverBuffers(_Connection):
    def __init__(
        self, incoming: MemoryBIO, outgoing: MemoryBIO, context: "_SSLContext", server_side: bool, hostname: str | None
    ) -> None:
        super().__init__(context, server_side, hostname)
        self._incoming, self._outgoing = incoming, outgoing
        self._hello: handshakes.Hello | None = None

    getpeercert = shutdown = _nothing

    def pending(self) -> int:
        return self._incoming.pending

    def _ask(self) -> str:
        if self._hello is None:
            self._hello = handshakes.Hello()
            self._outgoing.write(self._hello.message)
        while (refusal := self._hello.poll_refusal()) is None:
            if not (data := self._receive(self._hello.missing_bytes())):
                raise SSLEOFError(SSL_ERROR_EOF, "EOF occurred in violation of protocol")
            self._hello.handle_reply(data)
        return refusal

    def _receive(self, count: int) -> bytes:
        if not (data := self._incoming.read(count)) and not self._incoming.eof:
            raise SSLWantReadError(SSL_ERROR_WANT_READ, "The operation did not complete (read)")
        if self.server_side and handshakes.is_hello(data):
            raise SSLError(SSL_ERROR_SSL, "a program cannot speak TLS to itself on Driftwood")
        return data

    def _send(self, data: bytes) -> int:
        return self._outgoing.write(data)


class _Setting:
    """`ssl` reaches these through `super`, so each must be a descriptor."""

    def __init__(self, default: object) -> None:
        self._default = default

    def __set_name__(self, owner: type, name: str) -> None:
        self._key = f"_{name}_setting"

    def __get__(self, context: object, owner: type | None = None) -> object:
        return self if context is None else vars(context).get(self._key, self._default)

    def __set__(self, context: object, value: object) -> None:
        vars(context)[self._key] = value


class _SSLContext:
    protocol, options, verify_flags = _Setting(PROTOCOL_TLS), _Setting(0x82520050), _Setting(0x8000)
    verify_mode, minimum_version, maximum_version = _Setting(CERT_NONE), _Setting(771), _Setting(-1)
    _msg_callback = _Setting(None)
    check_hostname, post_handshake_auth, keylog_filename, sni_callback = False, False, None, None
    num_tickets, security_level, _host_flags = 2, 2, 0

    def __new__(cls, protocol: int, /) -> "_SSLContext":
        context = super().__new__(cls)
        vars(_SSLContext)["protocol"].__set__(context, protocol)
        if protocol == PROTOCOL_TLS_CLIENT:
            context.check_hostname, context.verify_mode = True, CERT_REQUIRED
        return context

    def _wrap_socket(
        self, sock: socket.socket, server_side: bool, server_hostname: str | None = None, **unused: object
    ) -> _Connection:
        return _OverSocket(sock, self, server_side, server_hostname)

    def _wrap_bio(
        self, incoming: MemoryBIO, outgoing: MemoryBIO, server_side: bool, server_hostname: str | None, **unused: object
    ) -> _Connection:
        return _OverBuffers(incoming, outgoing, self, server_side, server_hostname)

    def cert_store_stats(self) -> dict[str, int]:
        return {"x509": 0, "crl": 0, "x509_ca": 0}

    def session_stats(self) -> dict[str, int]:
        return {}

    def get_ca_certs(self, binary_form: bool = False) -> list[object]:
        return []

    def get_ciphers(self) -> list[object]:
        return []

    def set_psk_client_callback(self, *arguments: object, **options: object) -> None:
        raise NotImplementedError("the anchor speaks TLS, and knows no pre-shared keys")

    set_psk_server_callback = set_psk_client_callback
    load_cert_chain = load_dh_params = load_verify_locations = set_default_verify_paths = _nothing
    _set_alpn_protocols = set_ciphers = set_ecdh_curve = _nothing
