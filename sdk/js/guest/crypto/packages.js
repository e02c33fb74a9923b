// What is used of the packages for curves and ciphers. A `require` of one would keep all of it in every module.

export { aeskw } from "@noble/ciphers/aes.js";
export { ed25519, x25519 } from "@noble/curves/ed25519.js";
export { p256, p384, p521 } from "@noble/curves/nist.js";
