"""Puts carried values into the containers that the new code has made.

That code has started, and may have given its empty list to anything. So each carried container is matched with
the one in its place, by name and type, and every reference to it is pointed there.
"""

import collections
import functools
import io
import pickle
import struct
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from . import rebuilding, start
from .fields import fields_of
from .kinds import (
    Step,
    attributes,
    contents,
    family_of,
    is_code,
    is_open,
    is_scalar,
    members,
    native_base,
    path_to,
    type_name,
)
from .packing import Packer, WithoutFactory, describe
from .rebuilding import CannotCarry
from .spelling import is_declared, is_mentioned
from .start import Origin

THEIRS = "the code that takes it"
RESHAPED = f"is held by a kept variable, and has other keys or types in {THEIRS}: put it in `drop`, and the old one stays there"


class Match(NamedTuple):
    """What the two codes have in one place."""

    carried: Any
    own: Any
    origin: Origin | None
    variable: str
    path: str
    # `own` is part of an object that stays as it is.
    is_held: bool = False
    is_in_list: bool = False
    # It is in a list, and nothing shows that the new code's item in that position is the same one.
    may_be_another: bool = False

    @property
    def where(self) -> str:
        return "" if self.path == self.variable else f" at `{self.path}`"


class Pouring:
    def __init__(self, is_reversed: bool) -> None:
        self._is_reversed = is_reversed
        # By the carried object's id: it, and the new code's that stands for it.
        self._pairs: dict[int, tuple[Any, Any]] = {}
        # The paths of those, by their ids.
        self._taken: dict[int, str] = {}
        # By variable, the carried objects whose pairs are to be filled.
        self._fillings: dict[str, list[Any]] = collections.defaultdict(list)
        self._edited_constants: dict[int, Any] = {}
        self._holders: set[int] = set()
        self._met: set[tuple[int, int]] = set()
        self._moved: collections.deque[Match] = collections.deque()
        self._in_lists: collections.deque[Match] = collections.deque()
        self._packer: Packer | None = None

    def share(self, carried: Any, own: Any, path: str, named: set[int]) -> None:
        """`carried` was part of a constant. The new code's stands for it, unless its values have been edited.

        `named` has the ids of the variables' values, which are matched by their own names.
        """
        pairs, is_edited = {id(carried): (carried, own)}, False
        for theirs, ours in (pending := [(carried, own)]):
            if type(theirs) is not type(ours) and theirs is not None and ours is not None:
                raise CannotCarry(RESHAPED)
            if is_scalar(theirs) or is_code(theirs) or ours is None or not is_open(theirs):
                is_edited = is_edited or not start.is_original(theirs, ours)
                continue
            (places, rest), (own_places, own_rest) = members(theirs), members(ours)
            if places.keys() - own_places.keys():
                raise CannotCarry(RESHAPED)
            if isinstance(theirs, set):
                is_edited, rest, own_rest = is_edited or theirs != ours, [], []
            is_edited = is_edited or len(rest) != len(own_rest)
            inner = [(it, own_places[step]) for step, it in places.items()]
            for one, other in inner + (list(zip(rest, own_rest, strict=True)) if len(rest) == len(own_rest) else []):
                if is_scalar(one) or is_code(one):
                    pending.append((one, other))
                elif id(one) not in pairs and id(other) not in named:
                    pairs[id(one)] = one, other
                    pending.append((one, other))
        if is_edited:
            self._edited_constants[id(own)] = carried
        for key, (theirs, ours) in () if is_edited else pairs.items():
            self._pairs.setdefault(key, (theirs, ours))
            self._taken.setdefault(id(ours), path)

    def share_holder(self, carried: Any, own: Any) -> None:
        """Some parts of `carried` are kept, and the others come from the new code's object."""
        if type(carried) is type(own) and id(carried) not in self._pairs:
            self._pairs[id(carried)] = carried, own
            self._holders.add(id(carried))

    def match(self, it: Match) -> None:
        """Where the new code has nothing that can change, the carried value just takes its place."""
        if it.own is None or not _fits(it) or is_code(it.own):
            return
        if isinstance(it.own, tuple):
            self._match_members(
                it._replace(is_held=it.is_held or bool(it.origin and it.origin.is_shared and it.origin.is_moved))
            )
        elif is_scalar(it.own):
            return
        elif it.is_in_list:
            self._match_in_list(it)
        elif it.origin and it.origin.is_moved:
            self._moved.append(it)
        else:
            self._pair(it)

    def later(self) -> Iterator[tuple[str, Callable[[], None]]]:
        """The rest of the matching, by variable. What the program has left in its place has had the first claim."""
        while self._moved:
            it = self._moved.popleft()
            yield it.variable, functools.partial(self._match_moved, it)
        while self._in_lists:
            it = self._in_lists.popleft()
            yield it.variable, functools.partial(self.match, it)

    def _match_moved(self, it: Match) -> None:
        """The program has put another object in this place. Whoever else holds the first one, in either code, keeps that."""
        if id(it.carried) in self._pairs or not is_open(it.own):
            return
        if (
            it.is_held
            or it.origin
            and it.origin.is_shared
            or id(it.own) in start.shared
            or id(it.own) in self._taken
            or id(it.own) in self._edited_constants
        ):
            self._match_members(it._replace(is_held=True))
        else:
            self._pair(it)

    def _match_in_list(self, it: Match) -> None:
        """A list's items have no names, so they get new keys, but nothing is poured into them."""
        if id(it.carried) not in self._pairs and is_open(it.own):
            self._match_members(it)

    def _pair(self, it: Match) -> None:
        carried, own = it.carried, it.own
        if id(carried) in self._pairs and self._pairs[id(carried)][1] is own:
            if id(carried) not in self._holders:
                return
            # It is kept whole under this name.
            self._holders.remove(id(carried))
            del self._pairs[id(carried)]
        if id(carried) in self._pairs or id(own) in self._taken:
            other = self._taken.get(id(own)) or self._taken[id(self._pairs[id(carried)][1])]
            raise CannotCarry(f"has the same object{it.where} as `{other}` in only one of the two codes")
        if not is_open(own):
            raise CannotCarry(f"has {describe(own)}{it.where} in {THEIRS}, which cannot be filled")
        if isinstance(own, collections.deque) and own.maxlen is not None and len(carried) > own.maxlen:
            raise CannotCarry(f"has {len(carried)} items{it.where}, and {THEIRS} has room for {own.maxlen}")
        self._pairs[id(carried)], self._taken[id(own)] = (carried, own), it.path
        if self._edited_constants.get(id(own)) is not carried:
            self._fillings[it.variable].append(carried)
            self._match_members(it._replace(is_held=False))

    def _match_members(self, it: Match) -> None:
        carried, own, origin = it.carried, it.own, it.origin
        if (id(carried), id(own)) in self._met:
            return
        self._met.add((id(carried), id(own)))
        if origin and isinstance(own, list) and len(own) == len(origin.items):
            counts = collections.Counter(scalar for item in contents(own) for scalar in _scalars(item))
            for index, ((item, first), ours) in enumerate(zip(origin.items, contents(own), strict=True)):
                if first and type(item) is type(ours):
                    inner = Match(item, ours, first, it.variable, f"{it.path}[{index}]", is_in_list=True)
                    may_be_another = it.may_be_another or len(own) > 1 and not _is_same_item(inner, counts)
                    self._in_lists.append(inner._replace(may_be_another=may_be_another))
        ours, at_first = _places(own), _without_dunders(origin and origin.places or {})
        theirs = _places(carried) if ours or at_first else {}
        if type(own) is tuple and len(ours) != len(theirs):
            if len(at_first) == len(theirs) and theirs:
                raise CannotCarry(f"has {len(theirs)} items{it.where}, but {len(ours)} in {THEIRS}")
            return
        added = [step for step in ours if step not in theirs and step not in at_first]
        doubtful = [step for step in added if is_mentioned(step[1]) and not is_declared(type(own), step, it.variable)]
        added = [step for step in added if is_declared(type(own), step, it.variable)] + doubtful
        for step, first in () if isinstance(own, tuple) else at_first.items():
            if origin and step in origin.data_keys:
                continue
            if first and step in theirs and step not in ours and not _is_field(own, step):
                self._remove(it, step, first, bool(added))
            elif added and step not in theirs and step not in ours:
                raise CannotCarry(
                    f"has had `{path_to(it.path, step)}` removed, which `{path_to(it.path, added[0])}` may be in {THEIRS}"
                )
        for step in added:
            if step in doubtful or not step[0] and not (origin and origin.places is not None):
                raise CannotCarry(
                    f"lacks `{path_to(it.path, step)}`, and its code cannot tell whether that is new or has been removed; "
                    f"add it in a later release, or keep the parts of `{it.path}` and drop the rest"
                )
            self._give_first(it, step, ours[step])
        for step in [step for step in ours if step in theirs]:
            inner = it._replace(
                carried=theirs[step], own=ours[step], origin=at_first.get(step), path=path_to(it.path, step)
            )
            is_no_state = (
                inner.origin and inner.origin.is_same and is_scalar(inner.carried) and not isinstance(own, tuple)
            )
            if is_no_state and type(inner.carried) is not type(inner.own) and is_declared(type(own), step, it.variable):
                self._give_first(it, step, inner.own)
            else:
                self.match(inner)

    def _remove(self, it: Match, step: Step, first: Origin, may_be_renamed: bool) -> None:
        """The old code began with this member, and the new does not."""
        _check_item(it, step)
        if first.is_same:
            (object.__delattr__ if step[0] else native_base(type(it.carried)).__delitem__)(it.carried, step[1])
        elif may_be_renamed or not self._is_reversed:
            remedy = f"to leave it behind, keep the other parts of `{it.path}` and drop the rest"
            raise CannotCarry(f"has `{path_to(it.path, step)}`, which {THEIRS} lacks; {remedy}")

    def _give_first(self, it: Match, step: Step, first: Any) -> None:
        _check_item(it, step)
        if not is_scalar(first):
            self._pairs.setdefault(id(first), (first, first))
        (object.__setattr__ if step[0] else native_base(type(it.carried)).__setitem__)(it.carried, step[1], first)

    def stage(self, variable: str, value: object) -> None:
        """Copies a variable's value, and what its containers are to hold. All must have been matched."""
        if not self._packer:
            # What has a pair counts as saved already. That needs no call in Python for each object.
            self._packer = Packer()
            self._packer.memo = {key: (index, it) for index, (key, (it, _)) in enumerate(self._pairs.items())}  # type: ignore[assignment]
        try:
            self._packer.dump((value, [(it, (attributes(it), contents(it))) for it in self._fillings[variable]]))
        except CannotCarry:
            raise
        except Exception as error:
            raise CannotCarry(f"does not fit {THEIRS}: {error!r}") from None

    def pour(self, count: int) -> list[Any]:
        """Fills the containers, and returns the values in the order in which they were staged."""
        owns = [own for _, own in self._pairs.values()]
        remember = pickle.BINPERSID + pickle.MEMOIZE + pickle.POP
        preamble = b"".join(pickle.BININT + struct.pack("<i", it) + remember for it in range(len(owns)))
        data = self._packer.file.getvalue() if self._packer else b""
        unpickler = _Redirected(io.BytesIO(preamble + pickle.NONE + pickle.STOP + data), owns)
        staged = [unpickler.load() for _ in range(count + 1)][1:]
        fillings = [it for _, fillings in staged for it in fillings]
        # An object's attributes may decide its hash, so they come before the containers that hold it.
        for own, state in sorted(fillings, key=lambda it: bool(family_of(it[0]))):
            for name in attributes(own).keys() - state[0].keys():
                object.__delattr__(own, name)
            rebuilding.fill(own, state)
        return [value for value, _ in staged]


def _scalars(item: object) -> list[tuple[Step, str]]:
    places = _places(item) if is_open(item) and not is_code(item) else {}
    return [(step, repr(it)) for step, it in places.items() if is_scalar(it)]


def _is_same_item(it: Match, counts: collections.Counter[tuple[Step, str]]) -> bool:
    """By the scalars that have not changed since the start, one of which only this item has, such as a name."""
    theirs, ours, at_first = _places(it.carried), _places(it.own), it.origin and it.origin.places or {}
    steps = [step for step, first in at_first.items() if first and first.is_same and step in theirs and step in ours]
    steps = [step for step in steps if is_scalar(theirs[step])]
    is_alike = all(start.is_original(theirs[step], ours[step]) for step in steps)
    return is_alike and any(counts[step, repr(ours[step])] == 1 for step in steps)


def _check_item(it: Match, step: Step) -> None:
    # A class's fields are the same for all its instances.
    if it.may_be_another and not _is_field(it.own, step):
        raise CannotCarry(
            f"differs from {THEIRS} in `{path_to(it.path, step)}`, and that may be another item there; "
            "begin the list with the same items in the same order"
        )


def _fits(it: Match) -> bool:
    """False if the program itself has put a value of another type there, or if the types are as good as each other."""
    carried, own = it.carried, it.own
    cls = collections.defaultdict if type(carried) is WithoutFactory else type(carried)
    if cls is type(own):
        return True
    if it.origin.type == type_name(type(own)) if it.origin else carried is None:
        return False
    if cls is int and type(own) is float or is_code(carried) and is_code(own):
        return False
    if family_of(own) and family_of(own) is family_of(carried) and cls is native_base(cls):
        return True
    raise CannotCarry(f"has {describe(carried)}{it.where}, but {describe(own)} in {THEIRS}")


def _places(value: object) -> dict[Step, Any]:
    found = (
        members(value)[0]
        if isinstance(value, (dict, tuple))
        else {(True, name): it for name, it in attributes(value).items()}
    )
    return _without_dunders(found)


def _without_dunders(places: dict[Step, Any]) -> dict[Step, Any]:
    return {step: it for step, it in places.items() if not (step[0] and step[1].startswith("__"))}


def _is_field(own: object, step: Step) -> bool:
    """Whether the new class has it, though it sets it only later."""
    return step[0] and step[1] in fields_of(type(own))


class _Redirected(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, owns: list[Any]) -> None:
        super().__init__(file)
        self._owns = owns

    def persistent_load(self, index: int) -> object:
        return self._owns[index]
