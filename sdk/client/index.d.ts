/** One of a program's URLs, or several, as `driftwood start` prints them. A path may follow. */
export type Urls = string | URL | readonly (string | URL)[];

/** The standard `WebSocket`. It also fires `pause` when it has lost its way to the program, and `resume` when it has another. */
export const WebSocket: {
  new (urls: Urls, protocols?: string | string[]): WebSocket;
} & Pick<typeof globalThis.WebSocket, "CONNECTING" | "OPEN" | "CLOSING" | "CLOSED">;
export type WebSocket = globalThis.WebSocket;

/** The standard `fetch`. The program gets the request once, and the body goes on at the byte where it stopped. */
export function fetch(urls: Urls | Request, init?: RequestInit): Promise<Response>;
