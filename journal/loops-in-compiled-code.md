# Everyday work: loops in compiled code

2027-01-10

**The problem.** An independent review saw SHA-256 of 2 MB take 3.8 s in TypeScript, and a clone of 2,400 files 52 s. Nobody had timed such work. The aim was nothing over five times native.

[`benchmarks/everyday`](../benchmarks/everyday/README.md) has 71 jobs, before and after. It showed two different things:

- **Python was already near,** at 1.2 to 4.5 times, since its libraries are C. The one outlier was `memcmp`, which WASI's C library does a byte at a time.
- **A loop over bytes in JavaScript takes 100 to 3,000 times as long** as in Node.js, which has C++ or a JIT compiler for it. Our `crypto`, `zlib` and `Buffer` were such loops. What the engine has built in takes one to four times as long.

## Where the compiled code can be

| | |
|---|---|
| A Rust crate, compiled to Wasm and linked into the engine | The best for replay, since the code is in the module. But authors have no Rust, and we commit no binaries. |
| A package's own Wasm | It has a memory of its own, and a program has one. |
| **Host calls** | Chosen for hashes, AES, searches and UTF-16. They run at the processor's speed, with its SHA and AES instructions. |
| **The engine's own zlib** | Chosen for inflating. |

**The host calls are pure.** A hash's state goes back to the guest as bytes, so checkpoints and journals gain nothing new. Those bytes are the libraries' own layouts, and a test freezes them.
A call takes at most 256 KiB or 1,024 rounds, because a guest cannot be saved or stopped inside one.

**A search copies what it looks at,** since an array's address is hidden. To copy the rest of a buffer for each line of it would be quadratic, so pieces begin at 512 bytes and grow.

**Inflating on the host did not fit.** A stream can stop in the middle of a block. zlib's state has pointers, and so cannot be taken from a guest. `miniz_oxide`'s can be serialised, but its errors are not zlib's.
To resume from the start of a block is quadratic for small pieces. The engine has zlib 1.3.1 for its own streams, and `inflate` had survived as a function. The build points an import at it.

**A project's own `pako` uses that too.** We had a rule against patching packages, but isomorphic-git inflates with it, and nothing else would have mended the clone. Only `lib/zlib/inflate.js` is touched, which the ES build of pako 2 and 3 does not use.

`platform/computed.js` compares all this with Node.js on some 8,000 generated cases. It found that `fill` took a text for an offset, as it had before, and that our first stand-in set a flag in pako's header that pako leaves alone.

## What is still over five times

| | Why |
|---|---|
| Deflate, 100 to 150 times | Node's zlib has Chromium's hash function, and so picks other matches than the engine's zlib does. `pako` gives Node's very bytes, and we kept that. To clear its tables with `fill` took a small input from 9.7 to 2.2 ms. |
| Regular expressions that backtrack, 20 to 40 times | The engine interprets them. A library on the host would have to match JavaScript's rules exactly, and bound its time. |
| A small hash, or one search, 15 to 20 times | The host takes a microsecond. The rest is some hundred steps of the interpreter, at a few microseconds for each object that is made. A hash no longer builds a stream unless it is used as one. |
| Latin-1 and UTF-16, 10 to 35 times | Text leaves the engine only as UTF-8. `atob` and `btoa` were no quicker (63 ms against 57 for 2 MB both ways), and nor by much was a `TextDecoder` for UTF-16 (11 against 17). |
| Promises, tokenizers, small files and other plain JavaScript | It is the interpreter. |
| Python's SHA-1, SHA-256 and base64, 6 to 14 times | They are C, without the processor's instructions, and take 8 to 17 ms for 2 MB. A wrapper in Python that called the host would slow down short inputs, which are far more common. Not tried. |

The templates' cost for each event was not worked on. The leads in [the last entry](cheaper-interpreters.md) need CPython compiled anew, and componentize-py brings it ready made.
