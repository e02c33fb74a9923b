// What a harness has besides the web's standard APIs. `driftwood build` supplies the code.

declare module "driftwood" {
  export type Handshake = Response | { protocol?: string; headers?: HeadersInit } | void;

  export interface Handlers {
    /**
     * Called for each user who opens a WebSocket to one of the program's URLs. The socket is open
     * already. Add listeners before the first `await`, or early messages are missed. Binary
     * messages arrive as `ArrayBuffer`s unless `binaryType` is changed.
     */
    websocket?(socket: WebSocket, request: Request): void | Promise<void>;
    /**
     * Decides about each WebSocket before it opens. Return a `Response` to refuse it. Otherwise it gets
     * `protocol`, which is the first of those `offered` unless you name another, or "" for none.
     * After an upgrade it is asked again, about each user who is connected.
     */
    handshake?(request: Request, offered: string[]): Handshake | Promise<Handshake>;
    /** Answers every other HTTP request, whose body may still be arriving. If the user leaves first, `request.signal` is aborted and the answer's stream cancelled. */
    fetch?(request: Request): Response | Promise<Response>;
    /** For `driftwood upgrade`, in place of `[upgrade]` in the manifest: all that new code needs to go on, or `null` in the middle of a turn. */
    saveState?(): string | Uint8Array | null;
    /**
     * Gets that in the new code, before any user. If it throws, the old code goes on. Then `websocket` is
     * called for each user who is connected, with the header `Driftwood-Resumed` in the request.
     */
    restoreState?(state: Uint8Array): void | Promise<void>;
  }

  /** Takes the connections made to the program's URLs, from now until `process.exit`. */
  export function serve(handlers: Handlers): void;
}

// For the rest of `process`, and for Node's modules, install `@types/node` and list it in tsconfig.json.
declare var process: NodeJS.Process;

declare namespace NodeJS {
  interface Process {
    /** `[env]` in driftwood.toml, and `--env`. */
    env: ProcessEnv;
    /** `args` in driftwood.toml, from index 2. */
    argv: string[];
    exitCode?: number | string;
    exit(code?: number): never;
  }

  interface ProcessEnv {
    [name: string]: string | undefined;
  }
}

// Importing one of these files gives its text.
declare module "*.html" {
  const text: string;
  export default text;
}
declare module "*.md" {
  const text: string;
  export default text;
}
declare module "*.txt" {
  const text: string;
  export default text;
}
