// `Math.random`. The engine's own may be seeded during the build, and so alike in every program.

Math.random = () => {
  throw new Error("a random number drawn during the build would be the same in every program");
};

export function seedRandom() {
  let [a, b, c, d] = crypto.getRandomValues(new Int32Array(4));
  // Marsaglia's xorshift128.
  const next = () => {
    const t = a ^ (a << 11);
    a = b;
    b = c;
    c = d;
    d ^= (d >>> 19) ^ t ^ (t >>> 8);
    return d >>> 0;
  };
  Math.random = () => ((next() >>> 5) * 2 ** 26 + (next() >>> 6)) / 2 ** 53;
}
