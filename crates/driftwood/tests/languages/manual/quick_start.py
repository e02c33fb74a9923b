"""Follows docs/quick-start.md in one shell. Then tries the same agent on Bedrock's and Vertex's manifests."""

import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from rig import REPOSITORY, SERVICE, blocks, cli, program, received, until


class Process:
    """One that is talked to in lines, and killed with its children at the end."""

    def __init__(self, *command: str) -> None:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(command, text=True, bufsize=1, start_new_session=True, **pipes)
        self.lines: list[str] = []
        threading.Thread(target=lambda: [self.lines.append(it) for it in self.process.stdout], daemon=True).start()

    def __enter__(self) -> "Process":
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)

    def say(self, text: str) -> None:
        self.lines.clear()
        print(text, file=self.process.stdin)


class Shell(Process):
    def run(self, script: str) -> str:
        self.say(f"{script}echo finished")
        # A first build may take many minutes on a busy machine. nextest ends one that hangs.
        while "finished\n" not in self.lines:
            assert self.process.poll() is None, f"this failed:\n{script}"
            time.sleep(0.05)
        return "".join(self.lines)


class User(Process):
    def answer(self) -> str:
        until("the answer's end", lambda: any('"done"' in it for it in self.lines))
        return "".join(json.loads(it)["text"] for it in self.lines).strip()

    def ask(self, question: str) -> str:
        self.say(question)
        return self.answer()


def follow_the_page(shell: Shell, port: int) -> None:
    scripts = [it.replace("11434", str(port)) for it in blocks("docs/quick-start.md", "sh")]
    _compile, up, new, model, start, connect, kill, look, trace, fix, roll_back, down = scripts
    shell.run(up + new)
    manifest = Path("agent/driftwood.toml")
    manifest.write_text(manifest.read_text().replace("11434", str(port)))
    shell.run(model.replace(".py &", f".py {port} &") + start)

    with User(*connect.split()) as user:
        first = program("mine")["executor"]
        user.say("count to 40")
        until("the first number", lambda: len(user.lines) > 1)
        shell.run(kill)
        assert user.answer() == "Question 1 was: count to 40 " + " ".join(str(it + 1) for it in range(40))
        until("the failover", lambda: program("mine")["executor"] not in (first, None))
        shell.run(look)

        turns = json.loads(cli("trace", "mine", "--json"))
        [called] = [it["turn"] for it in turns if it["calls"]]
        shown = shell.run(trace.replace("--turn 2", f"--turn {called}"))
        assert '"messages":[{"role":"user","content":"count to 40"}]' in shown, shown

        shell.run(fix)
        assert user.ask("hello") == "I was told: Be brief. Question 2 was: hello"
        shell.run(roll_back)
        assert user.ask("hello") == "Question 3 was: hello"

    try_the_clouds(shell)
    try_the_readme()
    shell.run(down)


def try_the_clouds(shell: Shell) -> None:
    bedrock, vertex = [it for it in blocks("docs/agents/recipes.md", "toml") if "OPENAI_BASE_URL" in it]
    [refresh] = blocks("docs/agents/recipes.md", "sh")
    for name, section, path, set_secret in [
        ("bedrock", bedrock, "/openai/v1", "driftwood secret set BEDROCK_KEY $token\n"),
        ("vertex", vertex, "/v1/projects/PROJECT/locations/global/endpoints/openapi", refresh),
    ]:
        section = re.sub(r'https://[^/"]+', SERVICE, section)
        Path(f"agent/{name}.toml").write_text(f"name = '{name}'\nmodule = 'agent.wasm'\n{section}")
        shell.run(f"gcloud() {{ echo $token; }}; token=first\n{set_secret}")
        cli("deploy", f"agent/{name}.toml")
        cli("start", name, "--name", name)
        with User("driftwood", "connect", name) as user:
            assert user.ask("hello") == "Good day."
            shell.run(f"token=second\n{set_secret}")
            assert user.ask("hello") == "Good day."
        keys = [it.headers["Authorization"] for it in received(f"{path}/chat/completions")]
        assert keys == ["Bearer first", "Bearer second"], keys


def try_the_readme() -> None:
    Path("agent/readme.py").write_text(blocks("README.md", "python")[0])
    # That import never returns. The template's own stay, so that the interpreter is not compiled again.
    main = Path("agent/main.py")
    main.write_text("import readme\n" + main.read_text())
    cli("build", "agent")
    cli("deploy", "agent/bedrock.toml")
    cli("start", "bedrock", "--name", "readme")
    with User("driftwood", "connect", "readme") as user:
        user.say("hello")
        until("the answer", lambda: user.lines == ["Good day.\n"])


Path(".driftwood").symlink_to(os.environ["DRIFTWOOD_DIR"])
Path("examples").symlink_to(REPOSITORY / "examples")
# While this is bound and not listening, the port goes to nobody who asks for a free one.
with socket.socket() as reservation, Shell("bash", "-e", "-o", "pipefail") as shell:
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    follow_the_page(shell, reservation.getsockname()[1])
