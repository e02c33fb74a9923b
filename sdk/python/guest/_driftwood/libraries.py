"""Adjusts the libraries under the official SDKs, as each is imported. Importing this module arranges that."""

import importlib.machinery
import sys


def _anyio_threads(module):
    async def run_sync(function, *arguments, **options):
        """There are no threads, so the function runs here and now."""
        return function(*arguments)

    module.run_sync = run_sync


def _pydantic_models(module):
    """Models are abstract classes, so an `isinstance` that fails would leave a note in each of them.

    The SDKs have thousands, and that would cost a program its own copy of 7 MB of shared memory.
    """
    module.ModelMetaclass.__instancecheck__ = type.__instancecheck__
    module.ModelMetaclass.__subclasscheck__ = type.__subclasscheck__


def _pydantic_dataclasses(module):
    """Pydantic 1 rewires a dataclass that a model refers to, which breaks one with its own `__init__`.

    OpenAI's SDK refers to `httpx2.Timeout`, and Anthropic's could then not be imported.
    """
    is_dataclass = module.is_builtin_dataclass
    module.is_builtin_dataclass = lambda cls: is_dataclass(cls) and cls.__dataclass_params__.init


ADJUSTMENTS = {
    "anyio.to_thread": _anyio_threads,
    "pydantic.dataclasses": _pydantic_dataclasses,
    "pydantic.main": _pydantic_models,
}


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
