import fs from "node:fs";

const { SCRIPT, TOP } = process.env;
let fd, start;

function begin(path) {
  start = path;
  process.umask(0o22);
  fs.mkdirSync(`${TOP}/${path}`, { recursive: true });
  process.chdir(`${TOP}/${path}`);
  open("first", "w+", "644");
}

function open(...given) {
  const old = fd;
  fd = fs.openSync(...given);
  if (old) fs.closeSync(old);
}

function read(size, at) {
  const room = Buffer.alloc(size);
  return room.toString("latin1", 0, fs.readSync(fd, room, 0, size, at));
}

const describe = (it) => [it.mode.toString(8), it.uid - process.getuid(), it.gid - process.getgid(), it.isDirectory() || [it.size, it.nlink], Math.min(it.mtimeMs, 1e6), it.ctimeMs > 1e6];

const OPERATIONS = {
  begin,
  pause: () => new Promise((resolve) => setTimeout(resolve, 10)),
  mkdir: (path, mode) => fs.mkdirSync(path, { mode }),
  mkdirs: (path) => Boolean(fs.mkdirSync(path, { recursive: true })),
  write: fs.writeFileSync,
  append: fs.promises.appendFile,
  read: (path) => fs.readFileSync(path, "latin1"),
  copy: fs.copyFileSync,
  symlink: fs.symlinkSync,
  link: fs.linkSync,
  rename: fs.renameSync,
  unlink: fs.unlinkSync,
  rmdir: fs.rmdirSync,
  rmtree: (path) => fs.rmSync(fs.realpathSync.native(path), { recursive: true }),
  chdir: (path) => (process.chdir(path), process.cwd()),
  chmod: fs.chmodSync,
  chown: (path, ...ids) => fs.chownSync(path, ...ids.map(Number)),
  lchown: (path, ...ids) => fs.promises.lchown(path, ...ids.map(Number)),
  fchown: (...ids) => fs.fchownSync(fd, ...ids.map(Number)),
  umask: (mask) => process.umask(Number(mask)),
  utime: (path, at) => fs.utimesSync(path, at, at),
  truncate: (path, size) => fs.truncateSync(path, Number(size)),
  stat: (path) => describe(fs.statSync(path)),
  lstat: (path) => describe(fs.lstatSync(path)),
  list: fs.readdirSync,
  readlink: fs.readlinkSync,
  realpath: fs.promises.realpath,
  same: (one, other) => fs.statSync(one).ino === fs.statSync(other).ino,
  open,
  fwrite: (size) => fs.writeSync(fd, "w".repeat(size)),
  fread: (size) => read(Number(size), null),
  pwrite: (at) => fs.writeSync(fd, "p", Number(at)),
  pread: (at) => read(3, Number(at)),
  // Node.js has no such call, so this reads up to there by a stream.
  seek: async (end) => String(Buffer.concat(await fs.createReadStream(null, { fd, end: Number(end), fs: { read: fs.read, close: (_, done) => done() } }).toArray())),
  ftruncate: (size) => fs.ftruncateSync(fd, Number(size)),
  fstat: () => describe(fs.fstatSync(fd)),
};

for (const line of SCRIPT.split("\n").slice(0, -1)) {
  const [name, ...given] = line.split(" ");
  try {
    console.log(String(JSON.stringify(await OPERATIONS[name](...given))).replace(TOP, ""));
  } catch (error) {
    console.log("!", error.code ?? error.message);
  }
  // No relative path leads anywhere from a directory that has been removed, where Linux still has `.` and `..`.
  await fs.promises.realpath(".").catch(() => begin(start));
}
