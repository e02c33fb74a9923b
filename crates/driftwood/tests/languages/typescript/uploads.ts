// What a handler of `serve` can do with a body: refuse it, take it piece by piece, or read it after answering.

let reading: Promise<unknown> | undefined;
let kept: Request | undefined;

const lengthOf = (request: Request) => request.bytes().then(({ length }) => `read ${length}.`, String);

export async function answerAboutUploads(request: Request): Promise<Response> {
  switch (request.url.split("/").at(-1)) {
    case "refuse":
      return new Response("too large", { status: 413 });
    case "first":
      return new Response((await request.body!.getReader({ mode: "byob" }).read(new Uint8Array(5))).value);
    case "echo":
      return new Response(request.body);
    case "whole":
      return new Response(await request.clone().text());
    case "accept":
      reading = lengthOf(request);
      return new Response("accepted", { status: 202 });
    case "keep":
      [kept, reading] = [request, undefined];
      return new Response("kept", { status: 202 });
    default:
      return new Response(`${await (reading ?? lengthOf(kept!))}`);
  }
}
