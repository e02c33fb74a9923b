// Calls the controller's API with the token that this tab was given.

/** How long a command may take to be answered, if only with "pending". */
const COMMAND_TIMEOUT_MS = 60_000;

export class Refusal extends Error {
  /** @param {{kind: string, error: string, help?: string}} body */
  constructor({ kind, error, help }) {
    super(help ? `${error}\n${help}` : error);
    this.kind = kind;
  }
}

/** @returns {string} */
export const token = () => sessionStorage.getItem("token") ?? "";

/** @param {string} text @returns {void} */
export const setToken = (text) => sessionStorage.setItem("token", text.trim());

/** @param {string} path @param {RequestInit} request @returns {Promise<Response>} */
export async function call(path, request) {
  // `fetch` would throw, as it does when nobody answers.
  if (/[^ -~]/.test(token())) {
    throw new Refusal({ kind: "unauthorized", error: "the token has a character that no token has, such as a curly quote" });
  }
  const response = await fetch(`/v1/${path}`, { ...request, headers: { authorization: `Bearer ${token()}` } });
  if (response.ok) return response;
  // A proxy's error page is no refusal.
  throw await response.json().then((body) => new Refusal(body), () => new Error(`HTTP ${response.status}`));
}

/**
 * Repeats a command for as long as the controller says that it is under way.
 * @param {string} path @param {object} body @returns {Promise<Response>}
 */
export async function carryOut(path, body = {}) {
  for (;;) {
    try {
      return await call(path, { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(COMMAND_TIMEOUT_MS) });
    } catch (error) {
      if (!(error instanceof Refusal)) throw new Error("The controller did not answer, so that may or may not have been done.", { cause: error });
      if (error.kind !== "pending") throw error;
    }
  }
}
