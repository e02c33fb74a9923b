"""A dependency's manifests may be in a newer TOML than Python reads, and are not the author's to correct."""

from pathlib import Path

import rust

NEWER = 'serde = {\n  version = "1",\n}\n'

here = Path.cwd()
manifest = here / "Cargo.toml"
for start, added in [("", "\n[workspace]\n"), ("[workspace.package]\n", ""), ("[ workspace ]\n", "")]:
    manifest.write_text(text := f"{start}[dependencies]\n{NEWER}")
    rust._make_workspace(here, manifest)
    assert manifest.read_text() == text + added

(here / "pyproject.toml").write_text("[tool")
try:
    rust._crate(here)
except rust.Failure as failure:
    assert "its pyproject.toml" in str(failure)
else:
    raise AssertionError("it was read")
