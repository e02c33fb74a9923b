// Turns a TypeScript or JavaScript project into a component. `driftwood build` runs this, once it
// has installed the project's dependencies and run prepare.js.
//
// Usage: node build.js MAIN WORK. It leaves WORK/snapshot.component.wasm, and in WORK/root the
// files to attach to it.

import { createHash } from "node:crypto";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { bundleProject } from "./build/project.js";
import { makeComponent } from "./build/snapshot.js";
import { scriptFile, sharedModule } from "./build/wrap.js";

const [main, work] = process.argv.slice(2);

/** No two snapshots are alike to the byte, so the last one is kept for as long as it is right. */
async function updateComponent(project) {
  const { shared, files, usesContext } = project;
  // A file's number changes whenever the project gains one.
  const places = shared.map(({ lines }) => lines.map((segments) => segments.map(([column, , line]) => `${column}:${line}`).join()));
  const names = [...new Set(shared.flatMap(({ lines }) => lines.flatMap((segments) => segments.map(([, file]) => file))))].map((file) => files[file]);
  const digest = createHash("sha256").update(JSON.stringify([import.meta.url, shared.map(({ text }) => text), places, names, usesContext])).digest("hex");
  const digestPath = join(work, "snapshot.digest");
  if (digest === (await readFile(digestPath, "utf8").catch(() => ""))) return;
  await rm(digestPath, { force: true });
  await writeFile(join(work, "snapshot.component.wasm"), await makeComponent(sharedModule(project), work));
  await writeFile(digestPath, digest);
}

try {
  const project = await bundleProject(main);
  await updateComponent(project);
  await mkdir(join(work, "root"), { recursive: true });
  await writeFile(join(work, "root/driftwood-script.json"), scriptFile(project));
} catch (error) {
  console.error(error.message ?? error);
  process.exitCode = 1;
}
