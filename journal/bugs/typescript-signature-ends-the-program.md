# One check of a signature ended a TypeScript program

**How it showed.** An independent review imported a public key for RSA or ECDSA with `crypto.subtle`, as any check of a login token does. The program trapped in
`random_get`, 20 times of 20. `jose` failed with a `DataError` before it got that far.

**Cause.** The engine's `crypto.subtle` is OpenSSL, which seeds its generator through WASI 0.1's `random_get`. The toolchain replaces that import with a trap.

| Option | |
|---|---|
| Give the engine a real `random_get` | It would end the trap. But OpenSSL's generator would then live in memory, and a fork would repeat its parent's draws. The engine also cannot generate or export a key, encrypt or derive, so `jose` would still fail in most uses. Not built. |
| A polyfill of WebCrypto | Not tried. Each brings its own ASN.1 and curve libraries into every module, and none would serve `node:crypto`. |
| **The standard's checks of our own, over `@noble/curves` and `@noble/ciphers`** | The hashes already came from that family. Every random byte is drawn from the host at the call. One core also gives `node:crypto` its keys and signatures, which `jsonwebtoken` needs. |

That family has no RSA. Ours is on `BigInt`, with blinding, a check of each private result, and verification by encoding again and comparing, so no padding is parsed.
`digest` is still the engine's, and HMAC is two calls of it, since compiled hashes are far quicker than interpreted ones.

| On a busy machine, in ms | A new key, with loading the code | Sign | Verify |
|---|---|---|---|
| RSA 2048 | 1,600 (one run; it varies with luck) | 40 to 50 | 2 |
| P-256 | 170 | 8 to 11 | 19 to 27 |
| Ed25519 | 270 | 12 to 14 | 19, and 160 the first time |

AES-GCM takes 130 ms for 100 kB.

**What is left.** `BigInt`'s time depends on its operands, so this is not constant-time code. `node:crypto` has no ciphers, certificates or keys with a passphrase, and a `CryptoKey` cannot be cloned.
Each of those throws.

**Test.** `keys.js`, in `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`, opens tokens that Node.js made, and compares all that is deterministic byte for byte.
