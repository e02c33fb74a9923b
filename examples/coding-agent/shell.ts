// just-bash, on the program's own files.

import fs from "node:fs";
import { resolve } from "node:path";

import { Bash, defineCommand } from "just-bash/browser";

import { git } from "./git";

const MAX_OUTPUT_CHARACTERS = 20_000;

type Encoding = BufferEncoding | { encoding?: BufferEncoding | null };
type Entry = { isFile(): boolean; isDirectory(): boolean; isSymbolicLink(): boolean };

const encodingOf = (options?: Encoding): BufferEncoding => (typeof options === "string" ? options : options?.encoding) ?? "utf8";
/** The shell wants as values what Node.js has as methods. */
const plain = <T extends Entry>(entry: T) => ({ ...entry, isFile: entry.isFile(), isDirectory: entry.isDirectory(), isSymbolicLink: entry.isSymbolicLink() });

const { chmod, cp, link, mkdir, readdir, readlink, realpath, rename, rm, symlink, utimes } = fs.promises;

/** `/tmp` is another file system than `/workspace`. */
async function mv(from: string, to: string): Promise<void> {
  try {
    await rename(from, to);
  } catch (error) {
    if ((error as { code?: string }).code !== "EXDEV") throw error;
    await cp(from, to, { recursive: true, preserveTimestamps: true, verbatimSymlinks: true });
    await rm(from, { recursive: true });
  }
}

/** The shell edits a file as UTF-8, and would write U+FFFD back for each byte that is not. */
async function writeFile(path: string, data: string | Uint8Array, options?: Encoding): Promise<void> {
  if (typeof data === "string" && data.includes("\ufffd") && fs.existsSync(path)) {
    const old = fs.readFileSync(path);
    if (!old.equals(Buffer.from(old.toString()))) throw new Error(`${path} is not UTF-8, and this would damage it`);
  }
  fs.writeFileSync(path, data, encodingOf(options));
}

const files = {
  chmod, link, mv, readdir, readlink, realpath, rm, symlink, utimes, writeFile,
  cp: (from: string, to: string, options?: { recursive?: boolean }) => cp(from, to, { ...options, verbatimSymlinks: true }),
  mkdir: async (path: string, options?: { recursive?: boolean }): Promise<void> => void (await mkdir(path, options)),
  resolvePath: resolve,
  exists: async (path: string) => fs.existsSync(path),
  stat: async (path: string) => plain(fs.statSync(path)),
  lstat: async (path: string) => plain(fs.lstatSync(path)),
  readdirWithFileTypes: async (path: string) => fs.readdirSync(path, { withFileTypes: true }).map(plain),
  readFile: async (path: string, options?: Encoding) => fs.readFileSync(path, encodingOf(options)),
  readFileBuffer: async (path: string) => fs.readFileSync(path),
  appendFile: async (path: string, data: string | Uint8Array, options?: Encoding) => fs.appendFileSync(path, data, encodingOf(options)),
  getAllPaths: () => fs.readdirSync("/workspace", { recursive: true, encoding: "utf8" }).map((path: string) => `/workspace/${path}`),
};

const bash = new Bash({ fs: files, cwd: "/workspace", customCommands: [defineCommand("git", git)] });

export async function run(script: string): Promise<string> {
  const { stdout, stderr, exitCode } = await bash.exec(script);
  const output = stdout + stderr;
  const shown = output.length > MAX_OUTPUT_CHARACTERS ? `${output.slice(0, MAX_OUTPUT_CHARACTERS)}\n[the rest is left out]\n` : output;
  return exitCode === 0 ? shown : `${shown}[exit code ${exitCode}]\n`;
}
