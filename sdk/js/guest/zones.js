// Time zones by name. See build/zones.js for their data.

import TABLE from "generated:zones";

const DAY_MS = 86_400_000;
/** The rules are written out until then. The calendar repeats itself every 400 years, and they do too. */
const LAST_MS = Date.UTC(2500, 0);
export const CYCLE_MS = 146_097 * DAY_MS;

/** @type {Map<string, Zone>} */
const known = new Map();

export class Zone {
  /** In seconds east of Greenwich. */
  #offsets;
  /** When each offset but the last ends. */
  #ends;
  #titles;

  /**
   * @param {number[]} offsets
   * @param {number[]} lengths
   * @param {string[]} titles
   */
  constructor(offsets, lengths, titles) {
    let end = 0;
    this.#offsets = offsets;
    this.#ends = lengths.map((seconds) => (end += 1000 * seconds));
    this.#titles = titles;
  }

  /** @param {string} name */
  static named(name) {
    const key = name.toLowerCase();
    if (known.has(key)) return known.get(key);
    const at = /^[\w/+-]+$/.test(key) ? TABLE.indexOf(` ${key} `) : -1;
    if (at < 0) throw new RangeError(`Invalid time zone specified: ${name}`);
    const packed = Uint8Array.fromBase64(TABLE.slice(TABLE.indexOf("\t", at) + 1, TABLE.indexOf("\n", at)));
    const { offsets, lengths, titles } = JSON.parse(new TextDecoder().decode(require("pako").inflateRaw(packed)));
    return known.set(key, new Zone(offsets, lengths, titles[key])).get(key);
  }

  /**
   * In milliseconds.
   * @param {number} instant
   */
  offsetAt(instant) {
    if (instant >= LAST_MS) instant = LAST_MS - CYCLE_MS + ((instant - LAST_MS) % CYCLE_MS);
    let [low, high] = [0, this.#ends.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (this.#ends[middle] <= instant) low = middle + 1;
      else high = middle;
    }
    return 1000 * this.#offsets[low];
  }

  /**
   * A time that the clocks show twice, or skip, is read with the offset from before the change.
   * @param {number} shown The time on the zone's clocks, as if that were UTC.
   */
  instantOf(shown) {
    const offsets = [this.offsetAt(shown - DAY_MS), this.offsetAt(shown + DAY_MS)];
    return shown - (offsets.find((offset) => this.offsetAt(shown - offset) === offset) ?? offsets[0]);
  }

  /** @param {number} instant */
  titleAt(instant) {
    const year = new Date(instant).getUTCFullYear();
    const standard = Math.min(this.offsetAt(Date.UTC(year, 0)), this.offsetAt(Date.UTC(year, 6)));
    return this.#titles[Number(this.offsetAt(instant) > standard)];
  }
}

const UTC = new Zone([0], [], ["Coordinated Universal Time", "Coordinated Universal Time"]);
known.set("utc", UTC);

/** The zone that `TZ` names. As in Node.js, a program may set that while it runs. */
export function localZone() {
  const name = process.env.TZ;
  return name ? Zone.named(String(name).replace(/^:?(\/usr\/share\/zoneinfo\/)?/, "").replace(/^UTC0$/, "UTC")) : UTC;
}
