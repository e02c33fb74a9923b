import { serve } from "driftwood";

let messages = 0;
serve({
  fetch(request) {
    if (request.url.endsWith("/say")) messages++;
    if (request.url.endsWith("/hang")) /(a+)+$/.test("a".repeat(64) + "b");
    return new Response(String(messages));
  },
});
