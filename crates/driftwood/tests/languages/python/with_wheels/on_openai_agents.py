import os

from agents import Agent, Runner, function_tool
from agents.mcp import MCPServerStreamableHttp
from openai.types.responses import ResponseTextDeltaEvent


@function_tool
def get_weather(city: str) -> str:
    """Returns the weather in a city."""
    return f"sunny in {city}"


async def stream(agent, question):
    async for event in Runner.run_streamed(agent, input=question).stream_events():
        if event.type == "raw_response_event" and isinstance(event.data, ResponseTextDeltaEvent):
            yield event.data.delta


def answer(question, ask):
    return stream(Agent(name="Assistant", instructions="Be brief.", tools=[get_weather]), question)


async def answer_with_mcp(question, ask):
    params = {"url": os.environ["MCP_URL"]}
    async with MCPServerStreamableHttp(params=params, client_session_timeout_seconds=120) as server:
        async for text in stream(Agent(name="Assistant", mcp_servers=[server]), question):
            yield text
