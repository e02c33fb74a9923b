import json
import os

from mcp import Client
from openai import AsyncOpenAI


async def answer(question, ask):
    model, messages = AsyncOpenAI(), [{"role": "user", "content": question}]
    async with Client(os.environ["MCP_URL"]) as client:
        tools = [
            {"type": "function", "function": {"name": tool.name, "parameters": tool.input_schema}}
            for tool in (await client.list_tools()).tools
        ]
        while messages[-1]["role"] != "assistant":
            async with model.chat.completions.stream(model="gpt-4o-mini", messages=messages, tools=tools) as stream:
                async for event in stream:
                    if event.type == "content.delta":
                        yield event.delta
                message = (await stream.get_final_completion()).choices[0].message
            messages.append(message.to_dict())
            for call in message.tool_calls or []:
                result = await client.call_tool(call.function.name, json.loads(call.function.arguments))
                messages.append({"role": "tool", "tool_call_id": call.id, "content": result.content[0].text})
