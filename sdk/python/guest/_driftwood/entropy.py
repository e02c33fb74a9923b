"""Keeps what was drawn at random during the build out of the memory that all programs start from.

The build watches for draws, and takes the cheapest way that works:

1. A generator that has only been seeded is seeded again when a program starts.
2. A constant that nothing has used yet is drawn again then (constants.py).
3. Any other number may be anywhere by now. The build starts over, without the module that drew it
   and without those that import that one. Each program loads these for itself.

A reading of a clock counts as a draw. It may become a seed, and no program's clock follows on from it.

The keys of hash tables are the exception. They are the same in all of an app's programs, as they
are in the workers of a server that forks, and no program can draw them.
"""

import builtins
import collections
import importlib._bootstrap
import importlib.machinery
import os
import random
import sys
import tempfile
import weakref

from . import clocks, constants

RUST_HASH_KEY_BYTES = 16

# Modules that draw while they are imported, and how to do that again.
RENEWALS = {
    "multiprocessing.process": lambda module: setattr(module.current_process(), "authkey", os.urandom(32)),
    "numpy.random.mtrand": lambda module: module.seed(),
}

# Instances of `random.Random` that were given no seed.
_unseeded = weakref.WeakSet([random._inst])
_constants = []
_watch = None

# Looking for this directory would draw a name to try.
tempfile.tempdir = "/tmp"


def renew():
    """Called as a program starts."""
    for generator in list(_unseeded):
        generator.seed()
    for name, renewal in RENEWALS.items():
        if name in sys.modules:
            renewal(sys.modules[name])
    for constant in _constants:
        constant.renew()


def drawn_by_extension(size):
    """Called by the C library's `getentropy`, as extensions see it."""
    if _watch and not (size == RUST_HASH_KEY_BYTES and _watch.is_loading_extension()):
        # The extension may keep a generator, which would give every program the same next number.
        _watch.note_draw(is_traceable=False)


def _urandom(size, original=os.urandom):
    """Libraries keep their own references to this, so it stays in place after the build."""
    if _watch:
        _watch.note_draw(is_traceable=True)
    return original(size)


os.urandom = random._urandom = _urandom


class Watch:
    """While entered, records which modules draw random numbers and which import which."""

    def __init__(self, after_load):
        self.loaded, self.culprits, self._after_load = [], set(), after_load
        self._statements = set()
        self._loading, self._importers, self._states = [], collections.defaultdict(set), {}

    def __enter__(self):
        global _watch
        _watch = self
        self._originals = original_import, load, seed = (
            builtins.__import__,
            importlib._bootstrap._load_unlocked,
            random.Random.seed,
        )

        def _import(name, globals=None, locals=None, fromlist=(), level=0):
            module = original_import(name, globals, locals, fromlist, level)
            imported = getattr(module, "__name__", name) if fromlist else name
            for each in [imported, *(f"{imported}.{member}" for member in fromlist or ())]:
                self._note_import(each)
            return module

        def _load(spec):
            self._check_generators()
            self._note_import(spec.name)
            self._loading.append(spec)
            try:
                module = load(spec)
            finally:
                self._check_generators()
                self._loading.pop()
            self.loaded.append(spec.name)
            self._after_load(spec.name)
            return module

        def _seed(generator, a=None, version=2):
            self._check_generators()
            seed(generator, a, version)
            (_unseeded.add if a is None else _unseeded.discard)(generator)
            self._states = self._generator_states()
            if generator is random._inst and a is not None:
                # Programs draw from the host, until something that they run themselves asks for a seed.
                self.note_draw(is_traceable=False)

        self._clocks = clocks.watched(lambda: self.note_draw(is_traceable=True))
        self._clocks.__enter__()
        builtins.__import__, importlib._bootstrap._load_unlocked, random.Random.seed = _import, _load, _seed
        return self

    def __exit__(self, *exception):
        global _watch
        _watch = None
        self._clocks.__exit__(None, None, None)
        builtins.__import__, importlib._bootstrap._load_unlocked, random.Random.seed = self._originals
        for name, line in sorted(self._statements):
            if name in sys.modules and (constant := constants.find(sys.modules[name], line, self._importers)):
                _constants.append(constant)
            else:
                self.culprits.add(name)

    def is_loading_extension(self):
        return self._loading and isinstance(self._loading[-1].loader, importlib.machinery.ExtensionFileLoader)

    def note_draw(self, is_traceable):
        """A draw is traceable if it is being made right now, and leaves no state but its result."""
        if not self._loading or (name := self._loading[-1].name) in RENEWALS:
            return
        frame = sys._getframe()
        while frame and not (frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") == name):
            frame = frame.f_back
        if frame and is_traceable:
            self._statements.add((name, frame.f_lineno))
        else:
            self.culprits.add(name)

    def dependents(self, modules):
        """Those, and every module that cannot be loaded without one of them."""
        found, pending = set(), list(modules)
        while pending:
            if (name := pending.pop()) not in found:
                found.add(name)
                pending += self._importers[name]
                pending += (child for child in self.loaded if child.startswith(f"{name}."))
        return found

    def _note_import(self, name):
        if self._loading:
            self._importers[name].add(self._loading[-1].name)

    def _check_generators(self):
        """Their methods are in C, so a draw shows only as a change of state."""
        states = self._generator_states()
        if any(states.get(key, state) != state for key, state in self._states.items()):
            self.note_draw(is_traceable=False)
        self._states = states

    @staticmethod
    def _generator_states():
        states = {id(generator): hash(generator.getstate()) for generator in _unseeded}
        if get_state := getattr(sys.modules.get("numpy.random.mtrand"), "get_state", None):
            _, key, position, *_ = get_state()
            states["numpy"] = key.tobytes(), position
        return states
