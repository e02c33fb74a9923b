//! The files of `sdk/`, compiled into the binary.

/// Where each file is to be written, and its text.
pub type Tree = &'static [(&'static str, &'static str)];

/// A file from a directory of `sdk/`, to be written under the same name or under another.
macro_rules! file {
    ($dir:literal, $name:literal) => {
        file!($dir, $name => $name)
    };
    ($dir:literal, $name:literal => $destination:literal) => {
        ($destination, include_str!(concat!("../../../../sdk/", $dir, "/", $name)))
    };
}

pub const EVERY_TEMPLATE: Tree = &[
    file!("templates", "driftwood.toml"),
    file!("templates/go", "index.html"),
    file!("templates", "README.md"),
    file!("templates", "gitignore" => ".gitignore"),
];

pub const GO_TEMPLATE: Tree = &[
    file!("templates/go", "go.mod"),
    file!("templates/go", "go.sum"),
    file!("templates/go", "main.go"),
];

pub const PYTHON_TEMPLATE: Tree = &[
    file!("templates/python", "bodies.py"),
    file!("templates/python", "main.py"),
    file!("templates/python", "requirements.txt"),
];

/// The part of the manifest that names the template's variables.
pub const PYTHON_UPGRADE: &str = file!("templates/python", "upgrade.toml").1;

pub const TYPESCRIPT_TEMPLATE: Tree = &[
    file!("templates/typescript", "main.ts"),
    file!("templates/typescript", "package.json"),
    file!("templates/typescript", "tsconfig.json"),
    file!("js", "driftwood.d.ts"),
];

pub const TYPESCRIPT_UPGRADE: &str = file!("templates/typescript", "upgrade.toml").1;

pub const GO_SDK: Tree = &[
    file!("go", "build.go"),
    file!("go", "go.mod"),
    file!("go", "overlay.go"),
    file!("go", "std/internal/poll/directory.go"),
    file!("go", "std/internal/syscall/unix/permissions.go"),
    file!("go", "std/math/rand/source.go"),
    file!("go", "std/math/rand/v2/source.go"),
    file!("go", "std/net/dial.go"),
    file!("go", "std/net/encryption.go"),
    file!("go", "std/net/http/calls.go"),
    file!("go", "std/net/http/state.go"),
    file!("go", "std/net/http/timeouts.go"),
    file!("go", "std/net/http/tls.go"),
    file!("go", "std/net/listen.go"),
    file!("go", "std/net/lookup.go"),
    file!("go", "std/net/options.go"),
    file!("go", "std/os/files.go"),
    file!("go", "std/runtime/collector.go"),
    file!("go", "std/runtime/constants.go"),
    file!("go", "std/runtime/notes.go"),
    file!("go", "std/runtime/slices.go"),
    file!("go", "std/runtime/slices.s"),
    file!("go", "std/syscall/paths.go"),
    file!("go", "std/syscall/permissions.go"),
    file!("go", "std/time/local.go"),
];

pub const PYTHON_TOOLCHAIN: Tree = &[file!("python", "toolchain.txt")];

pub const PYTHON_SDK: Tree = &[
    file!("python", "build.py"),
    file!("python", "guest/_driftwood/__init__.py"),
    file!("python", "guest/_driftwood/absent.py"),
    file!("python", "guest/_driftwood/adapt.py"),
    file!("python", "guest/_driftwood/arrays.py"),
    file!("python", "guest/_driftwood/blocking.py"),
    file!("python", "guest/_driftwood/builtin.py"),
    file!("python", "guest/_driftwood/calls.py"),
    file!("python", "guest/_driftwood/carry/__init__.py"),
    file!("python", "guest/_driftwood/carry/adapting.py"),
    file!("python", "guest/_driftwood/carry/answers.py"),
    file!("python", "guest/_driftwood/carry/by_value.py"),
    file!("python", "guest/_driftwood/carry/fields.py"),
    file!("python", "guest/_driftwood/carry/giving.py"),
    file!("python", "guest/_driftwood/carry/hidden.py"),
    file!("python", "guest/_driftwood/carry/kinds.py"),
    file!("python", "guest/_driftwood/carry/packing.py"),
    file!("python", "guest/_driftwood/carry/parts.py"),
    file!("python", "guest/_driftwood/carry/pouring.py"),
    file!("python", "guest/_driftwood/carry/project.py"),
    file!("python", "guest/_driftwood/carry/rebuilding.py"),
    file!("python", "guest/_driftwood/carry/source.py"),
    file!("python", "guest/_driftwood/carry/spelling.py"),
    file!("python", "guest/_driftwood/carry/start.py"),
    file!("python", "guest/_driftwood/carry/stateless.py"),
    file!("python", "guest/_driftwood/carry/suspended.py"),
    file!("python", "guest/_driftwood/carry/taking.py"),
    file!("python", "guest/_driftwood/carry/unnamed.py"),
    file!("python", "guest/_driftwood/clocks.py"),
    file!("python", "guest/_driftwood/constants.py"),
    file!("python", "guest/_driftwood/draws.py"),
    file!("python", "guest/_driftwood/entropy.py"),
    file!("python", "guest/_driftwood/extensions.py"),
    file!("python", "guest/_driftwood/finalizers.py"),
    file!("python", "guest/_driftwood/greenlets.py"),
    file!("python", "guest/_driftwood/handshakes.py"),
    file!("python", "guest/_driftwood/hooks.py"),
    file!("python", "guest/_driftwood/imports.py"),
    file!("python", "guest/_driftwood/local_time.py"),
    file!("python", "guest/_driftwood/lookahead.py"),
    file!("python", "guest/_driftwood/pairs.py"),
    file!("python", "guest/_driftwood/permissions.py"),
    file!("python", "guest/_driftwood/plaintext.py"),
    file!("python", "guest/_driftwood/preload.py"),
    file!("python", "guest/_driftwood/quad.py"),
    file!("python", "guest/_driftwood/scheduler.py"),
    file!("python", "guest/_driftwood/share.py"),
    file!("python", "guest/_driftwood/signals.py"),
    file!("python", "guest/_driftwood/sqlite.py"),
    file!("python", "guest/_driftwood/strftime.py"),
    file!("python", "guest/_driftwood/threads.py"),
    file!("python", "guest/_driftwood/transports.py"),
    file!("python", "guest/_driftwood/upgrade.py"),
    file!("python", "guest/_driftwood/users.py"),
    file!("python", "guest/_driftwood/working_directory.py"),
    file!("python", "guest/_driftwood/zones.py"),
    file!("python", "guest/_driftwood_main.py"),
    file!("python", "host.py"),
    file!("python", "immortal.py"),
    file!("python", "install.py"),
    file!("python", "requirements.py"),
    file!("python", "reuse.py"),
    file!("python", "rust.py"),
    file!("python", "target_pip.py"),
    file!("python", "wit/deps/cli.wit"),
    file!("python", "wit/deps/host.wit"),
    file!("python", "wit/world.wit"),
];

pub const JS_TOOLCHAIN: Tree = &[file!("js", "package.json"), file!("js", "package-lock.json")];

pub const JS_SDK: Tree = &[
    file!("js", "build.js"),
    file!("js", "build/aws.js"),
    file!("js", "build/builtins.js"),
    file!("js", "build/calls.js"),
    file!("js", "build/classes.js"),
    file!("js", "build/closures.js"),
    file!("js", "build/collation.js"),
    file!("js", "build/collector.js"),
    file!("js", "build/engine.js"),
    file!("js", "build/features.js"),
    file!("js", "build/labels.js"),
    file!("js", "build/left-over-builds.js"),
    file!("js", "build/microtasks.js"),
    file!("js", "build/node-streams.js"),
    file!("js", "build/packages.js"),
    file!("js", "build/positions.js"),
    file!("js", "build/project.js"),
    file!("js", "build/promises.js"),
    file!("js", "build/rejections.js"),
    file!("js", "build/repairs.js"),
    file!("js", "build/rewrite.js"),
    file!("js", "build/runtime.js"),
    file!("js", "build/snapshot.js"),
    file!("js", "build/split.js"),
    file!("js", "build/transfers.js"),
    file!("js", "build/unicode.js"),
    file!("js", "build/variables.js"),
    file!("js", "build/words.js"),
    file!("js", "build/wrap.js"),
    file!("js", "build/zlib.js"),
    file!("js", "build/zones.js"),
    file!("js", "guest/abort.js"),
    file!("js", "guest/accept.js"),
    file!("js", "guest/blob.js"),
    file!("js", "guest/body.js"),
    file!("js", "guest/byte-streams.js"),
    file!("js", "guest/bytes.js"),
    file!("js", "guest/calls.js"),
    file!("js", "guest/carry/answers.js"),
    file!("js", "guest/carry/by-value.js"),
    file!("js", "guest/carry/enums.js"),
    file!("js", "guest/carry/giving.js"),
    file!("js", "guest/carry/matching.js"),
    file!("js", "guest/carry/names.js"),
    file!("js", "guest/carry/packing.js"),
    file!("js", "guest/carry/parts.js"),
    file!("js", "guest/carry/pending.js"),
    file!("js", "guest/carry/pouring.js"),
    file!("js", "guest/carry/request.js"),
    file!("js", "guest/carry/start.js"),
    file!("js", "guest/carry/stateless.js"),
    file!("js", "guest/carry/taking.js"),
    file!("js", "guest/codec.js"),
    file!("js", "guest/compression.js"),
    file!("js", "guest/connection.js"),
    file!("js", "guest/console.js"),
    file!("js", "guest/context.js"),
    file!("js", "guest/crypto/aes.js"),
    file!("js", "guest/crypto/algorithms.js"),
    file!("js", "guest/crypto/curves.js"),
    file!("js", "guest/crypto/der.js"),
    file!("js", "guest/crypto/formats.js"),
    file!("js", "guest/crypto/hashes.js"),
    file!("js", "guest/crypto/packages.js"),
    file!("js", "guest/crypto/rsa.js"),
    file!("js", "guest/crypto/subtle.js"),
    file!("js", "guest/crypto/web.js"),
    file!("js", "guest/date.js"),
    file!("js", "guest/deadlines.js"),
    file!("js", "guest/decompress.js"),
    file!("js", "guest/entry.js"),
    file!("js", "guest/fetch-errors.js"),
    file!("js", "guest/fetch.js"),
    file!("js", "guest/form-data.js"),
    file!("js", "guest/frames.js"),
    file!("js", "guest/garbage.js"),
    file!("js", "guest/globals.js"),
    file!("js", "guest/handshake.js"),
    file!("js", "guest/headers.js"),
    file!("js", "guest/hooks.d.ts"),
    file!("js", "guest/http.js"),
    file!("js", "guest/inflate.js"),
    file!("js", "guest/inspect.js"),
    file!("js", "guest/lifetime.js"),
    file!("js", "guest/listeners.js"),
    file!("js", "guest/locale.js"),
    file!("js", "guest/meta.js"),
    file!("js", "guest/node/async-hooks.js"),
    file!("js", "guest/node/buffer.js"),
    file!("js", "guest/node/callable.js"),
    file!("js", "guest/node/crypto.js"),
    file!("js", "guest/node/diagnostics-channel.js"),
    file!("js", "guest/node/dns.js"),
    file!("js", "guest/node/encodings.js"),
    file!("js", "guest/node/equality.js"),
    file!("js", "guest/node/errors.js"),
    file!("js", "guest/node/events.js"),
    file!("js", "guest/node/fs-paths.js"),
    file!("js", "guest/node/fs-promises.js"),
    file!("js", "guest/node/fs-storage.js"),
    file!("js", "guest/node/fs-streams.js"),
    file!("js", "guest/node/fs.js"),
    file!("js", "guest/node/http-agent.js"),
    file!("js", "guest/node/http-client.js"),
    file!("js", "guest/node/http-headers.js"),
    file!("js", "guest/node/http-incoming.js"),
    file!("js", "guest/node/http-outgoing.js"),
    file!("js", "guest/node/http-server.js"),
    file!("js", "guest/node/keys.js"),
    file!("js", "guest/node/modules.js"),
    file!("js", "guest/node/net-server.js"),
    file!("js", "guest/node/net.js"),
    file!("js", "guest/node/os.js"),
    file!("js", "guest/node/path.js"),
    file!("js", "guest/node/readline.js"),
    file!("js", "guest/node/signatures.js"),
    file!("js", "guest/node/stream.js"),
    file!("js", "guest/node/string-decoder.js"),
    file!("js", "guest/node/timers-promises.js"),
    file!("js", "guest/node/url.js"),
    file!("js", "guest/node/util.js"),
    file!("js", "guest/node/zlib.js"),
    file!("js", "guest/process.js"),
    file!("js", "guest/random.js"),
    file!("js", "guest/report.js"),
    file!("js", "guest/request.js"),
    file!("js", "guest/response.js"),
    file!("js", "guest/script.js"),
    file!("js", "guest/search.js"),
    file!("js", "guest/serve.js"),
    file!("js", "guest/stack.js"),
    file!("js", "guest/sort.js"),
    file!("js", "guest/state.js"),
    file!("js", "guest/streams.js"),
    file!("js", "guest/tcp.js"),
    file!("js", "guest/text/backreferences.js"),
    file!("js", "guest/text/case.js"),
    file!("js", "guest/text/collation.js"),
    file!("js", "guest/text/intl.js"),
    file!("js", "guest/text/made-code.js"),
    file!("js", "guest/text/needs-tables.js"),
    file!("js", "guest/text/normal-forms.js"),
    file!("js", "guest/text/patterns.js"),
    file!("js", "guest/text/regexp.js"),
    file!("js", "guest/text/table.js"),
    file!("js", "guest/ticks.js"),
    file!("js", "guest/timers.js"),
    file!("js", "guest/upload.js"),
    file!("js", "guest/websocket.js"),
    file!("js", "guest/zones.js"),
    file!("js", "prepare.js"),
    file!("js", "wit/deps/cli.wit"),
    file!("js", "wit/deps/clocks.wit"),
    file!("js", "wit/deps/io.wit"),
    file!("js", "wit/deps/sockets.wit"),
    file!("js", "wit/world.wit"),
];

#[cfg(test)]
mod tests {
    use std::path::{Path, PathBuf};

    use super::*;

    fn files_under(path: PathBuf) -> Vec<PathBuf> {
        match path.read_dir() {
            Ok(entries) => entries.flat_map(|it| files_under(it.unwrap().path())).collect(),
            Err(_) => vec![path],
        }
    }

    /// Go compiles without a missing one, and the lab builds its own guests from the repository.
    #[test]
    fn every_file_that_go_lays_over_its_library_is_in_the_binary() {
        let sdk = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../sdk/go");
        for file in files_under(sdk.join("std")) {
            assert!(GO_SDK.iter().any(|(name, _)| sdk.join(name) == file), "{file:?} is missing");
        }
    }
}
