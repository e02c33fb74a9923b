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
const files = {
  chmod, cp, link, readdir, readlink, realpath, rm, symlink, utimes,
  mkdir: async (path: string, options?: { recursive?: boolean }): Promise<void> => void (await mkdir(path, options)),
  mv: rename,
  resolvePath: resolve,
  exists: async (path: string) => fs.existsSync(path),
  stat: async (path: string) => plain(fs.statSync(path)),
  lstat: async (path: string) => plain(fs.lstatSync(path)),
  readdirWithFileTypes: async (path: string) => fs.readdirSync(path, { withFileTypes: true }).map(plain),
  readFile: async (path: string, options?: Encoding) => fs.readFileSync(path, encodingOf(options)),
  readFileBuffer: async (path: string) => fs.readFileSync(path),
  writeFile: async (path: string, data: string | Uint8Array, options?: Encoding) => fs.writeFileSync(path, data, encodingOf(options)),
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
