"""What the jobs work on: prose, a conversation in JSON, and a Git repository."""

import gzip
import itertools
import json
import random
import subprocess
from pathlib import Path

TEXT_BYTES, REPOSITORY_FILES = 2_000_000, 2_400


def write_inputs(folder: Path) -> None:
    if folder.exists():
        return
    folder.mkdir()
    draws = random.Random(1)
    syllables = [first + second for first in "bcdfglmnprst" for second in ["a", "e", "i", "o", "er", "an"]]
    words = ["".join(draws.choices(syllables, k=draws.randint(1, 4))) for _ in range(5000)]
    words[20::97] = ["café", "日本語", "2027-01-10", "ada@example.com"] * 13
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))

    def prose(size: int) -> str:
        return "".join(" ".join(draws.choices(words, cum_weights=weights, k=12)) + ".\n" for _ in range(size // 80))

    text = prose(TEXT_BYTES).encode()
    messages = [{"role": "user", "id": it, "score": it / 8 + 0.1, "content": prose(400), "tags": ["a", None]} for it in range(4000)]
    (folder / "text").write_bytes(text)
    (folder / "text.gz").write_bytes(gzip.compress(text, 6, mtime=0))
    (folder / "messages").write_bytes(json.dumps(messages, ensure_ascii=False).encode())

    repository = folder / "repository"
    for number in range(REPOSITORY_FILES):
        path = repository / f"src/{number % 60}/{number}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(prose(int(draws.lognormvariate(8, 1)) + 80).encode())
    author = ["-c", "user.name=Benchmark", "-c", "user.email=benchmark@example.com"]
    for step in (["init", "-qb", "main"], ["add", "."], [*author, "commit", "-qm", "Begin"], ["gc", "-q"]):
        subprocess.run(["git", *step], cwd=repository, check=True)
