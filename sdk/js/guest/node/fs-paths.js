// The host's calls on files, with relative paths that start from the working directory.

import * as posix from "driftwood:host/posix@0.1.0";
import { basename, dirname, join } from "node:path";

const [S_IFMT, S_IFLNK] = [0o170000, 0o120000];

/** Its path has no link in it, and is empty once the directory has been removed. @type {{ path: string, inode?: bigint }} */
let directory = { path: "/" };

/** The empty path names nothing. @type {(path: string) => string} */
const whole = (path) => (path === "" || path.startsWith("/") ? path : directory.path && `${directory.path}/${path}`);

/** @type {(path: string) => boolean} */
export function exists(path) {
  try {
    return Boolean(posix.status(whole(path), true));
  } catch {
    return false;
  }
}

/** Only for a path that the host has followed to its end. @type {(path: string, from?: string) => string} */
export function realPath(path, from = directory.path) {
  return path.split("/").reduce((dir, name) => {
    if (name === "" || name === "." || name === "..") return name === ".." ? dirname(dir) : dir;
    const next = dir === "/" ? `/${name}` : `${dir}/${name}`;
    return (posix.status(next, false)?.[0] & S_IFMT) === S_IFLNK ? realPath(posix.readLink(next), dir) : next;
  }, path.startsWith("/") ? "/" : from);
}

/** @type {(path: string, inode?: bigint) => string} */
export const enter = (path, inode) => (directory = { path: realPath(path), inode }).path;

function noticeRemoval() {
  if (directory.inode !== undefined && posix.status(directory.path, false)?.[1] !== directory.inode) directory = { path: "" };
}

/** The working directory moves with any directory that it is in. @type {(from: string, to: string) => void} */
function rename(from, to) {
  if (directory.inode === undefined) return posix.rename(whole(from), whole(to));
  const [old, next] = [from, to].map((path) => exists(dirname(path)) && join(realPath(dirname(path)), basename(path)));
  posix.rename(whole(from), whole(to));
  if (`${directory.path}/`.startsWith(`${old}/`)) directory.path = next + directory.path.slice(old.length);
  noticeRemoval();
}

/** @type {Record<string, (...given: any[]) => any>} */
export const host = {
  ...posix,
  entries: (path) => posix.entries(whole(path)),
  link: (from, to) => posix.link(whole(from), whole(to)),
  makeDirectory: (path) => posix.makeDirectory(whole(path)),
  open: (path, flags) => posix.open(whole(path), flags),
  readLink: (path) => posix.readLink(whole(path)),
  removeDirectory: (path) => (posix.removeDirectory(whole(path)), noticeRemoval()),
  rename,
  status: (path, follow) => posix.status(whole(path), follow),
  symlink: (target, path) => posix.symlink(target, whole(path)),
  unlink: (path) => posix.unlink(whole(path)),
};

posix.enterOwnRoot();
