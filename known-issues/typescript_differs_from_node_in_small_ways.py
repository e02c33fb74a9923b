"""A few of TypeScript's built-in functions give other results than Node's, with no error.

Promise 41: a program computes what the same source does natively.

What shows: cookies are joined with a comma, errors with different causes are equal, the length of
malformed hex is counted where Node estimates it, a body counts as used once it is locked, different
Blobs are equal, `zlib` ignores `finishFlush`, and a thenable that settles a subclass of Promise has
no context.

Takes about 60 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import { AsyncLocalStorage } from "node:async_hooks";
import { Buffer } from "node:buffer";
import { isDeepStrictEqual } from "node:util";
import zlib from "node:zlib";

console.log("cookies", new Headers([["cookie", "a"], ["cookie", "b"]]).get("cookie"));
console.log("causes", isDeepStrictEqual(new Error("a", { cause: 1 }), new Error("a", { cause: 2 })));
console.log("blobs", isDeepStrictEqual(new Blob(["a"]), new Blob(["bb"])));
console.log("hex", Buffer.byteLength("zzzz", "hex"));

const unfinished = zlib.deflateRawSync("text", { finishFlush: zlib.constants.Z_SYNC_FLUSH ?? 2 });
console.log("flush", unfinished.subarray(-4).toString("hex"));

const answer = new Response("text");
answer.body.getReader();
console.log("used", answer.bodyUsed);

class Subclass extends Promise {}
const storage = new AsyncLocalStorage();
const thenable = { then: (settle) => settle(storage.getStore()) };
storage.run("mine", () => new Subclass((settle) => settle(thenable)).then((it) => console.log("context", it)));
"""
NODES = {
    "cookies": "a; b",
    "causes": "false",
    "blobs": "false",
    "hex": "2",
    "flush": "0000ffff",
    "used": "false",
    "context": "mine",
}

if wrong := compare(project({"main.js": SOURCE}), NODES):
    broken("; ".join(wrong))
held("the results are Node's")
