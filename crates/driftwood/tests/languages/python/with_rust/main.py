"""Agents on the frameworks that need extensions compiled from Rust."""

import os

import on_langgraph
import on_pydantic_ai
from server import serve

serve({"langgraph": on_langgraph, "pydantic-ai": on_pydantic_ai}[os.environ["AGENT"]].answer)
