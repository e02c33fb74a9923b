// The storage beneath `node:fs`, which is the host's. The package checks arguments, and has the streams, promises,
// `cp` and `glob`. This takes the place of its `Superblock`, so nothing of a file stays in the heap.

import { Buffer } from "node:buffer";
import { basename, dirname, resolve } from "node:path";

import { print } from "../console.js";
import { coded } from "./errors.js";
import { enter, exists, host, realPath } from "./fs-paths.js";

const [O_RDONLY, O_WRONLY, O_ACCMODE, O_CREAT, O_APPEND] = [0, 1, 3, 0o100, 0o2000];
const [S_IFMT, S_IFDIR, S_IFLNK] = [0o170000, 0o40000, 0o120000];
const [DEV_NULL, DETAILS] = [4n, 1n << 63n];
/** The package's kinds of change, for `watch`. */
const [CREATED, DELETED, MODIFIED] = [0, 1, 2];
const DESCRIPTORS_MAX = 65_536;

/** @type {Record<string, [number, string]>} */
const ERRORS = {
  EPERM: [1, "operation not permitted"],
  ENOENT: [2, "no such file or directory"],
  EBADF: [9, "bad file descriptor"],
  EBUSY: [16, "resource busy or locked"],
  EEXIST: [17, "file already exists"],
  EXDEV: [18, "cross-device link not permitted"],
  ENOTDIR: [20, "not a directory"],
  EISDIR: [21, "illegal operation on a directory"],
  EINVAL: [22, "invalid argument"],
  EMFILE: [24, "too many open files"],
  ENOSPC: [28, "no space left on device"],
  EROFS: [30, "read-only file system"],
  ENAMETOOLONG: [36, "name too long"],
  ENOTEMPTY: [39, "directory not empty"],
  ELOOP: [40, "too many symbolic links encountered"],
};

/** @type {(code: string, syscall: string, path?: string, dest?: string) => Error} */
function failure(code, syscall, path, dest) {
  const [errno, words] = ERRORS[code];
  const where = (path === undefined ? "" : ` '${path}'`) + (dest === undefined ? "" : ` -> '${dest}'`);
  return coded(Error, code, `${code}: ${words}, ${syscall}${where}`, { errno: -errno, syscall, ...(path === undefined ? {} : { path }), ...(dest === undefined ? {} : { dest }) });
}

/** @type {<T>(call: () => T, syscall: string, path?: string, dest?: string) => T} */
function attempt(call, syscall, path, dest) {
  try {
    return call();
  } catch (/** @type {any} */ error) {
    throw error.payload ? failure(error.payload, syscall, path, dest) : error;
  }
}

/** @type {(ns: bigint) => Date} */
const dateOf = (ns) => new Date(Number(ns / 1_000_000n));

/** What was known of a file at one moment. */
class Node {
  rdev = 0;
  /** @type {bigint[] | undefined} */
  details = undefined;

  /** @param {[number, bigint?, bigint?, bigint?, bigint?, bigint?]} status A listing gives only the mode. */
  constructor([mode, inode, links, size, accessed, modified]) {
    this.mode = mode;
    this.inode = inode;
    this.ino = Number(inode);
    this.nlink = Number(links);
    this.size = Number(size);
    if (accessed === undefined || modified === undefined) return;
    this.atime = dateOf(accessed);
    this.mtime = dateOf(modified);
  }

  get uid() {
    return Number(this.detail(2) ?? 0);
  }

  get gid() {
    return Number(this.detail(3) ?? 0);
  }

  /** Reading sets no time, so a file's first is usually still there. */
  get btime() {
    return this.detail(4) === undefined ? this.atime : dateOf(this.detail(4));
  }

  get ctime() {
    return this.detail(5) === undefined ? this.mtime : dateOf(this.detail(5));
  }

  /** There is none until the cluster is at format level 3. @type {(index: number) => bigint | undefined} */
  detail(index) {
    try {
      this.details ??= host.statusOf(this.inode | DETAILS);
    } catch {
      this.details = [];
    }
    return this.details[index];
  }

  isDirectory() {
    return (this.mode & S_IFMT) === S_IFDIR;
  }

  isSymlink() {
    return (this.mode & S_IFMT) === S_IFLNK;
  }

  // The program is root.
  canRead() {
    return true;
  }

  canWrite() {
    return true;
  }

  canExecute() {
    return this.isDirectory() || (this.mode & 0o111) !== 0;
  }

  getSize() {
    return this.size;
  }

  getBuffer() {
    const bytes = Buffer.allocUnsafe(this.size);
    readAt(this.inode, bytes, 0);
    return bytes;
  }
}

/** A path, and what it led to. */
class Link {
  /** @param {string} path @param {Node} node */
  constructor(path, node) {
    this.path = path;
    this.node = node;
  }

  getNode() {
    return this.node;
  }

  getName() {
    return basename(this.path);
  }

  getPath() {
    return realPath(this.path);
  }

  get steps() {
    return stepsOf(this.path);
  }

  /** @returns {[string, Link][]} */
  get children() {
    /** @type {[string, number][]} */
    const entries = attempt(() => host.entries(this.path), "scandir", this.path);
    const prefix = this.path.replace(/\/*$/, "/");
    return entries.map(([name, mode]) => [name, new Link(prefix + name, new Node([mode]))]);
  }
}

/** @typedef {{ fd: number, inode: bigint, path: string, flags: number, position: number }} OpenFile */
/** @type {Map<number, OpenFile>} */
const files = new Map([O_RDONLY, O_WRONLY, O_WRONLY].map((flags, fd) => [fd, { fd, inode: DEV_NULL, path: "/dev/null", flags, position: 0 }]));
/** @type {number[]} */
const closed = [];
/** @type {Set<(event: object) => void>} */
const listeners = new Set();
/** The package knows what it watches by its link. @type {Map<string, Link>} */
const watched = new Map();
/** `copyFile` knows that two descriptors are of one file by their node. @type {Node | undefined} */
let lastNode;
let umask = 0o22;

/** @type {(path: string, follow: boolean, syscall: string) => Node} */
const nodeAt = (path, follow, syscall) => new Node(attempt(() => host.status(path, follow), syscall, path) ?? raise("ENOENT", syscall, path));

/** @type {(...reason: Parameters<typeof failure>) => never} */
function raise(...reason) {
  throw failure(...reason);
}

/** @type {(fd: number, syscall: string, refusedAccess?: number) => OpenFile} */
function fileOf(fd, syscall, refusedAccess) {
  const file = files.get(fd);
  return file && (file.flags & O_ACCMODE) !== refusedAccess ? file : raise("EBADF", syscall);
}

/** @type {(inode: bigint | undefined, room: Uint8Array, position: number) => number} */
function readAt(inode, room, position) {
  let count = 0;
  while (count < room.length) {
    const piece = attempt(() => host.readAt(inode, BigInt(position + count), BigInt(room.length - count)), "read");
    if (piece.length === 0) break;
    room.set(piece, count);
    count += piece.length;
  }
  return count;
}

/** @type {(view: ArrayBufferView, offset?: number, length?: number) => Uint8Array} */
function bytesOf(view, offset = 0, length = view.byteLength - offset) {
  if (offset < 0 || length < 0 || offset + length > view.byteLength) throw coded(RangeError, "ERR_OUT_OF_RANGE", "The offset and the length must be within the buffer.");
  return new Uint8Array(view.buffer, view.byteOffset + offset, length);
}

/** @type {(position: unknown) => boolean} */
const isGiven = (position) => (typeof position === "number" || typeof position === "bigint") && position >= 0;

/** @type {(path: string) => string[]} */
const stepsOf = (path) => resolve(path).split("/").filter(Boolean);

/** @type {(type: number, path: string) => void} */
function announce(type, path) {
  if (listeners.size === 0) return;
  const steps = stepsOf(path);
  for (const listener of listeners) queueMicrotask(() => listeners.has(listener) && listener({ type, steps, link: watched.get(steps.join("/")) }));
}

/** @type {(file: { inode?: bigint }, path: string, mode: number) => void} */
function setMode({ inode }, path, mode) {
  attempt(() => host.setMode(inode, mode & 0o7777), "chmod", path);
  announce(MODIFIED, path);
}

/** An id of -1 leaves that one as it is. @type {(file: { inode?: bigint }, path: string, ids: number[]) => void} */
function setOwner({ inode }, path, ids) {
  try {
    host.setTimes(inode | DETAILS, ...ids.map((id) => BigInt(id >>> 0)));
  } catch (/** @type {any} */ error) {
    // The file is there, so the cluster is not at format level 3.
    if (error.payload !== "ENOENT") raise(error.payload, "chown", path);
  }
  announce(MODIFIED, path);
}

/** Times are seconds. @type {(file: { inode?: bigint }, path: string, ...times: number[]) => void} */
function setTimes({ inode }, path, ...times) {
  if (!times.every((time) => time >= 0)) raise("EINVAL", "utime", path);
  attempt(() => host.setTimes(inode, ...times.map((time) => BigInt(Math.round(time * 1e6)) * 1000n)), "utime", path);
  announce(MODIFIED, path);
}

/** @type {(link: Link) => void} */
function removeTree(link) {
  if (!link.node.isDirectory()) return storage.unlink(link.path);
  try {
    // A path such as "link/" or "dir/." can be listed but never removed, and must not be emptied.
    return storage.rmdir(link.path);
  } catch (/** @type {any} */ error) {
    if (error.code !== "ENOTEMPTY") throw error;
  }
  for (const [, child] of link.children) removeTree(child);
  storage.rmdir(link.path);
}

/** The package calls these without their `this`. @type {Record<string, any>} */
export const storage = {
  changes: {
    /** @type {(listener: (event: object) => void) => () => void} */
    listen(listener) {
      listeners.add(listener);
      return () => void (listeners.delete(listener) && listeners.size === 0 && watched.clear());
    },
  },

  /** @type {(path: string, syscall: string) => Link} */
  getLinkOrThrow(path, syscall) {
    const node = nodeAt(path, false, syscall);
    return new Link(path, node.isSymlink() ? Object.assign(node, { symlink: host.readLink(path) }) : node);
  },

  /** @type {(path: string, syscall: string) => Link} */
  getResolvedLinkOrThrow(path, syscall) {
    const link = new Link(path, nodeAt(path, true, syscall));
    if (syscall !== "watch") return link;
    const key = link.steps.join("/");
    return watched.get(key) ?? (watched.set(key, link), link);
  },

  /** @type {(path: string, syscall: string) => object} */
  getResolvedLinkResult(path, syscall) {
    let code = "ENOENT";
    try {
      const status = host.status(path, true);
      if (status) return { ok: true, value: new Link(path, new Node(status)) };
    } catch (/** @type {any} */ error) {
      code = error.payload;
    }
    return { ok: false, err: { code, toError: () => failure(code, syscall, path) } };
  },

  /** @type {(fd: number) => object} */
  getFileByFd: (fd) => storage.getFileByFdOrThrow(fd, "fstat"),

  /** @type {(fd: number, syscall: string) => object} */
  getFileByFdOrThrow(fd, syscall) {
    const file = fileOf(fd, syscall);
    const fresh = new Node(attempt(() => host.statusOf(file.inode), syscall));
    const node = (lastNode = lastNode?.inode === file.inode ? Object.assign(lastNode, fresh) : fresh);
    return Object.assign(file, { node, getBuffer: () => node.getBuffer() });
  },

  /** @type {(path: string, flags: number, mode?: number) => number} */
  open(path, flags, mode = 0o666) {
    if (files.size === DESCRIPTORS_MAX) raise("EMFILE", "open", path);
    const hasOwnMode = (mode & 0o7777 & ~umask) !== 0o644;
    const isNew = flags & O_CREAT && (hasOwnMode || listeners.size > 0) && !exists(path);
    const inode = attempt(() => host.open(path, flags), "open", path);
    const fd = closed.pop() ?? files.size;
    files.set(fd, { fd, inode, path, flags, position: 0 });
    if (isNew && hasOwnMode) host.setMode(inode, mode & 0o7777 & ~umask);
    if (isNew) announce(CREATED, path);
    return fd;
  },

  /** @type {(fd: number) => void} */
  close(fd) {
    if (fd >= 0 && fd <= 2) return;
    host.close(fileOf(fd, "close").inode);
    files.delete(fd);
    closed.push(fd);
  },

  /** @type {(fd: number, view: ArrayBufferView, offset?: number, length?: number, position?: unknown) => number} */
  read(fd, view, offset, length, position) {
    if (length === 0) return 0;
    const [room, file] = [bytesOf(view, offset, length), fileOf(fd, "read", O_WRONLY)];
    const count = readAt(file.inode, room, isGiven(position) ? Number(position) : file.position);
    if (!isGiven(position)) file.position += count;
    return count;
  },

  /** @type {(fd: number, views: ArrayBufferView[], position: unknown) => number} */
  readv: (fd, views, position) => views.reduce((count, view) => count + storage.read(fd, view, 0, view.byteLength, isGiven(position) && Number(position) + count), 0),

  /** @type {(fd: number, view: ArrayBufferView, offset?: number, length?: number, position?: unknown) => number} */
  write(fd, view, offset, length, position) {
    const [bytes, file] = [bytesOf(view, offset, length), fileOf(fd, "write", O_RDONLY)];
    // Loggers write to standard output and error by their descriptors.
    if (fd <= 2) return (print(fd === 2, bytes), bytes.length);
    if (bytes.length === 0) return 0;
    const at = file.flags & O_APPEND ? undefined : BigInt(isGiven(position) ? Number(position) : file.position);
    const end = attempt(() => host.writeAt(file.inode, at, bytes), "write");
    if (!isGiven(position)) file.position = Number(end);
    announce(MODIFIED, file.path);
    return bytes.length;
  },

  /** @type {(target: number | string | Buffer | URL, bytes: Buffer, flags: number, mode: number) => void} */
  writeFile(target, bytes, flags, mode) {
    if (typeof target === "number") return void storage.write(target, bytes);
    const isPath = typeof target === "string" || target instanceof Uint8Array || target?.protocol === "file:";
    if (!isPath) throw coded(TypeError, "ERR_INVALID_ARG_TYPE", "The path must be a string, a Buffer or a file URL.");
    const fd = storage.open(target instanceof URL ? decodeURIComponent(target.pathname) : String(target), flags, mode);
    try {
      storage.write(fd, bytes);
    } finally {
      storage.close(fd);
    }
  },

  /** @type {(fd: number, length?: number) => void} */
  ftruncate(fd, length = 0) {
    const { inode, flags, path } = fileOf(fd, "ftruncate");
    if ((flags & O_ACCMODE) === O_RDONLY) raise("EINVAL", "ftruncate");
    attempt(() => host.resize(inode, BigInt(Math.max(length, 0))), "ftruncate");
    announce(MODIFIED, path);
  },

  /** @type {(path: string, mode: number) => void} */
  mkdir(path, mode) {
    attempt(() => host.makeDirectory(path), "mkdir", path);
    if ((mode & 0o7777 & ~umask) !== 0o755) host.setMode(nodeAt(path, false, "mkdir").inode, mode & 0o7777 & ~umask);
    announce(CREATED, path);
  },

  /** Returns the first directory that it made. @type {(path: string, mode: number, hasParent?: boolean) => string | undefined} */
  mkdirp(path, mode, hasParent = false) {
    const status = attempt(() => host.status(path, true), "mkdir", path);
    if (status && new Node(status).isDirectory()) return undefined;
    if (!status && attempt(() => host.status(path.replace(/\/+$/, ""), false), "mkdir", path)) raise("ENOENT", "mkdir", path);
    if (status || hasParent || path === "") return (storage.mkdir(path, mode), path);
    const [above, own] = [storage.mkdirp(dirname(path), mode), storage.mkdirp(path, mode, true)];
    return above ?? own;
  },

  /** @type {(path: string, recursive?: boolean) => void} */
  rmdir(path, recursive) {
    if (recursive && nodeAt(path, false, "rmdir").isDirectory()) return storage.rm(path, false, true);
    attempt(() => host.removeDirectory(path), "rmdir", path);
    announce(DELETED, path);
  },

  /** @type {(path: string) => void} */
  unlink(path) {
    attempt(() => host.unlink(path), "unlink", path);
    announce(DELETED, path);
  },

  /** @type {(path: string, force?: boolean, recursive?: boolean) => void} */
  rm(path, force, recursive) {
    if (force && !attempt(() => host.status(path, false), "lstat", path)) return;
    const link = new Link(path, nodeAt(path, false, "lstat"));
    if (link.node.isDirectory() && !recursive) throw coded(Error, "ERR_FS_EISDIR", `Path is a directory: rm returned EISDIR (is a directory) ${path}`, { path });
    removeTree(link);
  },

  /** @type {(from: string, to: string) => void} */
  rename(from, to) {
    attempt(() => host.rename(from, to), "rename", from, to);
    announce(DELETED, from);
    announce(CREATED, to);
  },

  /** @type {(from: string, to: string) => void} */
  link(from, to) {
    attempt(() => host.link(from, to), "link", from, to);
    announce(CREATED, to);
  },

  /** @type {(target: string, path: string) => void} */
  symlink(target, path) {
    attempt(() => host.symlink(target, path), "symlink", target, path);
    announce(CREATED, path);
  },

  /** @type {(path: string, mode: number) => void} */
  chmod: (path, mode) => setMode(nodeAt(path, true, "chmod"), path, mode),
  /** @type {(path: string, mode: number) => void} */
  lchmod: (path, mode) => setMode(nodeAt(path, false, "lchmod"), path, mode),
  /** @type {(fd: number, mode: number) => void} */
  fchmod: (fd, mode) => setMode(fileOf(fd, "fchmod"), fileOf(fd, "fchmod").path, mode),
  /** @type {(path: string, accessed: number, modified: number, follow: boolean) => void} */
  utimes: (path, accessed, modified, follow) => setTimes(nodeAt(path, follow, "utime"), path, accessed, modified),
  /** @type {(fd: number, accessed: number, modified: number) => void} */
  futimes: (fd, accessed, modified) => setTimes(fileOf(fd, "futime"), fileOf(fd, "futime").path, accessed, modified),

  /** Returns the new directory's real path. @type {(path: string) => string} */
  chdir(path) {
    if (typeof path !== "string") throw coded(TypeError, "ERR_INVALID_ARG_TYPE", "The directory must be a string.");
    const node = nodeAt(path, true, "chdir");
    return node.isDirectory() ? enter(path, node.inode) : raise("ENOTDIR", "chdir", path);
  },

  /** @type {(mask?: number | string) => number} */
  umask(mask = umask) {
    const [old, value] = [umask, typeof mask === "string" ? Number(`0o${mask}`) : mask];
    if (!Number.isInteger(value) || value < 0) throw coded(TypeError, "ERR_INVALID_ARG_VALUE", "The mask must be a whole number, or one in octal digits.");
    umask = value & 0o777;
    return old;
  },

  /** @type {(path: string, user: number, group: number) => void} */
  chown: (path, user, group) => setOwner(nodeAt(path, true, "chown"), path, [user, group]),
  /** @type {(path: string, user: number, group: number) => void} */
  lchown: (path, user, group) => setOwner(nodeAt(path, false, "lchown"), path, [user, group]),
  /** @type {(fd: number, user: number, group: number) => void} */
  fchown: (fd, user, group) => setOwner(fileOf(fd, "fchown"), fileOf(fd, "fchown").path, [user, group]),
};
