from typing import Annotated

import uvicorn
from fastapi import Depends, FastAPI, WebSocket

import on_openai_agents

app = FastAPI()


def get_agent():
    """FastAPI calls a plain function in its pool of threads."""
    return on_openai_agents.answer


@app.websocket("/")
async def talk(socket: WebSocket, answer: Annotated[object, Depends(get_agent)]):
    await socket.accept()
    async for question in socket.iter_text():
        async for text in answer(question, None):
            await socket.send_json({"kind": "text", "text": text})
        await socket.send_json({"kind": "done"})


def main():
    uvicorn.run(app, host="0.0.0.0", port=8000)
