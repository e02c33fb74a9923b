"""A few of TypeScript's built-in functions give other results than Node's, with no error.

Promise 41: a program computes what the same source does natively.

What shows: cookies are joined with a comma, errors with different causes are equal, and the length
of malformed hex is counted where Node estimates it.

Takes about 60 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import { Buffer } from "node:buffer";
import { isDeepStrictEqual } from "node:util";

console.log("cookies", new Headers([["cookie", "a"], ["cookie", "b"]]).get("cookie"));
console.log("causes", isDeepStrictEqual(new Error("a", { cause: 1 }), new Error("a", { cause: 2 })));
console.log("hex", Buffer.byteLength("zzzz", "hex"));
"""
if wrong := compare(
    project({"main.js": SOURCE}), {"cookies": "a; b", "causes": "false", "hex": "2"}
):
    broken("; ".join(wrong))
held("the results are Node's")
