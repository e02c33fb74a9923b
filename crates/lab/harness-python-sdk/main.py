"""The harness as an agent on OpenAI's SDK, which keeps one conversation.

A project cannot import from outside its folder, so the lab builds a copy of this one that also has the files of
../harness-python. There, that folder's main.py is called harness.py.
"""

import asyncio
import os
from typing import Any

import httpx
from harness import Agent, main
from openai import AsyncOpenAI

# The lab takes a second request for one answer as a broken promise.
client = AsyncOpenAI(base_url=f"{os.environ['MODEL_URL']}/v1", api_key="unused", max_retries=0)
conversation: list[Any] = []


class SdkAgent(Agent):
    async def converse(self, turn: int, text: str, opens: bool) -> str | None:
        """A turn that fails adds only its question to the conversation."""
        if opens:
            conversation.clear()
        conversation.append({"role": "user", "content": text})
        try:
            said = await self.stream_answer(turn)
        except Exception as error:
            raise httpx.HTTPError(repr(error)) from error
        if "tool_calls" not in said:
            conversation.append(said)
            return None
        call = said["tool_calls"][0]
        result: str = await self.call_tool(turn, call["function"])
        conversation.extend([said, {"role": "tool", "tool_call_id": call["id"], "content": result}])
        return result

    async def stream_answer(self, turn: int) -> dict[str, Any]:
        origin = {"Lab-Origin": f"{os.environ['HARNESS']} {turn} - {self.chain.stamp()}"}
        said: dict[str, Any] = {"role": "assistant", "content": ""}
        async with await client.chat.completions.create(
            model="lab", messages=conversation, stream=True, extra_headers=origin
        ) as stream:
            async for chunk in stream:
                news = chunk.choices[0].delta
                if news.tool_calls:
                    said["tool_calls"] = [it.to_dict() for it in news.tool_calls]
                elif news.content:
                    said["content"] += news.content
                    self.chain.observe(news.content.encode())
                    index = self.progress["events"]
                    self.progress["events"] += 1
                    await self.send(delta={"answer": chunk.id, "index": index, "text": news.content})
        return said


asyncio.run(main(SdkAgent))
