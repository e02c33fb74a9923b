"""Gives `os` the permissions and owners that the host keeps and WASI cannot tell of. Importing this module applies it.

A program is root, so they forbid nothing.
"""

import errno
import functools
import operator
import os
import posix
import stat
import struct
from collections.abc import Callable
from typing import Any

from _driftwood_arrays import memory
from componentize_py_types import Err
from wit_world.imports import posix as host

from . import builtin, hooks

# Of C's `struct stat`, from the inode on: that, the links, the mode, the user and group, the size, and the size and number of blocks.
FIELDS, FIELDS_AT = struct.Struct("<QQIII12xqi4xq"), 8
TIMES_AT, STAT_BYTES = (72, 88, 104), 144
BLOCK_BYTES = 4096
# Added to an inode, it makes a call one about the owner. That fails with ENOENT until the cluster is at format level 3.
DETAILS = 1 << 63
IDS = 1 << 32

# The module's files, which cannot be changed, have the inodes below this. So have /tmp and /dev/null.
FIRST_WRITABLE_INODE, OTHER_WRITABLE_INODES = 1 << 52, (2, 4)
# The module's files have no date. This one, 2 January 1980, fits a zip file in every time zone.
MODULE_DATE_S = 315_619_200

# With this mask, a new file or directory has the permissions that the host gives it anyway.
USUAL_UMASK = 0o022
_umask = USUAL_UMASK

_access, _mkdir, _open, _stat = os.access, os.mkdir, os.open, os.stat


def replace(**functions: Callable[..., Any]) -> None:
    """Each goes into both `posix` and `os`, and supports what its original did."""
    builtin.replace(posix, **functions)
    for name in functions:
        old, new = getattr(os, name, None), getattr(posix, name)
        for supporting in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
            if old in supporting:
                supporting.add(new)
        if old is None:
            os.__all__.append(name)
        setattr(os, name, new)


def _is_writable(inode: int) -> bool:
    return inode >= FIRST_WRITABLE_INODE or inode in OTHER_WRITABLE_INODES


def _mode_and_owner(inode: int) -> tuple[int, int, int]:
    try:
        mode, _, user, group, _, _ = host.status_of(inode | DETAILS)
    except Err:
        return host.status_of(inode)[0], 0, 0
    return mode, user, group


@hooks.hook(hooks.STAT)
def _complete(address: int) -> int:
    raw = memory(address, STAT_BYTES)
    inode, links, mode, user, group, size, _, _ = FIELDS.unpack_from(raw, FIELDS_AT)
    # Sockets and the standard streams have none.
    if inode:
        try:
            mode, user, group = _mode_and_owner(inode)
        except Err:
            # `driftwood cp` has replaced the file this moment.
            mode |= 0o644
        blocks = -(-size // BLOCK_BYTES) * (BLOCK_BYTES // 512)
        FIELDS.pack_into(raw, FIELDS_AT, inode, links, mode, user, group, size, BLOCK_BYTES, blocks)
        if not _is_writable(inode):
            for at in TIMES_AT:
                struct.pack_into("q", raw, at, MODULE_DATE_S)
    return 0


def _set_mode(status: os.stat_result, mode: int, path: Any) -> None:
    if hooks.has_started():
        try:
            host.set_mode(status.st_ino, mode & 0o7777)
        except Err as failure:
            raise _error(failure.value, path) from None


def _error(name: str, path: Any) -> OSError:
    number = getattr(errno, name)
    return OSError(number, os.strerror(number), path if isinstance(path, int) else os.fspath(path))


@hooks.hook(hooks.MADE)
def _made(descriptor: int, mode: int = 0o666) -> int:
    hooks.set_word(hooks.IS_NEW_AT, 0)
    if mode & ~_umask != 0o666 & ~USUAL_UMASK:
        chmod(descriptor, mode & ~_umask)
    return 0


@functools.wraps(_open)
def open(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
    descriptor = _open(path, flags, mode, dir_fd=dir_fd)
    if hooks.word(hooks.IS_NEW_AT):
        _made(descriptor, mode)
    return descriptor


@functools.wraps(_mkdir)
def mkdir(path: Any, mode: int = 0o777, *, dir_fd: int | None = None) -> None:
    _mkdir(path, mode, dir_fd=dir_fd)
    if mode & ~_umask != 0o777 & ~USUAL_UMASK:
        chmod(path, mode & 0o1777 & ~_umask, dir_fd=dir_fd)


def masked(mode: int) -> int:
    return mode & ~_umask


def umask(mask: int, /) -> int:
    global _umask
    old, _umask = _umask, operator.index(mask) & 0o777
    return old


def chmod(path: Any, mode: int, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> None:
    status = _stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    if stat.S_ISLNK(status.st_mode):
        raise NotImplementedError("chmod: follow_symlinks unavailable on this platform")
    _set_mode(status, operator.index(mode), path)


def chown(path: Any, uid: int, gid: int, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> None:
    ids = [operator.index(uid), operator.index(gid)]
    if not all(-1 <= it < IDS for it in ids):
        raise OverflowError("uid or gid is out of range")
    status = _stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    if hooks.has_started():
        try:
            host.set_times(status.st_ino | DETAILS, *(it % IDS for it in ids))
        except Err as failure:
            # If this failed below level 3, `tarfile` would silently leave out a file's permissions and times too.
            if failure.value != "ENOENT":
                raise _error(failure.value, path) from None


def access(
    path: Any, mode: int, *, dir_fd: int | None = None, effective_ids: bool = False, follow_symlinks: bool = True
) -> bool:
    if not hooks.has_started():
        return _access(path, mode, dir_fd=dir_fd)
    try:
        status = _stat(os.fspath(path), dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    except OSError:
        return False
    may_run = stat.S_ISDIR(status.st_mode) or bool(status.st_mode & 0o111)
    return not mode & ~(os.R_OK | os.W_OK * _is_writable(status.st_ino) | os.X_OK * may_run)


replace(access=access, chmod=chmod, chown=chown, mkdir=mkdir, open=open, umask=umask)
replace(
    fchmod=lambda fd, mode: chmod(operator.index(fd), mode),
    fchown=lambda fd, uid, gid: chown(operator.index(fd), uid, gid),
    lchown=lambda path, uid, gid: chown(os.fspath(path), uid, gid, follow_symlinks=False),
)
for supporting in (os.supports_dir_fd, os.supports_fd):
    supporting.update((os.chmod, os.chown))
os.supports_follow_symlinks.add(os.chown)
