"""Adjusts the libraries that most others are built on, as each is imported. Importing this module arranges that."""

import asyncio
import importlib.machinery
import sys


def _anyio_threads(module):
    """AnyIO has a pool of its own, through which Starlette and the official SDKs call blocking functions."""

    async def run_sync(function, *arguments, **options):
        return await asyncio.to_thread(function, *arguments)

    module.run_sync = run_sync


ADJUSTMENTS = {"anyio.to_thread": _anyio_threads}


class Loader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module):
        super().exec_module(module)
        ADJUSTMENTS[self.name](module)


class Finder:
    @staticmethod
    def find_spec(name, path, target=None):
        spec = importlib.machinery.PathFinder.find_spec(name, path) if name in ADJUSTMENTS else None
        if spec:
            spec.loader = Loader(name, spec.origin)
        return spec


sys.meta_path.insert(0, Finder)
