// A program's output, which is read on from where it was left.

import { call } from "./api.js";
import { count, faint, h } from "./dom.js";

const LINES_MAX = 5000;
/** A program may never end its line. */
const LINE_CHARACTERS_MAX = 100_000;
const STAMP = /^(\d{4}-\d\d-\d\dT[\d:.]+Z) /;
/** A terminal's colours, cursor movements, titles and links. */
const ESCAPES = new RegExp(String.raw`\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b]*(\x07|\x1b\\)|[(-+].)`, "g");

export class Output {
  element = h("pre", {});
  #offset = 0;
  #decoder = new TextDecoder();
  /** The last line, if it has not ended. An escape may be split between two reads. */
  #unfinished = "";

  /** @param {string} path @param {AbortSignal} signal @returns {Promise<this>} */
  async readOn(path, signal) {
    const response = await call(`${path}&from=${this.#offset}&timestamps=true`, { signal });
    const bytes = await response.arrayBuffer();
    const lost = Number(response.headers.get("driftwood-offset")) - this.#offset;
    this.#offset = Number(response.headers.get("driftwood-next-offset"));
    if (lost > 0) {
      this.element.append(h("div", {}, faint(`[${count(lost, "byte")} overwritten]`)));
      [this.#unfinished, this.#decoder] = ["", new TextDecoder()];
    }
    if (bytes.byteLength > 0) this.#append(this.#decoder.decode(bytes, { stream: true }));
    return this;
  }

  /** @param {string} text @returns {void} */
  #append(text) {
    if (this.#unfinished) this.element.lastChild.remove();
    const lines = (this.#unfinished + text).split("\n");
    const last = lines.pop();
    this.#unfinished = last.length < LINE_CHARACTERS_MAX ? last : "";
    this.element.append(...[...lines, ...(last ? [last] : [])].slice(-LINES_MAX).map(row));
    while (this.element.childElementCount > LINES_MAX) this.element.firstChild.remove();
  }
}

/** @param {string} line @returns {Element} */
function row(line) {
  const [stamp = "", at] = STAMP.exec(line) ?? [];
  const time = at ? h("time", { datetime: at, title: at }, new Date(at).toLocaleTimeString(undefined, { hour12: false })) : null;
  return h("div", {}, time, h("span", {}, line.slice(stamp.length).replace(ESCAPES, "")));
}
