import { Agent, getCurrentTrace, run, tool, withTrace } from "@openai/agents";
import { z } from "zod";

const getWeather = tool({
  name: "get_weather",
  description: "Returns the weather in a city.",
  parameters: z.object({ city: z.string() }),
  execute: async ({ city }) => `${getCurrentTrace()?.name === "turn" ? "sunny" : "in the wrong trace"} in ${city}`,
});

const agent = new Agent({ name: "Assistant", instructions: "Be brief.", tools: [getWeather] });

/** Other work, in traces of its own, which takes turns with the agent's until it is told to stop. */
function traceBeside(isOver: () => boolean) {
  const work = (name: string) =>
    withTrace(name, async () => {
      while (!isOver()) {
        await new Promise((resolve) => setTimeout(resolve, 20));
        if (getCurrentTrace()?.name !== name) throw new Error(`${name} is in the trace ${getCurrentTrace()?.name}`);
      }
    });
  return Promise.all([work("first"), work("second")]);
}

export async function* answer(question: string) {
  let isOver = false;
  const others = traceBeside(() => isOver);
  const stream = await withTrace("turn", () => run(agent, question, { stream: true }));
  yield* stream.toTextStream();
  await stream.completed;
  isOver = true;
  await others;
}
