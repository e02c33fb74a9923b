"""Under `make -j4`, rustc warns at length that it cannot reach the job server."""

import os
from pathlib import Path

import rust

rust.CACHE = here = Path.cwd()
(here / "lib/rustlib/src/rust/library").mkdir(parents=True)
(here / "rustc").write_text(f"#!/bin/sh\necho warning: {'no job server ' * 30} >&2\necho '{here}'\n")
(here / "rustc").chmod(0o755)
os.environ["PATH"] = str(here)
assert rust._rustc() == {}
