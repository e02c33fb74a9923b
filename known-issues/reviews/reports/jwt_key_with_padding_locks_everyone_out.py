"""A login provider's `jwks` ends its numbers with `=`, as Python's and Java's URL-safe encoders do unless told not to.

Promise: docs/names.md, that a token signed with RSA or ES256 opens its name, and that a refusal's body "says which" cause it has.
Expected: the program's answer. The RFC forbids the padding, but Node.js and `jose` verify these tokens.
Got, with no fault: 401, "the JWT has no valid signature by any key", for every user. Nothing says that the key could not be read.
Cause: `candidates` in crates/anchor/src/door/jwks.rs drops a key that `DecodingKey::from_jwk` refuses. About 30 s.
"""

from _kit import try_keys

try_keys("""
add("padded-rsa", rsa, ({ n }) => ({ n: `${n}==` }));
add("padded-ec", ec, ({ x, y }) => ({ x: `${x}=`, y: `${y}=` }));
""")
