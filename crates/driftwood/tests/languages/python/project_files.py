"""Which of a project's files a build gives to programs, and which of its imports are libraries."""

import contextlib
import io
from pathlib import Path

import build
from guest._driftwood import imports

FILES = {
    "main.py": "import sys\nsys.path.insert(0, 'src')\nfrom shop import cart\nimport absent",
    "src/shop/__init__.py": "",
    "src/shop/cart.py": "import json",
    "config/cluster.json": "{}",
    "local/cluster.json": "{}",
    "local/secrets.key": "",
    "tools/filter.wasm": "",
    "app.wasm": "",
}
for name, text in FILES.items():
    Path("project", name).parent.mkdir(parents=True, exist_ok=True)
    Path("project", name).write_text(text)

with contextlib.redirect_stdout(io.StringIO()) as said:
    build.copy(Path("project"), Path("app"))
left_out = [it for it in FILES if not Path("app", it).exists()]
assert left_out == list(FILES)[4:], left_out
assert sorted(said.getvalue().split("`")[1::2]) == ["local", "tools/filter.wasm"], said.getvalue()

found = [module for module, _, _ in imports.of_libraries(Path("app"), lambda it: it in ("sys", "json"))]
assert found == ["sys", "absent", "json"], found
