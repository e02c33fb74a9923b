// Hands the guest the engine's own set of the promises that were rejected with no handler.
//
// The engine keeps that set exactly, and prints it only once `run` has returned, which for a server
// is never. JavaScript has no other way to learn of such a promise. Like collector.js, this runs in
// the bindings during the build, where it can see all of memory: it looks at every Set there, and
// takes the one that holds a promise which it has just rejected.
{
  const rejected = contentGlobal.Promise.reject();
  const sample = new contentGlobal.Set();

  // An element is two words, a payload and a tag. Reading the payload of `cell[1]` gives an
  // object's address, and writing it gives the object at an address.
  const cell = [0x5eed0001, sample];
  const words = new Uint32Array($memory.buffer);
  const indexesOf = (word) => {
    const found = [];
    for (let at = -1; (at = words.indexOf(word, at + 1)) >= 0; ) found.push(at);
    return found;
  };
  const copies = indexesOf(cell[0]);
  cell[0] += 1;
  const payload = copies.find((at) => words[at] === cell[0] && words[at + 2] > 0xffff && words[at + 3] >>> 8 === 0xffffff) + 2;

  // An object begins with its shape, its slots and its elements. All Sets share the first and last.
  const start = words[payload] / 4;
  const sets = indexesOf(words[start]).filter((at) => at % 2 === 0 && words[at + 2] === words[start + 2]);
  for (const at of sets) {
    words[payload] = 4 * at;
    if (cell[1].has(rejected)) contentGlobal.unhandledRejections = cell[1];
  }
  if (!contentGlobal.unhandledRejections) throw new Error("cannot find the unhandled rejections in this componentize-js");
  rejected.catch(() => {});
}
