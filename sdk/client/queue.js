const IDLE_BYTES = 4096;

/** Bytes that are added at one end and dropped at the other, each in constant time on average. */
export class ByteQueue {
  #buffer = new Uint8Array();
  #start = 0;
  #end = 0;

  /** All that it holds. The view is good until the next `push`. */
  get bytes() {
    return this.#buffer.subarray(this.#start, this.#end);
  }

  get length() {
    return this.#end - this.#start;
  }

  /** @param {Uint8Array} more */
  push(more) {
    if (this.#end + more.length > this.#buffer.length) {
      const held = this.bytes;
      this.#buffer = new Uint8Array(Math.max(IDLE_BYTES, 2 * held.length + more.length));
      this.#buffer.set(held);
      [this.#start, this.#end] = [0, held.length];
    }
    this.#buffer.set(more, this.#end);
    this.#end += more.length;
  }

  /** @param {number} count */
  drop(count) {
    this.#start += count;
    if (this.length > 0) return;
    this.#start = this.#end = 0;
    if (this.#buffer.length > IDLE_BYTES) this.#buffer = new Uint8Array();
  }
}
