// Keeps each word that it is given, in memory and in a file.

import { appendFileSync, readFileSync } from "node:fs";
import { serve } from "driftwood";

let words = "";

serve({
  fetch(request: Request): Response {
    const word = new URL(request.url).pathname.slice(1);
    if (word === "fail") {
      console.log("failing after", words);
      process.exit(3);
    } else if (word === "tick") {
      setInterval(() => {}, 100);
    } else {
      words += word;
      appendFileSync("/tmp/words", word);
    }
    return new Response(`<${words} ${readFileSync("/tmp/words", "utf8")}>`);
  },
});
