// Reads a model's streamed answer out of its events, for OpenAI's two APIs, Anthropic's and Gemini's.

/** @typedef {{kind: "text" | "reasoning" | "tool", text: string}} Piece */

/**
 * What the model said, in order. Nothing if the body is no event stream, or has no event of those APIs.
 * @param {string} body @returns {Piece[]}
 */
export function spoken(body) {
  /** @type {Piece[]} */
  const pieces = [];
  for (const [kind, text, isNew] of events(body).flatMap(deltas)) {
    if (typeof text !== "string" || text === "") continue;
    if (!isNew && pieces.at(-1)?.kind === kind) pieces.at(-1).text += text;
    else pieces.push({ kind, text });
  }
  return pieces;
}

/** The data of each event that is JSON. @param {string} body @returns {any[]} */
function events(body) {
  return body.replace(/^\uFEFF/, "").replace(/\r\n?/g, "\n").split("\n\n").flatMap((event) => {
    const data = event.split("\n").filter((line) => line.startsWith("data:")).map((line) => line.slice("data:".length));
    try {
      return [JSON.parse(data.join("\n")) ?? {}];
    } catch {
      return [];
    }
  });
}

/** @typedef {[Piece["kind"], unknown, boolean?]} Delta Its kind, its text, and whether it begins a piece. */

/** @param {unknown} list @returns {any[]} */
const each = (list) => (Array.isArray(list) ? list.filter(Boolean) : []);

/** @param {unknown} name @returns {Delta} */
const toolCall = (name) => ["tool", typeof name === "string" && name ? `${name} ` : "", true];

/** @param {any} event @returns {Delta[]} */
function deltas({ type, choices, candidates, delta, item, content_block }) {
  switch (type) {
    case "response.output_text.delta":
    case "response.refusal.delta":
      return [["text", delta]];
    case "response.reasoning_summary_text.delta":
    case "response.reasoning_text.delta":
      return [["reasoning", delta]];
    case "response.output_item.added":
      return [toolCall(item?.name)];
    case "response.function_call_arguments.delta":
      return [["tool", delta]];
    case "content_block_start":
      return [toolCall(content_block?.name)];
    case "content_block_delta":
      return [["text", delta?.text], ["reasoning", delta?.thinking], ["tool", delta?.partial_json]];
    default:
      return [...chatDeltas(each(choices)[0]?.delta ?? {}), ...each(each(candidates)[0]?.content?.parts).flatMap(geminiDeltas)];
  }
}

/** @param {any} delta @returns {Delta[]} */
function chatDeltas({ content, refusal, reasoning_content, tool_calls }) {
  const tools = each(tool_calls).flatMap((it) => /** @type {Delta[]} */ ([toolCall(it.function?.name), ["tool", it.function?.arguments]]));
  return [["reasoning", reasoning_content], ["text", content], ["text", refusal], ...tools];
}

/** @param {any} part @returns {Delta[]} */
function geminiDeltas({ text, thought, functionCall }) {
  return [[thought ? "reasoning" : "text", text], toolCall(functionCall?.name), ["tool", JSON.stringify(functionCall?.args)]];
}
