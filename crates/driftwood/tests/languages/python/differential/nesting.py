"""Nests far deeper than any stack allows. Each operation works or raises, on any thread.

CPython's versions differ in which, and older ones crash, so this is compared with nothing.
"""

import ast
import asyncio
import collections
import copy
import csv
import functools
import gc
import itertools
import json
import marshal
import operator
import pickle
import pprint
import re
import sys
import threading
import tomllib
import types
import xml.etree.ElementTree as xml

from tools import in_threads, outcome

DEPTH = 100_000


class Node:
    def __init__(self, inner):
        self.inner = inner


class Slotted:
    __slots__ = ["inner"]
    __init__ = Node.__init__


def element(inner):
    outer = xml.Element("a")
    outer.extend([] if inner is None else [inner])
    return outer


def caused_by(inner):
    error = ValueError()
    error.__cause__ = inner
    return error


WRAPPERS = {
    "list": lambda inner: [inner],
    "tuple": lambda inner: (inner,),
    "dict": lambda inner: {"a": inner},
    "frozenset": lambda inner: frozenset([inner]),
    "deque": lambda inner: collections.deque([inner]),
    "ordered": lambda inner: collections.OrderedDict(a=inner),
    "default": lambda inner: collections.defaultdict(None, a=inner),
    "namespace": lambda inner: types.SimpleNamespace(a=inner),
    "slice": slice,
    "alias": lambda inner: list[inner],
    "object": Node,
    "slotted": Slotted,
    "closure": lambda inner: lambda: inner,
    "generator": lambda inner: (inner for _ in "a"),
    "method": lambda inner: [inner].append,
    "partial": lambda inner: functools.partial(id, inner),
    "exception": ValueError,
    "cause": caused_by,
    "element": element,
    "syntax": lambda inner: ast.UnaryOp(ast.Not(), inner or ast.Constant(1)),
}


def nest(wrap, depth=DEPTH):
    inner = None
    for _ in range(depth):
        inner = wrap(inner)
    return inner


def everywhere(function):
    """What came of it, unless that is an error that the author could not expect."""
    outcomes = [outcome(function, 0), *in_threads(1, function)]
    assert outcomes[0] == outcomes[1], outcomes
    return outcomes[0]


def case_data():
    def use(wrap):
        first, second = nest(wrap), nest(wrap)
        for operation in (repr, str, json.dumps, pickle.dumps, marshal.dumps, copy.deepcopy, pprint.saferepr, hash):
            outcome(operation, first)
        for operation in (operator.eq, operator.lt, isinstance):
            outcome(operation, first, second)

    for name, wrap in WRAPPERS.items():
        print(name, file=sys.stderr)
        assert everywhere(lambda _: use(wrap)) is None


def case_text():
    compiling = functools.partial(compile, filename="", mode="exec")
    parsers = [
        (json.loads, "[" * DEPTH),
        (json.loads, '{"a":' * DEPTH),
        (tomllib.loads, "a=" + "[" * DEPTH),
        (re.compile, "(" * DEPTH),
        (re.compile("(?:a|b)*?c").match, "a" * DEPTH),
        (lambda text: xml.tostring(xml.fromstring(text)), "<a>" * DEPTH + "</a>" * DEPTH),
        (lambda text: list(xml.fromstring(text).iter()), "<a>" * DEPTH + "</a>" * DEPTH),
        (pickle.loads, b"]" * DEPTH + b"a" * (DEPTH - 1) + b"."),
        (marshal.loads, b"[\1\0\0\0" * DEPTH),
        (lambda tree: compile(ast.Expression(tree), "", "eval"), nest(WRAPPERS["syntax"])),
    ]
    for piece in ("(", "-", "not ", "1+", "a.", "a()+", "1 if 1 else ", "lambda:", "2**", "await "):
        parsers += [(parse, piece * depth + "a") for parse in (ast.parse, compiling) for depth in (150, 2000, DEPTH)]
    for number, (parse, text) in enumerate(parsers):
        print(number, file=sys.stderr)
        everywhere(lambda _: parse(text) and None)
    assert everywhere(lambda _: json.loads("[" * DEPTH)) == "RecursionError"
    assert everywhere(lambda _: len(json.dumps(json.loads("[" * 2000 + "]" * 2000)))) == 4000


def case_calls():
    class Endless:
        __getattr__ = lambda self, name: getattr(self, name)
        __add__ = lambda self, other: self + other
        __repr__ = lambda self: f"{[self.__class__()]}"
        __hash__ = lambda self: hash((self,))
        __lt__ = lambda self, other: sorted([self, other])

    class CallsItself:
        pass

    CallsItself.__call__ = CallsItself()
    cached = functools.cache(lambda n: n and cached(n - 1) + 1)
    generate = lambda: (item for _ in "a" for item in generate())
    substitute = lambda _: re.sub("a", substitute, "a")

    async def awaits():
        await awaits()

    endless = Endless()
    calls = [lambda: endless.a, lambda: endless + 1, endless.__repr__, endless.__hash__, lambda: endless < endless]
    calls += [CallsItself(), lambda: cached(-1), lambda: next(generate()), lambda: substitute(0)]
    assert everywhere(lambda _: (cached.cache_clear(), cached(950))[1]) == 950
    assert everywhere(lambda _: asyncio.run(awaits())) == "RecursionError"
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(10**6)
    for number, call in enumerate(calls):
        assert everywhere(lambda _: call()) == "RecursionError", number
    sys.setrecursionlimit(limit)


def case_iterators_in_iterators():
    links = [
        functools.partial(map, id),
        functools.partial(filter, None),
        functools.partial(itertools.dropwhile, operator.not_),
        functools.partial(itertools.filterfalse, operator.not_),
        functools.partial(itertools.takewhile, id),
        lambda inner: itertools.batched(inner, 1),
        lambda inner: itertools.compress(inner, [1]),
        lambda inner: itertools.islice(inner, 1),
        lambda inner: itertools.starmap(id, inner),
        lambda inner: itertools.tee(itertools.chain(inner))[0],
        lambda inner: iter(inner.__next__, None),
        *(csv.reader, enumerate, zip),
        *(getattr(itertools, name) for name in ("accumulate", "chain", "cycle", "groupby", "pairwise", "zip_longest")),
    ]
    first_of = lambda link, depth: next(functools.reduce(lambda inner, _: link(inner), range(depth), iter([1])))
    for number, link in enumerate(links):
        assert everywhere(lambda _: first_of(link, DEPTH)) == "RecursionError", number
    assert everywhere(lambda _: first_of(itertools.chain, 10_000)) == 1
    assert everywhere(lambda _: first_of(functools.partial(map, abs), 10_000)) == 1


def case_wrappers_in_wrappers():
    def unflattened(inner):
        outer = functools.partial(inner)
        outer.label = ""
        return outer

    wrappers = [unflattened, types.MappingProxyType, classmethod, property, staticmethod]
    wrappers += [lambda inner: types.MethodType(inner, 1), lambda inner: types.GenericAlias(inner, int), lambda inner: (inner,)]
    uses = [operator.call, hash, iter, len, repr, lambda it: it[1], lambda it: 1 in it, lambda it: it | {}]
    uses += map(operator.attrgetter, ["absent", "__doc__", "__isabstractmethod__", "__name__"])
    uses += [lambda it: list[it].__parameters__, lambda it: nest.__code__.replace(co_consts=(it,))]

    class Innermost(dict):
        __call__ = int

    def use(wrap):
        # Making a wrapper may read an attribute of the one inside it, and so fail too.
        outer = outcome(functools.reduce, lambda inner, _: wrap(inner), range(DEPTH), Innermost())
        for operation in uses:
            outcome(operation, outer)

    for number, wrap in enumerate(wrappers):
        print(number, file=sys.stderr)
        assert everywhere(lambda _: use(wrap)) is None


def case_every_finalizer_of_a_chain_has_room_to_run():
    finalized = 0

    class Link(Node):
        def __del__(self):
            nonlocal finalized
            finalized += len(json.dumps(nest(WRAPPERS["list"], 30))) > 0

    everywhere(lambda _: nest(lambda inner: [Link(inner)], 20_000) and None)
    assert finalized == 40_000, finalized


def case_a_chain_that_is_a_cycle_is_collected():
    innermost = []
    innermost.append(nest(lambda inner: [inner or innermost]))
    del innermost
    assert gc.collect() >= DEPTH


def case_many_threads_wait_while_they_are_deep():
    """The host bounds their frames all together."""

    def wait_at(depth, barrier):
        return sum(map(wait_at, [depth - 1], [barrier])) if depth else barrier.wait() * 0

    def threads_that_fail(count, depth):
        barrier = threading.Barrier(count)

        def work(_):
            try:
                return wait_at(depth, barrier)
            except RecursionError:
                barrier.abort()
                raise

        return set(in_threads(count, work)) - {0, "BrokenBarrierError"}

    assert threads_that_fail(250, 12) == threads_that_fail(3, 900) == set()
    assert threads_that_fail(250, 900) == {"RecursionError"}
