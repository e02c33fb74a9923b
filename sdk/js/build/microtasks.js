// Lets the guest ask whether any microtask is waiting, which decides when ticks run. See guest/ticks.js.
//
// JavaScript has no way to tell. Like collector.js, this runs in the bindings during the build, where it can see
// all of the engine's memory: it queues microtasks, and takes the word that counts them. The queue must be empty before.

/** Only its text is used, so it may refer to nothing else in this file. @type {(memory: { buffer: ArrayBuffer }, guest: any) => void} */
export function watchMicrotasks(memory, guest) {
  const COUNT = 1237;
  // The queue is two vectors, each an allocator, an address, a length and a capacity. The first is empty only if both are, and the second takes what is added.
  const VECTOR_WORDS = 4;

  const words = new guest.Uint32Array(memory.buffer);
  const add = () => guest.queueMicrotask(() => {});
  for (let added = 0; added <= COUNT; added++) add();
  const candidates = [];
  for (let at = -1; (at = words.indexOf(COUNT, at + 1)) >= 0; ) candidates.push(at);
  add();
  const found = candidates.filter((at) => words[at] === COUNT + 1 && words[at - VECTOR_WORDS] === 1);
  if (found.length !== 1) throw new Error("cannot find the queue of microtasks in this componentize-js");
  const lengthAt = found[0] - VECTOR_WORDS;
  guest.hasMicrotasks = () => words[lengthAt] > 0;
}
