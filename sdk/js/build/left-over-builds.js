// Finds the packages that have a build for browsers, one for Node.js, and a third for whatever else there may be.
//
// Unless they also have one for Workers, the bundler takes that third. It can assume neither platform, and so has
// stubs for what needs one. The build for Node.js is what the project's author has tried.

import { readFile } from "node:fs/promises";
import { join } from "node:path";

/** Every file that a branch of `exports` can lead to. @type {(branch: any) => string[]} */
const targetsOf = (branch) => (typeof branch === "string" ? [branch] : Object.values(branch ?? {}).flatMap(targetsOf));

/** The files that are reached only by passing over the builds for both platforms. @type {(branch: any, conditions: string[]) => string[]} */
function leftOverIn(branch, conditions) {
  if (typeof branch !== "object" || branch === null || conditions.some((name) => name in branch)) return [];
  const { browser, node, ...others } = branch;
  if (!browser || !node) return Object.values(branch).flatMap((inner) => leftOverIn(inner, conditions));
  const named = targetsOf([browser, node]);
  return targetsOf(others).filter((file) => !named.includes(file));
}

/**
 * The names of those whose third build is among a bundle's `inputs`, which are paths from `root`.
 * @type {(root: string, inputs: Record<string, unknown>, conditions: string[]) => Promise<string[]>}
 */
export async function withLeftOverBuilds(root, inputs, conditions) {
  const folders = new Set(Object.keys(inputs).map((path) => path.match(/.*node_modules\/(?:@[^/]+\/)?[^/]+/)?.[0]).filter(Boolean));
  const names = [...folders].map(async (folder) => {
    const { exports } = JSON.parse(await readFile(join(root, folder, "package.json"), "utf8").catch(() => "{}"));
    return leftOverIn(exports, conditions).some((file) => join(folder, file) in inputs) ? [folder.split("node_modules/").at(-1)] : [];
  });
  return (await Promise.all(names)).flat();
}
