import pydantic_ai.models.openai  # noqa: F401. Otherwise each program would load it.
from pydantic_ai import Agent


async def answer(question, ask):
    agent = Agent("openai:gpt-5", instructions="Be brief.")

    @agent.tool_plain
    def get_weather(city: str) -> str:
        """Returns the weather in a city."""
        return f"sunny in {city}"

    async with agent.run_stream(question) as result:
        async for text in result.stream_text(delta=True):
            yield text
