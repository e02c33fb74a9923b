"""The agents and the load generator, built once for each version of their sources."""

import hashlib
import os
import shutil
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
AGENTS = {"go": REPOSITORY / "crates/lab/harness", "python": HERE / "agent"}


def agent(binary: Path, language: str) -> Path:
    """Each binary builds its own, since the SDK is part of it."""
    manifest = 'name = "agent"\nmodule = "agent.wasm"\n'
    return _built(AGENTS[language], "agent.wasm", [str(binary), "build", "."], manifest)


def users() -> Path:
    return _built(HERE / "users", "users", ["go", "build", "-o", "users", "."])


def _built(source: Path, product: str, command: list[str], manifest: str = "") -> Path:
    files = sorted(it for it in source.iterdir() if it.is_file())
    digest = hashlib.sha256(command[0].encode() + b"".join(it.read_bytes() for it in files))
    folder = REPOSITORY / "target/overload" / f"{source.name}-{digest.hexdigest()[:12]}"
    if not (folder / product).exists():
        shutil.copytree(source, folder, dirs_exist_ok=True)
        if manifest:
            (folder / "driftwood.toml").write_text(manifest)
        toolchains = {"DRIFTWOOD_TOOLCHAINS": str(REPOSITORY / ".deps/toolchains")}
        subprocess.run(command, cwd=folder, env=toolchains | dict(os.environ), check=True)
    return folder / product
