"""Reads a project's dependencies, from whichever file it keeps them in, as pip's requirements."""

import re
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from host import read_text, read_toml

# A name with versions or a remote address, and markers. pip takes a name that ends like an archive's for a path.
FROM_ELSEWHERE = re.compile(
    r"""(?![^@;]*\.(whl|zip|tar|tgz|tbz|txz|tlz)\b)
        \w [\w.,\[\]()<>=!~*+\s-]* (@ \s* (\w+\+)?(https?|ssh|git)://[^\s$]+ \s*)? (;[^$]*)?""",
    re.VERBOSE | re.IGNORECASE,
)


class Requirements(NamedTuple):
    wanted: str
    constraints: str = ""

    def is_self_contained(self):
        """A path, an included file or a variable can change while the text does not."""
        text = re.sub(r"(^|\s)#.*|--hash[= ]\S+|\\$", "", self.wanted + "\n" + self.constraints, flags=re.MULTILINE)
        return all(FROM_ELSEWHERE.fullmatch(line.strip()) for line in text.splitlines() if line.strip())


def read(project):
    listing, pyproject, lock = (project / name for name in ("requirements.txt", "pyproject.toml", "uv.lock"))
    if listing.exists():
        return Requirements(read_text(listing))
    if not pyproject.exists():
        return Requirements("")
    wanted = read_toml(pyproject).get("project", {}).get("dependencies", [])
    locked = read_toml(lock).get("package", []) if lock.exists() else []
    # The lock covers every platform and every group, so it says which versions and not which packages.
    pins = [pin for package in locked if (pin := _pin(package, project))]
    return Requirements("\n".join(wanted), "\n".join(pins))


def _pin(package, project):
    name, source = package["name"], package["source"]
    path = next((source[kind] for kind in ("editable", "virtual", "directory", "path") if kind in source), None)
    if path == ".":
        return None
    if path:
        pin = f"{name} @ {Path(project, path).resolve().as_uri()}"
    elif "git" in source:
        url = urlsplit(source["git"])
        subdirectory = re.search(r"subdirectory=[^&]*", url.query)
        pin = f"{name} @ git+{url.scheme}://{url.netloc}{url.path}@{url.fragment}"
        pin += f"#{subdirectory[0]}" if subdirectory else ""
    elif "url" in source:
        pin = f"{name} @ {source['url']}"
    else:
        pin = f"{name}=={package['version']}"
    # A package that is locked at several versions says where each applies.
    markers = " or ".join(f"({marker})" for marker in package.get("resolution-markers", []))
    return f"{pin} ; {markers}" if markers else pin
