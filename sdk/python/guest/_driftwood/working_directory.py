"""Makes the working directory a directory, as on Linux, where WASI's C library keeps only text.

files.wat in crates/driftwood starts each relative path from the descriptor that is held here. The text remains for
`getcwd`, which SQLite calls too, so it is found again whenever it may have changed. Importing this module applies it.
"""

import contextlib
import errno
import functools
import os
from collections.abc import Callable
from typing import Any

from . import hooks
from .permissions import replace

_chdir, _getcwd, _lstat, _open, _scandir = os.chdir, os.getcwd, os.lstat, os.open, os.scandir
_listdir = os.listdir


def chdir(path: Any) -> None:
    if not hooks.has_started():
        # No descriptor outlives the build.
        return _chdir(path)
    name, start = (".", path) if isinstance(path, int) else (path, None)
    old, new = hooks.word(hooks.WORKING_DIRECTORY_AT), _open(name, os.O_RDONLY | os.O_DIRECTORY, dir_fd=start)
    hooks.set_word(hooks.WORKING_DIRECTORY_AT, new)
    if old not in (0, new):
        with contextlib.suppress(OSError):
            os.close(old)
    _find_text()


def getcwd() -> str:
    if hooks.has_started() and not _lstat(".").st_nlink:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
    return _getcwd()


def listdir(path: Any = None) -> list[Any]:
    if not isinstance(path, int):
        return _listdir(path)
    own, listed = hooks.word(hooks.WORKING_DIRECTORY_AT), _open(".", os.O_RDONLY | os.O_DIRECTORY, dir_fd=path)
    hooks.set_word(hooks.WORKING_DIRECTORY_AT, listed)
    try:
        return _listdir()
    finally:
        hooks.set_word(hooks.WORKING_DIRECTORY_AT, own)
        os.close(listed)


def _find_text() -> None:
    """Climbs to the root. A directory that has been removed has no name, and keeps its text."""
    guesses, names, here = _getcwd().split("/"), [], "."
    with contextlib.suppress(OSError):
        while (inode := _lstat(here).st_ino) != _lstat(here := f"{here}/..").st_ino:
            names.append(_name_in(here, inode, guesses.pop() if guesses else ""))
        _chdir("/" + "/".join(reversed(names)))


def _name_in(parent: str, inode: int, guess: str) -> str:
    with contextlib.suppress(OSError):
        if _lstat(f"{parent}/{guess}").st_ino == inode:
            return guess
    with _scandir(parent) as entries:
        for entry in entries:
            if entry.inode() == inode:
                return entry.name
    raise FileNotFoundError


def _following(move: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(move)
    def moved(src: Any, dst: Any, *, src_dir_fd: int | None = None, dst_dir_fd: int | None = None) -> None:
        move(src, dst, src_dir_fd=src_dir_fd, dst_dir_fd=dst_dir_fd)
        with contextlib.suppress(OSError):
            if _lstat(_getcwd()).st_ino == _lstat(".").st_ino:
                return
        _find_text()

    return moved


replace(chdir=chdir, fchdir=lambda fd: chdir(fd if isinstance(fd, int) else fd.fileno()))
replace(getcwd=getcwd, getcwdb=lambda: os.fsencode(getcwd()))
replace(rename=_following(os.rename), replace=_following(os.replace))
replace(listdir=listdir)
os.supports_fd.update((os.chdir, os.listdir))
