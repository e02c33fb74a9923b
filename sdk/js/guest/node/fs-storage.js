// Keeps the names and contents of `node:fs` in the host's /tmp, which has a limit, and which an upgrade
// carries over. The package still walks the paths, and has the descriptors and the permissions.

import * as host from "driftwood:host/tmp@0.1.0";
import { Buffer } from "node:buffer";

import { coded } from "./errors.js";

/** All of `/` can be written to. What is outside /tmp is kept in this directory there. */
const OUTSIDE = ".driftwood-root";
const MODES = { directory: 0o40777, file: 0o100666, symlink: 0o120777 };
const WORDS = { ENOSPC: "no space left on device", ENOTEMPTY: "directory not empty", ENAMETOOLONG: "name too long" };

/** @type {<T>(syscall: string, call: () => T) => T} */
function attempt(syscall, call) {
  try {
    return call();
  } catch ({ payload: code }) {
    throw coded(Error, code, `${code}: ${WORDS[/** @type {keyof typeof WORDS} */ (code)] ?? "refused"}, ${syscall}`, { syscall });
  }
}

/** They take the place of a node's own methods. `inode` is the host's. @type {Record<string, Function> & ThisType<any>} */
const CONTENT = {
  /** @type {(bytes: Uint8Array, offset?: number, length?: number, position?: number) => number} */
  write(bytes, offset = 0, length = bytes.length, position = 0) {
    const part = new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.byteLength).subarray(offset, offset + length);
    if (part.length === 0) return 0;
    attempt("write", () => host.writeAt(this.inode, BigInt(position), part));
    this.size = Math.max(this.size, position + part.length);
    this.touch();
    return part.length;
  },

  /** @type {(target: ArrayBufferView, offset?: number, length?: number, position?: number) => number} */
  read(target, offset = 0, length = target.byteLength, position = 0) {
    const room = new Uint8Array(target.buffer, target.byteOffset, target.byteLength).subarray(offset, offset + length);
    let count = 0;
    while (count < room.length && position + count < this.size) {
      const piece = attempt("read", () => host.readAt(this.inode, BigInt(position + count), BigInt(room.length - count)));
      room.set(piece, count);
      count += piece.length;
    }
    return count;
  },

  truncate(length = 0) {
    attempt("ftruncate", () => host.resize(this.inode, BigInt(Math.max(length, 0))));
    this.size = Math.max(length, 0);
    this.touch();
  },

  getBuffer() {
    const bytes = Buffer.alloc(this.size);
    this.read(bytes);
    return bytes;
  },
};

/**
 * Gives an empty volume the files that the host has, and from then on makes each change there first.
 * @param {any} core The package's `Superblock`.
 */
export function keepOnHost(core) {
  const links = Object.getPrototypeOf(core.root);
  const { createChild } = links;
  const { deleteLink, getLinkParentAsDirOrThrow, rename, rm, symlink } = core;
  /** Set while a symbolic link is being made, which the package first makes as a file. @type {string | undefined} */
  let target;

  /** @type {(node: any, inode: bigint) => any} */
  const bind = (node, inode) => Object.assign(node, { inode }, node.isFile() && CONTENT);
  /** @type {(link: any) => bigint} */
  const inodeOf = ({ node }) => (node.inode ??= attempt("mkdir", () => host.make(host.top(), OUTSIDE, { tag: "directory" })));
  /** @type {(link: any) => any[]} */
  const childrenOf = (link) => [...link.children].filter(([name]) => name !== "." && name !== "..").map(([, child]) => child);

  /** @type {(parent: any, known: Map<bigint, any>) => void} */
  function load(parent, known) {
    for (const [name, inode, { tag, val }, size, modified] of host.entries(parent.node.inode)) {
      if (name === OUTSIDE && parent.node.inode === host.top()) {
        bind(core.root.node, inode);
        load(core.root, known);
        continue;
      }
      if (known.has(inode)) known.get(inode).nlink++;
      else known.set(inode, Object.assign(bind(core.createNode(MODES[/** @type {keyof typeof MODES} */ (tag)]), inode), { symlink: val, size: tag === "file" ? Number(size) : 0 }));
      const link = createChild.call(parent, name, known.get(inode));
      if (tag === "directory") load(link, known);
      link.node.mtime = new Date(Number(modified / 1_000_000n));
    }
  }

  /**
   * A file that is open outlives its name, so it moves to the program's memory.
   * @type {(node: any, removeName: () => void) => void}
   */
  function keepIfOpen(node, removeName) {
    const bytes = node?.isFile() && node.nlink <= 1 && Object.values(core.fds).some((file) => file.node === node) && node.getBuffer();
    removeName();
    if (!bytes) return;
    for (const name of Object.keys(CONTENT)) delete node[name];
    node.setBuffer(bytes);
  }

  /** @param {any} link */
  function remove(link) {
    for (const child of childrenOf(link)) remove(child);
    keepIfOpen(link.node, () => attempt("unlink", () => host.remove(inodeOf(link.parent), link.name)));
    if (link.node.isDirectory() || --link.node.nlink <= 0) delete core.inodes[link.node.ino];
  }

  /**
   * The package would remove or rename what a symbolic link points to.
   * @type {(work: Function) => (...args: any[]) => void}
   */
  const onLinkItself = (work) => (...args) => {
    core.getResolvedLinkOrThrow = core.getLinkOrThrow;
    try {
      work(...args);
    } finally {
      delete core.getResolvedLinkOrThrow;
    }
  };

  const tmp = createChild.call(core.root, "tmp", bind(core.createNode(MODES.directory), host.top()));
  load(tmp, new Map());

  links.createChild = function (/** @type {string} */ name, node = core.createNode(MODES.file)) {
    const dir = inodeOf(this);
    if (node.inode !== undefined) attempt("link", () => host.link(node.inode, dir, name));
    else {
      const kind = target ? { tag: "symlink", val: target } : { tag: node.isDirectory() ? "directory" : "file" };
      bind(node, attempt("open", () => host.make(dir, name, kind)));
    }
    return createChild.call(this, name, node);
  };

  Object.assign(core, {
    deleteLink(/** @type {any} */ link) {
      if (link === tmp || link === core.root) throw coded(Error, "EBUSY", "EBUSY: resource busy or locked, rmdir");
      remove(link);
      return deleteLink.call(core, link);
    },
    /** The package would refuse a directory that is named by a symbolic link. */
    getLinkParentAsDirOrThrow(/** @type {string | string[]} */ path, /** @type {string} */ syscall) {
      const steps = Array.isArray(path) ? path : core.filenameToSteps(path);
      const dir = core.getResolvedLink(steps.slice(0, -1));
      return dir?.node.isDirectory() ? dir : getLinkParentAsDirOrThrow.call(core, path, syscall);
    },
    rm: onLinkItself(rm),
    unlink(/** @type {string} */ path) {
      if (core.getLinkOrThrow(path, "unlink").node.isDirectory()) throw coded(Error, "EISDIR", `EISDIR: illegal operation on a directory, unlink '${path}'`);
      core.rm(path);
    },
    rename: onLinkItself((/** @type {string} */ from, /** @type {string} */ to) => {
      const [link, dir, name] = [core.getLinkOrThrow(from, "rename"), core.getLinkParentAsDirOrThrow(to, "rename"), core.filenameToSteps(to).at(-1)];
      const old = dir.getChild(name);
      if (old?.node === link.node) return;
      keepIfOpen(old?.node, () => attempt("rename", () => host.rename(inodeOf(link.parent), link.name, inodeOf(dir), name)));
      if (old) dir.deleteChild(old);
      if (old && --old.node.nlink <= 0) core.deleteNode(old.node);
      rename(from, to);
    }),
    symlink(/** @type {string} */ pointee, /** @type {string} */ path) {
      target = pointee;
      try {
        return symlink(pointee, path);
      } finally {
        target = undefined;
      }
    },
  });
}
