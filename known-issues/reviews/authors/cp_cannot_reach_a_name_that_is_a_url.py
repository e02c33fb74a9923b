"""A program's name has "://" in it, as it does with `name_claim = "sub"` and a provider whose subjects are URLs. `driftwood cp` copies a file to it.

Promise: docs/names.md: a name is "any text without control characters", and "Commands take `APP/NAME`, with nothing encoded".
Expected: the file is copied, as `logs`, `ticket` and `stop` find the program.
Got: "there is no program `app/https`".
Cause: crates/driftwood/src/commands/client/cp/mod.rs:58 splits at the first ":/". Takes about 40 s.
"""

from _apps import WORKSPACE, build, lib, scratch

NAME = "app/https://login.example.com/users/42"
project = build(
    {
        "go.mod": "module app\ngo 1.26\n",
        "main.go": 'package main\n\nimport "time"\n\nfunc main() { time.Sleep(time.Hour) }\n',
    },
    WORKSPACE,
)
folder = scratch("files")
with open(f"{folder}/in", "w") as file:
    file.write("kept")
with lib.Cluster() as c:
    c.dw("deploy", project)
    c.dw("start", "app", "--name", NAME)
    try:
        c.dw("cp", f"{folder}/in", f"{NAME}:/workspace/a")
        c.dw("cp", f"{NAME}:/workspace/a", f"{folder}/out")
    except RuntimeError as error:
        lib.broken(" ".join(str(error).split("): ")[-1].split()))
lib.held("it was copied") if open(f"{folder}/out").read() == "kept" else lib.broken(
    "another file came back"
)
