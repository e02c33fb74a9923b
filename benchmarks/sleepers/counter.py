"""The app that sleepers are made of."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from namespaces import Cluster

REPOSITORY = Path(__file__).resolve().parents[2]


def deploy(cluster: Cluster) -> None:
    source, work = Path(__file__).with_name("counter.c"), cluster.work
    zig = [f"{REPOSITORY}/.deps/known-issues/bin/python", "-m", "ziglang", "cc", "-O2", "-s"]
    caches = {f"ZIG_{it}_CACHE_DIR": f"{REPOSITORY}/target/zig" for it in ("GLOBAL", "LOCAL")}
    files = ["--target=wasm32-wasi", str(source), "-o", f"{work}/counter.wasm"]
    subprocess.run(zig + files, env=os.environ | caches, check=True)
    deploy_release(cluster)


def deploy_release(cluster: Cluster, app: str = "counter", flags: Sequence[str] = (), **env: str) -> None:
    """The same module. Another environment makes it new code."""
    lines = [f'name = "{app}"', 'module = "counter.wasm"', *(f'env.{k} = "{env[k]}"' for k in env)]
    manifest = cluster.work / "app.toml"
    manifest.write_text("\n".join(lines))
    subprocess.run([cluster.binary, "deploy", manifest, *flags], env=cluster.env, check=True)
