// Keys, signatures and ciphers. What is random is checked against what Node.js made once, in `made-by-node.js`.

import crypto from "node:crypto";

import * as jose from "jose";
import jwt from "jsonwebtoken";

import MADE from "./made-by-node.js";
import { probe } from "./probes.js";

const { subtle } = globalThis.crypto;
const hex = (bytes) => Buffer.from(bytes).toString("hex");
const short = (bytes) => crypto.hash("sha1", Buffer.from(bytes));
const sorted = (object) => Object.entries(object).sort();
const outcome = (work) => (async () => work())().then((value) => value ?? "done", (error) => error.name);
const DATA = Buffer.from("The quick brown fox jumps over the lazy dog");

for (const [alg, { kind, token }] of Object.entries(MADE.tokens)) {
  probe(`tokens, ${alg}`, async () => {
    const pem = MADE.keys[kind];
    const publicPem = crypto.createPublicKey(pem).export({ type: "spki", format: "pem" });
    const [secret, key] = [await jose.importPKCS8(pem, alg, { extractable: true }), await jose.importSPKI(publicPem, alg)];
    const keys = jose.createLocalJWKSet({ keys: [await jose.exportJWK(key)] });
    const ours = await new jose.SignJWT({ sub: "ann" }).setProtectedHeader({ alg }).sign(secret);
    const forged = token.replace(/\..*\./, `.${Buffer.from('{"sub":"eve"}').toString("base64url")}.`);
    const verdicts = [];
    for (const each of [token, ours, forged, token.slice(0, -8)]) verdicts.push(await outcome(async () => (await jose.jwtVerify(each, keys)).payload));
    const viaNode = alg === "EdDSA" ? [] : [token, ours, jwt.sign({ sub: "bob" }, pem, { algorithm: alg })].map((each) => jwt.verify(each, publicPem).sub);
    return [verdicts, viaNode, /^(RS|Ed)/.test(alg) && short(ours), short(await jose.exportPKCS8(secret)), short(JSON.stringify(sorted(await jose.exportJWK(secret)))), key.usages];
  });
}

for (const [name, { kind, token }] of Object.entries(MADE.secrets)) {
  probe(`encrypted tokens, ${name}`, async () => {
    const [alg, enc] = name.split(" ");
    const secret = kind ? await jose.importPKCS8(MADE.keys[kind], alg) : DATA.subarray(0, 32);
    const key = kind ? await jose.importSPKI(crypto.createPublicKey(MADE.keys[kind]).export({ type: "spki", format: "pem" }), alg) : secret;
    const ours = await new jose.CompactEncrypt(DATA).setProtectedHeader({ alg, enc }).encrypt(key);
    const open = (each) => outcome(async () => hex((await jose.compactDecrypt(each, secret)).plaintext));
    return [await open(token), await open(ours), await open(`${token.slice(0, -4)}AAAA`)];
  });
}

probe("forms of keys", () =>
  Object.values(MADE.keys).flatMap((pem) => [crypto.createPrivateKey(pem), crypto.createPublicKey(pem)]).map((key) => [
    key.asymmetricKeyType,
    String(Object.values(key.asymmetricKeyDetails)),
    ["spki", "pkcs8", "pkcs1", "sec1"].map((type) => {
      try {
        const text = key.export({ type, format: "pem" });
        return [short(text), (key.type === "public" ? crypto.createPublicKey : crypto.createPrivateKey)(text).equals(key)];
      } catch {
        return "thrown";
      }
    }),
  ]),
);

probe("new keys", async () => {
  const rsa = { modulusLength: 1025, publicExponent: Uint8Array.of(1, 0, 1), hash: "SHA-256" };
  const results = [];
  for (const algorithm of [{ name: "RSA-PSS", saltLength: 20, ...rsa }, { name: "ECDSA", namedCurve: "P-256", hash: "SHA-512" }, { name: "Ed25519" }]) {
    const make = () => subtle.generateKey(algorithm, false, ["sign", "verify"]);
    const [ours, other] = [await make(), await make()];
    const signature = await subtle.sign(algorithm, ours.privateKey, DATA);
    const verdicts = await Promise.all([ours, other].map(({ publicKey }) => subtle.verify(algorithm, publicKey, signature, DATA)));
    results.push(verdicts, signature.byteLength, ours.publicKey.algorithm, ours.privateKey.usages, await outcome(() => subtle.exportKey("jwk", ours.privateKey)).then(Boolean));
  }
  return results;
});

probe("ciphers and derivation", async () => {
  const secret = (name, usages, length = 16) => subtle.importKey("raw", DATA.subarray(0, length), name, false, usages);
  const results = [];
  const [iv, counter] = [new Uint8Array(16), new Uint8Array(16).fill(0xff)];
  for (const algorithm of [{ name: "AES-GCM", iv, additionalData: DATA }, { name: "aes-gcm", iv, tagLength: 96 }, { name: "AES-CBC", iv }, { name: "AES-CTR", counter, length: 12 }]) {
    const key = await secret(algorithm.name, ["encrypt", "decrypt"]);
    const sealed = await subtle.encrypt(algorithm, key, DATA);
    results.push(hex(sealed), hex(await subtle.decrypt(algorithm, key, sealed)), await outcome(() => subtle.decrypt(algorithm, key, sealed.slice(1)).then(hex)));
  }
  for (const algorithm of [{ name: "HKDF", info: DATA }, { name: "PBKDF2", iterations: 3 }]) {
    const key = await subtle.deriveKey({ ...algorithm, hash: "SHA-256", salt: iv }, await secret(algorithm.name, ["deriveKey"]), { name: "HMAC", hash: "SHA-384" }, true, ["sign"]);
    results.push(key.algorithm.length, hex(await subtle.sign("HMAC", key, DATA)));
  }
  return results;
});

probe("misuse of crypto.subtle", async () => {
  const ecdsa = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };
  const jwk = crypto.createPublicKey(MADE.keys["P-256"]).export({ format: "jwk" });
  const key = await subtle.importKey("jwk", jwk, ecdsa, true, ["verify"]);
  const misuses = [
    () => subtle.importKey("jwk", { ...jwk, y: jwk.x }, ecdsa, true, ["verify"]),
    () => subtle.importKey("jwk", jwk, { ...ecdsa, namedCurve: "P-384" }, true, ["verify"]),
    () => subtle.importKey("jwk", jwk, ecdsa, true, ["sign"]),
    () => subtle.importKey("spki", DATA, ecdsa, true, ["verify"]),
    () => subtle.importKey("raw", DATA, "AES-GCM", true, ["encrypt"]),
    () => subtle.importKey("raw", DATA, "ROT13", true, ["encrypt"]),
    () => subtle.sign(ecdsa, key, DATA),
    () => subtle.verify(ecdsa, {}, DATA, DATA),
    () => subtle.verify(ecdsa, key, new Uint8Array(64), DATA),
    () => subtle.verify(ecdsa, key, new Uint8Array(), new Uint8Array()),
    () => subtle.digest("SHA-256", "text"),
    () => subtle.digest("SHA-0", DATA),
    () => subtle.digest("SHA-256", new ArrayBuffer(0)).then(hex),
    () => globalThis.crypto.getRandomValues(new Uint8Array()).length,
    () => new CryptoKey(),
  ];
  return Promise.all(misuses.map(outcome));
});

probe("RSA keys that are too large to use", () => {
  const ones = (length) => Buffer.alloc(length, 255).toString("base64url");
  const isUsable = ([n, e]) => {
    try {
      return crypto.publicEncrypt(crypto.createPublicKey({ key: { kty: "RSA", n: ones(n), e: ones(e) }, format: "jwk" }), Buffer.of(1)).length;
    } catch {
      return false;
    }
  };
  return [[2049, 1], [385, 9], [385, 8], [128, 129]].map(isUsable);
});
