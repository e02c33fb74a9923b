"""`slow_disk.py BACKING MOUNT [MB_PER_S]` serves a folder through FUSE, and may slow its writes.

Stopping this process is a disk that hangs.
"""

import os
import sys
import threading
import time

from fuse import FUSE, Operations

backing, mount, bytes_per_s = *sys.argv[1:3], float((sys.argv[3:] or ["inf"])[0]) * 1e6
writing = threading.Lock()


class Disk(Operations):
    def __call__(self, operation, path, *args):
        return super().__call__(operation, backing + path, *args)

    mkdir, rmdir, unlink, open, chmod = map(
        staticmethod, (os.mkdir, os.rmdir, os.unlink, os.open, os.chmod)
    )

    def readdir(self, path, _):
        return [".", "..", *os.listdir(path)]

    def create(self, path, mode, _=None):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def rename(self, old, new):
        os.rename(old, backing + new)

    def read(self, _, count, at, file):
        return os.pread(file, count, at)

    def truncate(self, path, size, _=None):
        os.truncate(path, size)

    def release(self, _, file):
        os.close(file)

    def write(self, _, data, at, file):
        with writing:
            time.sleep(len(data) / bytes_per_s)
        return os.pwrite(file, data, at)

    def getattr(self, path, _=None):
        facts = os.lstat(path)
        return {
            name: getattr(facts, name)
            for name in "st_atime st_ctime st_mtime st_gid st_uid st_mode st_nlink st_size".split()
        }


FUSE(Disk(), mount, foreground=True, big_writes=True)
