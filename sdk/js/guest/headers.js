// The standard Headers, which like Node's joins cookies with a semicolon. The engine's uses a comma.

const { Headers: EngineHeaders } = globalThis;

export class Headers extends EngineHeaders {
  constructor(init = []) {
    super();
    if (Object(init) !== init) throw new TypeError("headers must be an object, or a list of pairs");
    for (const field of init[Symbol.iterator] === undefined ? Object.entries(init) : init) {
      const pair = typeof field === "object" ? [...field] : [];
      if (pair.length !== 2) throw new TypeError("each header must be a name and a value");
      this.#append(...pair);
    }
  }

  append(name, value) {
    if (arguments.length < 2) throw new TypeError("a header needs a name and a value");
    this.#append(name, value);
  }

  #append(given, value) {
    const name = `${given}`;
    const earlier = name.toLowerCase() === "cookie" ? super.get(name) : null;
    if (earlier === null) return super.append(name, value);
    // This checks the value, and trims it.
    super.set(name, value);
    super.set(name, `${earlier}; ${super.get(name)}`);
  }
}
