//! Native extensions, what cannot be had, and what the build must not share between programs.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use driftwood_lab::once_per_run;

use crate::project::{Project, output};

const REQUIREMENTS: &str = r#"
./.library
cryptography==51.0.1
greenlet==3.5.6
iminuit==2.33.0
numpy==2.6.0
pydantic==2.14.4
pyyaml==6.0.5
uuid-utils==1.3.0
xxhash==4.1.0
six==1.17.0; python_version >= "3.14"
sniffio==1.3.1; sys_platform == "wasi"
idna; sys_platform == "linux" or sys_platform == "emscripten"
colorama; platform_machine != "wasm32"
"#;

/// A dependency of the project. Its own modules would not be run by the build.
const LIBRARY: [(&str, &str); 18] = [
    ("alias", "from constant import KEY"),
    (
        "background",
        "import queue, threading\nrequests, answers = queue.Queue(), queue.Queue()\n\
         def work():\n while True: answers.put(requests.get() + 1)\n\
         thread = threading.Thread(target=work, daemon=True)\nthread.start()",
    ),
    ("calendared", "import time\nTIME = time.localtime()"),
    ("constant", "import os\nKEY = os.urandom(16)\nimport alias"),
    ("dated", "from datetime import datetime\nSTAMP = datetime.now().strftime('%S%f')[::-1]"),
    ("derived", "import signer\nDIGEST = signer.sign()"),
    ("signer", "import secrets\nSALT = secrets.token_bytes()\ndef sign(): return SALT.hex()"),
    ("generators", "from random import Random\nUNSEEDED, SEEDED = Random(), Random(7)"),
    ("indirect", "import random, sampled\nNUMBER = random.random()"),
    ("large", "TABLE = bytearray(128 << 20)"),
    ("moment", "import time\nSTARTED = time.monotonic()"),
    ("native", "import uuid_utils\nID = str(uuid_utils.uuid4())"),
    ("sampled", "import numpy.random\nNUMBER = numpy.random.random()"),
    ("secret", "import os\nKEY = os.urandom(16)"),
    ("timed", "import random\nfrom time import time_ns\nGENERATOR = random.Random(time_ns())"),
    ("today", "from datetime import date\nDAY = date.today()"),
    ("used", "import secret\nDIGEST = secret.KEY.hex()"),
    (
        "needs_native",
        "import ctypes\nfrom cryptography.fernet import Fernet\n\
         from cryptography.hazmat import backends\nBACKEND = backends.default_backend()\n\
         try:\n from cryptography import x509\nexcept ImportError:\n HAS_FALLEN_BACK = True\n\
         encrypt, load = lambda: Fernet(b'key'), lambda: ctypes.CDLL(None)",
    ),
];

/// Runs the script that its argument names. The imports are for the build to see.
const MAIN: &str = "import runpy, sys\nrunpy.run_module(sys.argv[1])\nsys.exit()\n\
    import oversized, entropy, extensions, threads";

fn build() -> Result<Project> {
    let project = Project::bare("python", "main.py", MAIN)?;
    project.write("entropy.py", include_str!("entropy.py"))?;
    project.write("extensions.py", include_str!("extensions.py"))?;
    // The build gets to this last. It has to succeed, though it cannot save that much.
    project.write("oversized.py", "import large")?;
    project.write("threads.py", include_str!("threads.py"))?;
    project.write("requirements.txt", REQUIREMENTS)?;
    project.write(".library/pyproject.toml", "[project]\nname = 'library'\nversion = '1'")?;
    for (module, source) in LIBRARY {
        project.write(&format!(".library/src/{module}.py"), source)?;
    }
    project.build()?;
    Ok(project)
}

/// What each script printed, or its complaint, from one build. `entropy` is run twice.
static OUTCOMES: LazyLock<Result<[Result<String, String>; 4]>> =
    LazyLock::new(|| once_per_run("python-libraries", outcomes));

fn outcomes() -> Result<[Result<String, String>; 4]> {
    let project = build()?;
    let run = |script| output(project.driftwood().args(["run", "agent/agent.wasm", "--", script]));
    Ok(["extensions", "threads", "entropy", "entropy"]
        .map(|it| run(it).map_err(|it| it.to_string())))
}

#[track_caller]
fn printed(index: usize) -> &'static str {
    OUTCOMES.as_ref().unwrap()[index].as_ref().unwrap()
}

mod longest {
    use super::*;

    #[test]
    fn extensions_work_or_fail_loudly_and_dependencies_are_chosen_for_the_target() {
        printed(0);
    }
}

#[test]
fn threads_take_turns_whenever_one_waits() {
    assert_eq!(printed(1), "the last thread\nthe end\n");
}

#[test]
fn no_two_programs_share_what_a_library_drew_at_random_during_the_build() -> Result<()> {
    let [first, second] = [2, 3].map(|index| {
        BTreeMap::from_iter(printed(index).lines().filter_map(|line| line.rsplit_once(' ')))
    });
    assert_eq!(first.len(), 15);
    for (what, value) in first {
        assert_ne!(value, *second.get(what).context("the runs differ in their lines")?, "{what}");
    }
    Ok(())
}
