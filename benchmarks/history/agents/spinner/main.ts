// Computes for as many rounds as a request's body says, and answers with a number that depends on all so far.

import { serve } from "driftwood";

let state = 1;

serve({
  async fetch(request: Request): Promise<Response> {
    for (let rounds = Number(await request.text()); rounds >= 0; rounds--) state = (state * 48271) % 2147483647;
    return new Response(String(state));
  },
});
