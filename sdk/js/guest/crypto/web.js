// `CryptoKey`, and the methods of `crypto.subtle`, whose code is loaded on first use. Of the engine's
// own only `digest` is kept: its RSA and ECDSA end the program, and most of the rest is missing.

import { Uncloneable } from "../blob.js";

const METHODS = /** @type {const} */ (["decrypt", "deriveBits", "deriveKey", "encrypt", "exportKey", "generateKey", "importKey", "sign", "unwrapKey", "verify", "wrapKey"]);
const MAKING = Symbol();

/** @typedef {{ kty: "oct", bytes: Uint8Array } | import("./formats.js").Key} Material */
/** @typedef {{ material: any, type: string, extractable: boolean, algorithm: any, usages: string[] }} KeyState */

/** @type {(key: unknown) => KeyState} */
export let stateOf;

export class CryptoKey extends /** @type {new () => object} */ (/** @type {unknown} */ (Uncloneable)) {
  /** @type {KeyState} */
  #state;

  static {
    stateOf = (key) => {
      if (!(key instanceof CryptoKey)) throw new TypeError("the key must be a CryptoKey");
      return key.#state;
    };
    Object.defineProperty(this.prototype, Symbol.toStringTag, { value: "CryptoKey", configurable: true });
    for (const name of /** @type {const} */ (["type", "extractable", "algorithm", "usages"])) {
      // A copy, so that nobody can give a key more usages.
      const get = function () {
        return structuredClone(stateOf(this)[name]);
      };
      Object.defineProperty(this.prototype, name, { get, configurable: true, enumerable: true });
    }
  }

  /**
   * @param {symbol} permit
   * @param {KeyState} state
   */
  constructor(permit, state) {
    super();
    if (permit !== MAKING) throw new TypeError("Illegal constructor");
    this.#state = state;
  }
}

/** @type {(material: Material) => "secret" | "private" | "public"} */
export const typeOf = (material) => (material.kty === "oct" ? "secret" : material.d ? "private" : "public");

/** @type {(material: Material, algorithm: object, extractable: boolean, usages: string[]) => CryptoKey} */
export const makeKey = (material, algorithm, extractable, usages) =>
  new CryptoKey(MAKING, { material, type: typeOf(material), extractable: Boolean(extractable), algorithm, usages: [...new Set(usages)] });

const subtle = Object.getPrototypeOf(crypto.subtle);
const { digest } = subtle;

/** As in Node.js, the arguments are read at once and the outcome comes in a later task. @type {(work: () => unknown) => Promise<unknown>} */
const endingLater = (work) => Promise.try(work).finally(() => new Promise(require("../timers.js").setImmediate));

subtle.digest = (/** @type {unknown[]} */ ...args) => endingLater(() => digest.apply(crypto.subtle, args));
for (const name of METHODS) {
  subtle[name] = (/** @type {unknown[]} */ ...args) => endingLater(() => Reflect.apply(require("./subtle.js")[name], undefined, args));
}
