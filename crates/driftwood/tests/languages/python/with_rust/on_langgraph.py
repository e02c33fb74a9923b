from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Command, interrupt

CONFIG = {"configurable": {"thread_id": "1"}}


def get_weather(city: str) -> str:
    """Returns the weather in a city."""
    return f"sunny in {city}" if interrupt(f"Look up {city}?") == "yes" else "not allowed"


async def answer(question, ask):
    agent = create_agent(ChatOpenAI(model="gpt-4o-mini"), tools=[get_weather], checkpointer=InMemorySaver())
    step = {"messages": [{"role": "user", "content": question}]}
    while step:
        async for chunk, metadata in agent.astream(step, CONFIG, stream_mode="messages"):
            if metadata["langgraph_node"] == "model" and chunk.text:
                yield chunk.text
        interrupts = (await agent.aget_state(CONFIG)).interrupts
        step = interrupts and Command(resume=await ask(interrupts[0].value))
