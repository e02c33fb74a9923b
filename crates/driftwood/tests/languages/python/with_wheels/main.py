"""Agents on the frameworks that need no compiler. They share a module in order to share a build."""

import os
import runpy

import on_fastapi
import on_mcp
import on_openai_agents
import on_threads
from server import serve

match os.environ["AGENT"]:
    case "example":
        runpy.run_path("example.py")
    case "fastapi":
        on_fastapi.main()
    case "mcp":
        serve(on_mcp.answer)
    case "openai-agents-mcp":
        serve(on_openai_agents.answer_with_mcp)
    case "threads":
        on_threads.main()
