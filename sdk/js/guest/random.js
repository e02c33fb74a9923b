// `Math.random`. The engine's own may be seeded during the build, and so alike in every program.

Math.random = () => {
  throw new Error("a random number drawn during the build would be the same in every program");
};

/** Each number is drawn from the host. With a generator in memory, a fork would repeat its parent's. */
export function seedRandom() {
  const words = new Uint32Array(2);
  const draw = crypto.getRandomValues.bind(crypto, words);
  Math.random = () => {
    draw();
    return ((words[0] >>> 5) * 2 ** 26 + (words[1] >>> 6)) / 2 ** 53;
  };
}
