// Tunes the garbage collector, whose defaults suit a browser's tab: it lets 64 MiB of new objects,
// 40 MiB of old ones and 57 MiB of buffers accumulate, and Wasm memory never shrinks.
//
// The engine offers no way to set them. But the build appends this script to the generated bindings,
// which can see all of its memory, and saves that memory afterwards. So the settings are found by
// their default values, and overwritten.
{
  const MiB = 1 << 20;

  // SpiderMonkey's `GCSchedulingTunables`: each field's offset and type, its default, and ours.
  const SETTINGS = {
    // Remove the engine's own limit, so that only the manifest's `memory` applies.
    maxHeapBytes: [0, "Uint32", 32 * MiB, 2 ** 32 - 1],
    maxNurseryBytes: [8, "Uint32", 64 * MiB, MiB / 4],
    // A heap smaller than these is treated as if it had their size.
    heapBaseBytes: [12, "Uint32", 27 * MiB, MiB],
    buffersBaseBytes: [72, "Uint32", 38 * MiB, MiB],
    // How far the heap may grow between collections that come often. Otherwise it is 1.5 already.
    busyGrowth: [56, "Float64", 3, 1.5],
  };

  const fields = Object.values(SETTINGS);
  const [memory, words] = [new DataView($memory.buffer), new Uint32Array($memory.buffer)];
  const areAt = (start) => fields.every(([at, type, value]) => memory[`get${type}`](start + at, true) === value);
  let word = -1;
  do word = words.indexOf(SETTINGS.maxHeapBytes[2], word + 1);
  while (word >= 0 && !areAt(4 * word));
  if (word < 0) throw new Error("cannot find the collector's settings in this componentize-js");
  for (const [at, type, , ours] of fields) memory[`set${type}`](4 * word + at, ours, true);
}
