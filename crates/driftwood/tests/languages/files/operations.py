import errno
import os
import shutil
import stat
import time

TOP = os.environ["TOP"]
MAKE = os.O_CREAT | os.O_TRUNC
FLAGS = {
    "r": os.O_RDONLY,
    "r+": os.O_RDWR,
    "w": os.O_WRONLY | MAKE,
    "w+": os.O_RDWR | MAKE,
    "wx": os.O_WRONLY | MAKE | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
    "a+": os.O_RDWR | os.O_CREAT | os.O_APPEND,
}
fd = None


def begin(path):
    os.umask(0o22)
    os.makedirs(f"{TOP}/{path}")
    os.chdir(f"{TOP}/{path}")
    reopen("first", "w+", "644")


def reopen(path, flags, mode):
    global fd
    new = os.open(path, FLAGS[flags], int(mode, 8))
    if fd is not None:
        os.close(fd)
    fd = os.dup(new)
    os.close(new)


def use(path, mode, work):
    with open(path, mode) as file:
        return work(file)


def describe(it):
    sizes = None if stat.S_ISDIR(it.st_mode) else (it.st_size, it.st_nlink)
    return oct(it.st_mode), it.st_uid - os.getuid(), it.st_gid - os.getgid(), sizes, min(it.st_mtime, 1000), it.st_ctime > 1000


OPERATIONS = {
    "begin": begin,
    "pause": lambda: time.sleep(0.01),
    "mkdir": lambda path, mode: os.mkdir(path, int(mode, 8)),
    "mkdirs": lambda path: os.makedirs(path, exist_ok=True),
    "write": lambda path, text: use(path, "w", lambda file: file.write(text)),
    "append": lambda path, text: use(path, "a", lambda file: file.write(text)),
    "read": lambda path: use(path, "r", lambda file: file.read()),
    "copy": shutil.copy2,
    "symlink": os.symlink,
    "link": lambda old, new: os.link(old, new, follow_symlinks=False),
    "rename": os.rename,
    "unlink": os.unlink,
    "rmdir": os.rmdir,
    "rmtree": lambda path: os.path.isdir(path) and not os.path.islink(path) and shutil.rmtree(os.path.realpath(path)),
    "chdir": lambda path: os.chdir(path) or os.getcwd(),
    "chmod": lambda path, mode: os.chmod(path, int(mode, 8)),
    "chown": lambda path, *ids: os.chown(path, *map(int, ids)),
    "lchown": lambda path, *ids: os.lchown(path, *map(int, ids)),
    "fchown": lambda *ids: os.fchown(fd, *map(int, ids)),
    "umask": lambda mask: os.umask(int(mask)),
    "utime": lambda path, at: os.utime(path, (int(at), int(at))),
    "truncate": lambda path, size: os.truncate(path, int(size)),
    "stat": lambda path: (describe(os.stat(path)), os.access(path, os.X_OK)),
    "lstat": lambda path: describe(os.lstat(path)),
    "list": lambda path: sorted((it.name, describe(it.stat(follow_symlinks=False))) for it in os.scandir(path)),
    "readlink": os.readlink,
    "realpath": lambda path: os.stat(path) and os.path.realpath(path),
    "same": os.path.samefile,
    "open": reopen,
    "fwrite": lambda size: os.write(fd, b"w" * int(size)),
    "fread": lambda size: os.read(fd, int(size)),
    "pwrite": lambda at: os.pwrite(fd, b"p", int(at)),
    "pread": lambda at: os.pread(fd, 3, int(at)),
    "seek": lambda at: os.lseek(fd, int(at), os.SEEK_SET),
    "ftruncate": lambda size: os.ftruncate(fd, int(size)),
    "fstat": lambda: describe(os.fstat(fd)),
}

for line in os.environ["SCRIPT"].splitlines():
    name, *arguments = line.split(" ")
    try:
        print(repr(OPERATIONS[name](*arguments)).replace(TOP, ""))
    except OSError as error:
        print("!", errno.errorcode.get(error.errno, type(error).__name__))
