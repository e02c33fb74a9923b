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
    file!("templates", "README.md"),
    file!("templates", "gitignore" => ".gitignore"),
];

pub const GO_TEMPLATE: Tree = &[
    file!("templates/go", "go.mod"),
    file!("templates/go", "go.sum"),
    file!("templates/go", "main.go"),
];

pub const PYTHON_TEMPLATE: Tree =
    &[file!("templates/python", "main.py"), file!("templates/python", "requirements.txt")];

pub const TYPESCRIPT_TEMPLATE: Tree = &[
    file!("templates/typescript", "main.ts"),
    file!("templates/typescript", "package.json"),
    file!("templates/typescript", "tsconfig.json"),
    file!("js", "driftwood.d.ts"),
];

pub const GO_SDK: Tree = &[
    file!("go", "build.go"),
    file!("go", "go.mod"),
    file!("go", "overlay.go"),
    file!("go", "std/net/dial.go"),
    file!("go", "std/net/http/tls.go"),
    file!("go", "std/net/listen.go"),
    file!("go", "std/net/lookup.go"),
    file!("go", "std/net/options.go"),
];

pub const PYTHON_TOOLCHAIN: Tree = &[file!("python", "toolchain.txt")];

pub const PYTHON_SDK: Tree = &[
    file!("python", "build.py"),
    file!("python", "guest/_driftwood/__init__.py"),
    file!("python", "guest/_driftwood/adapt.py"),
    file!("python", "guest/_driftwood/libraries.py"),
    file!("python", "guest/_driftwood/plaintext.py"),
    file!("python", "guest/_driftwood/preload.py"),
    file!("python", "guest/_driftwood/share.py"),
    file!("python", "guest/_driftwood_main.py"),
    file!("python", "guest/jiter.py"),
    file!("python", "immortal.py"),
    file!("python", "wit/deps/cli.wit"),
    file!("python", "wit/world.wit"),
];

pub const JS_TOOLCHAIN: Tree = &[file!("js", "package.json"), file!("js", "package-lock.json")];

pub const JS_SDK: Tree = &[
    file!("js", "build.js"),
    file!("js", "collector.js"),
    file!("js", "guest/abort.js"),
    file!("js", "guest/connection.js"),
    file!("js", "guest/entry.js"),
    file!("js", "guest/fetch.js"),
    file!("js", "guest/frames.js"),
    file!("js", "guest/globals.js"),
    file!("js", "guest/lifetime.js"),
    file!("js", "guest/report.js"),
    file!("js", "guest/request.js"),
    file!("js", "guest/serve.js"),
    file!("js", "guest/websocket.js"),
    file!("js", "repairs.js"),
    file!("js", "wit/deps/cli.wit"),
    file!("js", "wit/deps/clocks.wit"),
    file!("js", "wit/world.wit"),
];
