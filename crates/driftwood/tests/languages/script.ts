function check(what: string, holds: boolean) {
  if (!holds) throw new Error(what);
}

check("environment", process.env.GREETING === "hello");
check("arguments", process.argv.slice(2).join() === "first");
check("refused request", await fetch("https://unlisted.example").then(() => false, () => true));

const readings = [performance.now(), performance.now(), performance.now()];
check("precise clock", readings[0] >= 0 && readings.some((ms) => Math.fround(ms) !== ms));

let text = "";
for await (const piece of new Response("four").body!.pipeThrough(new TextDecoderStream())) text += piece;
check("stream", text === "four");

check("Unicode properties", /^\p{Lu}\P{L}$/u.test("É1"));

// More than fit in the engine as it comes.
check("large heap", Array.from({ length: 2e6 }, (_, index) => ({ index, next: [] })).length === 2e6);

clearTimeout(setTimeout(() => process.exit(1), 1));
console.log(Math.random());

// Nothing awaits this.
let ticks = 0;
const interval = setInterval(() => {
  if (++ticks < 3) return;
  clearInterval(interval);
  console.log("done");
  process.exitCode = 7;
}, 5);

export {};
