"""Stands in for `ssl`, and encrypts nothing.

The anchor adds TLS wherever the manifest's rule says `https://` or `tls://`, so a library that
believes it has wrapped a connection must go on speaking plaintext. Certificates are for the anchor
to check, and every setting about them is accepted and ignored.
"""

import enum
from types import SimpleNamespace

# With any other beginning, urllib3 asks for the certificate in order to check it itself.
OPENSSL_VERSION = "OpenSSL 3.0.0 (absent: the anchor speaks TLS)"
OPENSSL_VERSION_INFO = (3, 0, 0, 0, 0)
OPENSSL_VERSION_NUMBER = 0x30000000
HAS_SNI = HAS_ALPN = HAS_TLSv1_3 = HAS_NEVER_CHECK_COMMON_NAME = True

VerifyMode = enum.IntEnum("VerifyMode", "CERT_NONE CERT_OPTIONAL CERT_REQUIRED", start=0)
CERT_NONE, CERT_OPTIONAL, CERT_REQUIRED = VerifyMode
Purpose = enum.Enum("Purpose", "SERVER_AUTH CLIENT_AUTH")
TLSVersion = enum.IntEnum("TLSVersion", "MINIMUM_SUPPORTED SSLv3 TLSv1 TLSv1_1 TLSv1_2 TLSv1_3 MAXIMUM_SUPPORTED")
PROTOCOL_TLS = PROTOCOL_SSLv23 = 2
PROTOCOL_TLS_CLIENT, PROTOCOL_TLS_SERVER = 16, 17
OP_ALL = OP_NO_COMPRESSION = OP_NO_TICKET = OP_NO_SSLv2 = OP_NO_SSLv3 = OP_NO_TLSv1 = OP_NO_TLSv1_1 = 0
VERIFY_X509_PARTIAL_CHAIN = VERIFY_X509_STRICT = 0


class SSLError(OSError): ...
class SSLEOFError(SSLError): ...
class SSLSyscallError(SSLError): ...
class SSLWantReadError(SSLError): ...
class SSLWantWriteError(SSLError): ...
class SSLZeroReturnError(SSLError): ...
class SSLCertVerificationError(SSLError, ValueError): ...
class SSLSession: ...
class SSLSocket: ...


CertificateError = SSLCertVerificationError


def _nothing(*arguments, **options):
    return None


class MemoryBIO:
    def __init__(self):
        self._bytes = b""
        self._ended = False

    @property
    def pending(self):
        return len(self._bytes)

    @property
    def eof(self):
        return self._ended and not self._bytes

    def read(self, count=-1):
        count = len(self._bytes) if count < 0 else count
        head, self._bytes = self._bytes[:count], self._bytes[count:]
        return head

    def write(self, data):
        if self._ended:
            raise SSLError("cannot write() after write_eof()")
        self._bytes += memoryview(data)
        return memoryview(data).nbytes

    def write_eof(self):
        self._ended = True


class SSLObject:
    def __init__(self, context, incoming, outgoing, server_side, server_hostname):
        self.context, self.server_side, self.server_hostname = context, server_side, server_hostname
        self._incoming = incoming
        self.write = outgoing.write

    def read(self, count=1024, buffer=None):
        if buffer is not None:
            buffer = memoryview(buffer).cast("B")
            count = count if 0 < count < len(buffer) else len(buffer)
        if count < 0:
            raise ValueError("size should not be negative")
        data = self._incoming.read(count)
        if count and not data and not self._incoming.eof:
            raise SSLWantReadError
        if buffer is None:
            return data
        buffer[: len(data)] = data
        return len(data)

    def pending(self):
        return self._incoming.pending

    do_handshake = unwrap = version = cipher = shared_ciphers = compression = _nothing
    getpeercert = get_channel_binding = selected_alpn_protocol = _nothing


class SSLContext:
    check_hostname, verify_mode, verify_flags, options = True, CERT_REQUIRED, 0, 0
    minimum_version, maximum_version = TLSVersion.TLSv1_2, TLSVersion.MAXIMUM_SUPPORTED
    post_handshake_auth = keylog_filename = None

    def __init__(self, protocol=PROTOCOL_TLS_CLIENT):
        self.protocol = protocol

    def wrap_socket(self, sock, *arguments, **options):
        return sock

    def wrap_bio(self, incoming, outgoing, server_side=False, server_hostname=None, session=None):
        return SSLObject(self, incoming, outgoing, server_side, server_hostname)

    load_cert_chain = load_default_certs = load_verify_locations = set_default_verify_paths = _nothing
    set_alpn_protocols = set_ciphers = _nothing


def get_default_verify_paths():
    return SimpleNamespace(cafile=None, capath=None, openssl_cafile="", openssl_capath="")


def create_default_context(*arguments, **options):
    return SSLContext()


_create_default_https_context = _create_unverified_context = create_default_context
