# Two packages got builds that give other results

2027-01-09. Found by an independent review, made by a model as an author of agents.

**How it showed.** `iconv-lite` 1.1 returned a `Uint8Array`, so `.toString("hex")` was silently "130,160,63", and it had no `decodeStream`. Stripe's `generateTestHeaderString` threw.

**Cause.** `build` asks a package for its build for Workers, and else for its default. For these two that is one without `Buffer` and `node:crypto`.

**Fix.** They get their builds for Node.js, by a list in `build/project.js`.

**Why a list.** We weighed asking every package for its build for Node.js, and did not try it. A build cannot tell which of those need what a program lacks, such as `http2` or a process,
so projects that work today could stop working. Another package may therefore still differ in this way.

**Test.** `a_package_whose_other_builds_differ_gets_the_one_for_node` has a stand-in with the same `exports`. The real `iconv-lite` 1.1.0 and Stripe 23.4.0 were compared with Node.js by hand:
encoding, a stream, webhooks checked in both ways, and a call through each of Stripe's HTTP clients.

**Cost.** A program needs a new build.
