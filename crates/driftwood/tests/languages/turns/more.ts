// What the tests of turns add to the template.

const ALARM = JSON.stringify({ at: "2027-01-15T09:00:00Z", path: "/tool" });

/** It leaves the answer's body unread, as many agents do. */
export async function callTool(): Promise<void> {
  await fetch("http://model/tool", { method: "POST", body: "{}" });
}

function keepAlive(controller: ReadableStreamDefaultController<Uint8Array>): void {
  const write = (): void => controller.enqueue(new TextEncoder().encode(": keepalive\n\n"));
  write();
  setInterval(write, 5000);
}

export async function route(request: Request): Promise<Response | undefined> {
  switch (new URL(request.url).pathname) {
    case "/tool":
      await callTool();
      break;
    case "/later":
      setTimeout(callTool, 60_000);
      await fetch("http://self.driftwood/alarms/a", { method: "PUT", body: ALARM });
      break;
    case "/panic":
      setTimeout(() => process.exit(3), 1000);
      break;
    case "/events":
      return new Response(new ReadableStream({ start: keepAlive }), {
        headers: { "Content-Type": "text/event-stream" },
      });
  }
  return undefined;
}
