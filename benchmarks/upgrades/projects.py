"""The agents' projects: a template and two frameworks in each language, with no handlers and no `[upgrade]`."""

import os
import re
import shutil
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
TESTS = REPOSITORY / "crates/driftwood/tests/languages"
PACKAGES = [TESTS / "typescript/frameworks" / it for it in ("package.json", "package-lock.json", ".npmrc")]

# By language and app: the main file, unless it is the template's, and the files that list its packages.
APPS: dict[str, dict[str, tuple[str | None, list[Path]]]] = {
    "python": {
        "template": (None, []),
        "langgraph": ("on_langgraph.py", [TESTS / "python/with_rust/requirements.txt"]),
        "openai-agents": ("on_openai_agents.py", [TESTS / "python/with_wheels/requirements.txt"]),
    },
    "typescript": {
        "template": (None, [REPOSITORY / "deps/guests/package-lock.json"]),
        "langgraph": ("on-langgraph.ts", PACKAGES),
        "vercel-ai": ("on-vercel-ai.ts", PACKAGES),
    },
}

# With FATAL in its environment, the new code exits as it ends its second turn.
ENDINGS = {
    "python": """import os
turns_here = []
def ending():
    if turns_here and "FATAL" in os.environ:
        os._exit(3)
    turns_here.append(1)
    return "new"
""",
    "typescript": """let turns_here = 0;
function ending() {
  if (turns_here++ && process.env.FATAL) process.exit(3);
  return "new";
}
""",
}


def build(binary: Path, work: Path, language: str, app: str) -> Path:
    """Leaves old.wasm and new.wasm, whose only difference is that it has the language's ending."""
    folder, (source, listings) = work / f"{language}-{app}", APPS[language][app]
    if (folder / "new.wasm").exists():
        return folder
    env = {"DRIFTWOOD_TOOLCHAINS": str(REPOSITORY / ".deps/toolchains")} | dict(os.environ)
    shutil.rmtree(folder, ignore_errors=True)
    subprocess.run([binary, "new", "--lang", language, folder], check=True, capture_output=True)
    main = next(folder.glob("main.*"))
    for listing in listings:
        shutil.copy(listing, folder)
    old = (HERE / "agents" / source if source else main).read_text()
    new, count = re.subn(r'"done"\)', '"done", ending())', old)
    if count != 1 or re.search("driftwood_save|saveState", old):
        raise RuntimeError(f"{main} has handlers, or no one place that ends a turn")
    for name, text in [("old", old), ("new", ENDINGS[language] + new)]:
        main.write_text(text)
        subprocess.run([binary, "build", folder], check=True, env=env)
        (folder / f"{folder.name}.wasm").rename(folder / f"{name}.wasm")
    return folder


def manifest(folder: Path, app: str, code: str, model: str, section: str, flag: str) -> Path:
    """`flag` is one more variable of the environment."""
    path = folder / f".{code}.toml"
    env = f'[env]\nOPENAI_API_KEY = "unused"\nOPENAI_BASE_URL = "{model}/v1"\n{flag} = "1"\n'
    path.write_text(f'name = "{app}"\nmodule = "{code}.wasm"\n{env}[[egress]]\nto = "{model}"\n{section}')
    return path
