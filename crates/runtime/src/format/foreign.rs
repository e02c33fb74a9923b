//! How other crates' types are stored as part of a program.

use std::net::{IpAddr, SocketAddr};

use driftwood_continuation::{Continuation, Dormant, Frame, Value};
use driftwood_http::websocket::Messages;
use driftwood_http::{Body, Chunking};
use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::copy::{Change, Piece};
use driftwood_protocol::stream::{
    Digest, Ending, Failure, Opening, Progress, Receiver, ReceiverState, Sender, SenderState,
};
use driftwood_protocol::{
    Boot, EgressRule, FileLimits, FormatLevel, JournalMode, ModuleHash, Offset, ProgramId, Resume,
    Retry, Scheme, Serial, Spec, StreamId, Target,
};

use super::{Convert, Malformed, convert, stored};

convert!(struct Continuation as stored::Continuation { frames, dormant, globals, tables });
convert!(struct Dormant<Value> as stored::Dormant { frames, depth });
convert!(struct Frame<Value> as stored::Frame { shape, function, site, values });
convert!(enum Value as stored::Value {
    I32(n), I64(n), F32(bits), F64(bits), V128(bytes), Func(place), NullFunc, NullExtern,
});

convert!(enum Body as stored::Framing { Sized(left), Chunked(next), UntilClose });
convert!(enum Chunking as stored::Chunking {
    Size(size), Padding(size), Extension(size), SizeLf(size), Data(left), DataCr, DataLf,
    TrailerStart, Trailer, TrailerLf, LastLf, Nothing,
});

convert!(struct Messages as stored::Messages { header, payload_bytes, is_fragmented, is_closed });

convert!(struct Boot(u64));
convert!(struct FormatLevel(u8));
convert!(struct Offset(u64));
convert!(struct ProgramId(u64));
convert!(struct Digest(u32));
convert!(struct ModuleHash(String));

convert!(struct Spec as stored::Spec {
    id, uid, name, app, module, args, env, edits, memory_bytes, journal, max_delay_ms, egress,
    predecessor,
} without { resume_ms, own_env, file_limits, history, code_revision });
convert!(enum Change as stored::Change {
    Directory, Symlink(target), Piece(piece), DirectoryWithMode(mode),
});
convert!(struct Piece as stored::FilePiece { version, size, mode, offset, bytes });
convert!(struct FileLimits as stored::FileLimits { tmp_bytes, workspace_bytes });
convert!(enum JournalMode as stored::JournalMode { Pipelined, Strict });
convert!(struct EgressRule as stored::EgressRule { to, retry, headers, allow, public_only, resume });
convert!(struct EgressRule as stored::RuleWithoutResume {
    to, retry, headers, allow, public_only,
} without { resume });
convert!(enum Resume as stored::Resume { OpenaiResponses, GeminiInteractions, LastEventId });
convert!(struct Target as stored::Target { scheme, host, port });
convert!(enum Scheme as stored::Scheme { Http, Https, Tcp, Tls });
convert!(enum Retry as stored::Retry { Default, Never, Idempotent });

convert!(struct StreamId as stored::StreamId { anchor, serial });
convert!(enum Serial as stored::Serial { Ingress(number), Egress(number) });
convert!(enum Opening as stored::Opening {
    Ingress, Raw(rule), Effect { rule, key, attempt, is_only_attempt, interface, follow_up },
    FromParent { key, attempt, interface }, Resumable { claim, request },
});
convert!(enum FollowUp as stored::FollowUp { Resume { id, cursor }, Cancel { id, cursor } });
convert!(enum Ending as stored::Ending { Clean, Broken(failure) });
convert!(enum Failure as stored::Failure { Unreachable, PeerLost, Aborted, AnchorLost, Unknown });
convert!(struct Progress as stored::Progress { offset, digest });
convert!(struct SenderState as stored::Sender { acknowledged, kept, end, stopped });
convert!(struct ReceiverState as stored::Receiver { received, unread, ending, stopped });

impl Convert<stored::Sender> for Sender {
    fn store(&self) -> stored::Sender {
        self.state().store()
    }

    fn load(stored: stored::Sender) -> Result<Self, Malformed> {
        Self::restore(SenderState::load(stored)?)
            .ok_or(Malformed("a stream's output does not end where its bytes do"))
    }
}

impl Convert<stored::Receiver> for Receiver {
    fn store(&self) -> stored::Receiver {
        self.state().store()
    }

    fn load(stored: stored::Receiver) -> Result<Self, Malformed> {
        ReceiverState::load(stored).map(Self::restore)
    }
}

impl Convert<stored::IpAddress> for IpAddr {
    fn store(&self) -> stored::IpAddress {
        match self {
            Self::V4(ip) => stored::IpAddress::V4(ip.octets()),
            Self::V6(ip) => stored::IpAddress::V6(ip.octets()),
        }
    }

    fn load(stored: stored::IpAddress) -> Result<Self, Malformed> {
        Ok(match stored {
            stored::IpAddress::V4(octets) => octets.into(),
            stored::IpAddress::V6(octets) => octets.into(),
        })
    }
}

impl Convert<stored::SocketAddress> for SocketAddr {
    fn store(&self) -> stored::SocketAddress {
        stored::SocketAddress { ip: self.ip().store(), port: self.port() }
    }

    fn load(stored: stored::SocketAddress) -> Result<Self, Malformed> {
        Ok(Self::new(IpAddr::load(stored.ip)?, stored.port))
    }
}
