// A small `git` command, made of isomorphic-git. Its requests are ordinary effects.

import fs from "node:fs";
import { basename, relative, resolve } from "node:path";

import isomorphic from "isomorphic-git";
import http from "isomorphic-git/http/web";

const USAGE = `usage: git clone URL [DIRECTORY] | status | add PATH... | commit -m MESSAGE | log | checkout [-b] BRANCH | push\n`;
const author = { name: process.env.GIT_AUTHOR_NAME ?? "Coding agent", email: process.env.GIT_AUTHOR_EMAIL ?? "agent@example.com" };

/** A path, and its contents in the last commit, the directory and the index. Equal numbers are equal contents, and 0 is none. */
type Status = [path: string, head: number, working: number, staged: number];

const mark = (before: number, after: number) => (before === after ? " " : before === 0 ? "A" : after === 0 ? "D" : "M");

async function carryOut([verb, ...args]: string[], cwd: string): Promise<string> {
  if (verb === "help") return USAGE;
  if (verb === "clone" && args[0]?.startsWith("http")) {
    const dir = resolve(cwd, args[1] ?? basename(args[0], ".git"));
    await isomorphic.clone({ fs, http, dir, url: args[0], depth: 1, singleBranch: true });
    return `Cloned into ${dir}\n`;
  }
  const repository = { fs, dir: await isomorphic.findRoot({ fs, filepath: cwd }) };
  if (verb === "status") {
    const rows: Status[] = await isomorphic.statusMatrix(repository);
    const lines = rows.map(([path, head, working, staged]) => `${mark(head, staged)}${mark(staged, working)} ${path}\n`);
    return lines.filter((line) => !line.startsWith("  ")).join("");
  }
  if (verb === "add" && args.length > 0) {
    const filepaths = args.map((path) => (path === "-A" ? "." : relative(repository.dir, resolve(cwd, path)) || "."));
    const rows: Status[] = await isomorphic.statusMatrix({ ...repository, filepaths });
    for (const [filepath, , working, staged] of rows) {
      if (working !== staged) await (working === 0 ? isomorphic.remove : isomorphic.add)({ ...repository, filepath });
    }
    return "";
  }
  if (verb === "commit" && args.length === 2 && args[0] === "-m") {
    return `Committed ${await isomorphic.commit({ ...repository, author, message: args[1] })}\n`;
  }
  if (verb === "log") {
    const commits: { oid: string; commit: { message: string } }[] = await isomorphic.log({ ...repository, depth: 20 });
    return commits.map(({ oid, commit }) => `${oid.slice(0, 7)} ${commit.message.split("\n")[0]}\n`).join("");
  }
  if (verb === "checkout" && args.length === (args[0] === "-b" ? 2 : 1)) {
    await (args[0] === "-b" ? isomorphic.branch({ ...repository, ref: args[1], checkout: true }) : isomorphic.checkout({ ...repository, ref: args[0] }));
    return "";
  }
  if (verb === "push" && args.length === 0) {
    await isomorphic.push({ ...repository, http });
    return "Pushed\n";
  }
  throw new Error(USAGE);
}

export async function git(args: string[], { cwd }: { cwd: string }): Promise<{ stdout: string; stderr: string; exitCode: number }> {
  try {
    return { stdout: await carryOut(args, cwd), stderr: "", exitCode: 0 };
  } catch (error) {
    return { stdout: "", stderr: `git: ${error}\n`, exitCode: 1 };
  }
}
