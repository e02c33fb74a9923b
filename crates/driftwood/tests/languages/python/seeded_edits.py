"""Generates a program, what it does and an edit of its source. The upgrade must refuse by name, or else give the
state that the edited program has when it does the same natively.

Usage: seeded_edits.py FIRST_SEED COUNT. Each code is a forked process.
"""

import collections
import enum
import json
import os
import pickle
import random
import re
import sys
import tempfile
import traceback
import types
from pathlib import Path

from _driftwood import carry
from _driftwood.carry import source, start

KINDS = ["dataclass", "slots", "frozen", "tuple", "plain", "plain_slots", "list", "dict"]
HEAD = "from dataclasses import dataclass\nfrom enum import Enum, Flag, IntEnum, auto\nfrom typing import NamedTuple\n"
KEEP_THE_SHAPE = ["nothing", "reorder members", "reorder fields", "reorder keys"]
EDITS = KEEP_THE_SHAPE + [f"{how} {what}" for how in ("add", "remove", "rename") for what in ("member", "field", "key")]
EDITS += ["add required field", "retype field", "retype key", "rename class", "change kind"]


class Program:
    """Every name and every value is unique, so a rename is a replacement of a word."""

    # The generated code takes the place of `__main__`, and this is no class of that.
    __module__ = "generator"

    def __init__(self, rng):
        self.rng, self.count, self.retyped, self.renamed = rng, 1000, [], {}
        self.enums = {self.name("E"): [rng.choice(["Enum", "IntEnum", "Flag"]), self.names("M")] for _ in range(2)}
        self.classes = {
            self.name("C"): [rng.choice(KINDS), {it: ["object", None] for it in self.names("f")}] for _ in range(3)
        }
        for _, fields in self.classes.values():
            fields.update({self.name("f"): ["int", "0"] for _ in range(2)})
        self.in_library = {it for it in [*self.enums, *self.classes] if rng.random() < 0.4}
        self.dicts, self.variables = [], {}
        for _ in range(4):
            self.variables[self.name("v")] = self.value(3, True)

    def name(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def names(self, prefix):
        return [self.name(prefix) for _ in range(self.rng.randint(2, 3))]

    def value(self, depth, is_first):
        """Source text, or a tree of it."""
        rng = self.rng
        kind = rng.choice(
            ["int", "text", "member"] + ["dict", "dict", "list", "object", "object", "shared"] * (depth > 0)
        )
        if kind == "member":
            name, (base, members) = rng.choice(list(self.enums.items()))
            return " | ".join(f"{name}.{it}" for it in rng.sample(members, rng.randint(1, 1 + (base == "Flag"))))
        if kind == "shared" and is_first and self.variables:
            return rng.choice(list(self.variables))
        if kind == "dict":
            made = {self.name("k"): self.value(depth - 1, is_first) for _ in range(rng.randint(1, 3))}
            self.dicts += [made] if is_first else []
            return made
        if kind == "list":
            return [self.value(depth - 1, is_first) for _ in range(rng.randint(0, 2))]
        if kind == "object":
            name, (_, fields) = rng.choice(list(self.classes.items()))
            given = [it for it in fields if not fields[it][1] or rng.random() < 0.5]
            return name, {it: self.name("") if fields[it][1] else self.value(depth - 1, is_first) for it in given}
        return self.name("") if kind == "int" else repr(self.name("said"))

    def text(self, value):
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key!r}: typed({key!r}, {self.text(it)})" for key, it in value.items()) + "}"
        if isinstance(value, list):
            return "[" + ", ".join(map(self.text, value)) + "]"
        if isinstance(value, tuple):
            return f"make({value[0]}, " + ", ".join(f"{key}={self.text(it)}" for key, it in value[1].items()) + ")"
        return value

    def definition(self, name):
        if name in self.enums:
            base, members = self.enums[name]
            return f"class {name}({base}):\n" + "".join(f"    {it} = auto()\n" for it in members)
        kind, fields = self.classes[name]
        ordered = sorted(fields, key=lambda it: bool(fields[it][1]))
        declared = [f"{it}: {fields[it][0]}" + (f" = {fields[it][1]}" if fields[it][1] else "") for it in ordered]
        if kind in KINDS[:4]:
            top = {
                "dataclass": "@dataclass",
                "slots": "@dataclass(slots=True)",
                "frozen": "@dataclass(slots=True, frozen=True)",
            }
            return f"{top.get(kind, '')}\nclass {name}{'(NamedTuple)' * (kind == 'tuple')}:\n" + "".join(
                f"    {it}\n" for it in declared
            )
        lines = [f"__slots__ = {tuple(ordered)}"] * (kind == "plain_slots") + [
            f"def __init__(self, {', '.join(declared)}):"
        ]
        lines += [f"    self.{it} = {it}" for it in ordered]
        lines += ["def extend(self, items): super().extend([*items, 'again'])"] * (kind == "list")
        lines += ["def __setitem__(self, key, item): super().__setitem__(key, [item])"] * (kind == "dict")
        return f"class {name}({kind if kind in ('list', 'dict') else ''}):\n" + "".join(f"    {it}\n" for it in lines)

    def files(self):
        names = [*self.enums, *self.classes]
        fields = {name: {key: bool(it[1]) for key, it in fields.items()} for name, (_, fields) in self.classes.items()}
        library = HEAD + "".join(self.definition(it) for it in names if it in self.in_library)
        library += (
            f"def typed(name, value): return str(value) if name in {self.retyped} and type(value) is int else value\n"
        )
        library += f"def make(cls, **given):\n    fields = {fields}[cls.__name__]\n"
        library += "    return cls(**{it: typed(it, given.get(it, 'required')) for it in fields if it in given or not fields[it]})\n"
        main = (
            HEAD + "from library import *\n" + "".join(self.definition(it) for it in names if it not in self.in_library)
        )
        main += "".join(f"{name} = {self.text(it)}\n" for name, it in self.variables.items())
        return {"library/library.py": self.translated(library), "app/main.py": self.translated(main)}

    def translated(self, text):
        return re.sub(r"\w+", lambda it: self.renamed.get(it[0], it[0]), text)

    def edit(self, edit, displaced):
        """A dict's keys are declared only by its place, so those that the program has taken from there are not edited."""
        rng, (how, _, what) = self.rng, edit.rpartition(" ")
        name, cls = rng.choice(list(self.classes.items()))
        dicts = [it for it in self.dicts if displaced.isdisjoint(it)] or [{"unused": "0"}]
        members = rng.choice(list(self.enums.values()))[1]
        held = members if "member" in what else rng.choice(dicts) if "key" in what else cls[1]
        if not held:
            return
        chosen = name if what == "class" else rng.choice(list(held))
        if how == "rename":
            self.renamed[chosen] = self.name(chosen[0])
        elif how == "change":
            cls[0] = rng.choice(KINDS)
        elif how == "retype":
            self.retyped.append(chosen)
            if what == "field" and held[chosen][0] == "int":
                held[chosen] = ["str", "'0'"]
            elif what == "field":
                self.retyped.pop()
        elif how == "remove" and len(held) > 1:
            held.remove(chosen) if held is members else held.pop(chosen)
        elif edit == "add member":
            members.insert(rng.randrange(len(members)), self.name("M"))
        elif how.startswith("add"):
            held[self.name(what[0])] = (
                rng.choice(["7", []]) if what == "key" else ["int", None if "required" in how else "7"]
            )
        if how in ("reorder", "add"):
            items = list(held if held is members else held.items())
            rng.shuffle(items)
            held.clear()
            held.extend(items) if held is members else held.update(items)


def parts(value):
    """The text of each step from it, and where that leads."""
    if isinstance(value, (enum.Enum, int, str)):
        return []
    names = getattr(value, "_fields", None) or [*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ())]
    found = [(f".{it}", getattr(value, it)) for it in sorted(names)]
    if isinstance(value, dict):
        found += [(f"[{key!r}]", value[key]) for key in sorted(value)]
    return found + [(f"[{at}]", it) for at, it in enumerate(value if isinstance(value, list) else ())]


def walk(namespace):
    """Each path, and its value. An object is entered once, but a tuple is only its items."""
    found, met = [(name, namespace[name]) for name in sorted(namespace) if re.fullmatch(r"v\d+", name)], set()
    for path, value in found:
        if id(value) not in met or isinstance(value, tuple):
            met.add(id(value))
            found += [(path + step, it) for step, it in parts(value)]
    return found


def picture(namespace):
    first, lines = {}, {}
    for path, it in walk(namespace):
        if isinstance(it, enum.Enum):
            lines[path] = [
                type(it).__name__,
                *sorted(each.name for each in type(it) if each is it or isinstance(it, enum.Flag) and each in it),
            ]
        elif isinstance(it, (int, str)):
            lines[path] = repr(it)
        else:
            lines[path] = type(it).__name__, isinstance(it, tuple) or first.setdefault(id(it), path)
    return lines


def live(program, namespace):
    """Returns the statements that it has run, and the keys of the dicts that it has taken from their places."""
    rng, statements, displaced = program.rng, [], set()
    for _ in range(rng.randint(1, 8)):
        everything = walk(namespace)
        (path, value), (other, held) = rng.choice(everything), rng.choice(everything)
        new = other if rng.random() < 0.3 and type(held) is not int else program.text(program.value(2, False))
        last = re.search(r"(\w+)\W*$", path)[1]
        if type(value) is int:
            choices = [f"{path} = typed({last!r}, {program.name('')})"]
        elif isinstance(value, list):
            choices = [f"{path}.append({new})"] * 3 + [f"{path} = {path} + [{new}]"]
        elif isinstance(value, dict):
            choices = [f"{path}[{program.name('k')!r}] = {new}"] * 3 + [f"{path} = dict({path})"]
        else:
            choices = [f"{path} = {new}"]
        statement = rng.choice(
            choices + [f"del {path}"] * path.endswith("']") + [f"{path} = {new}"] * (type(value) is not int)
        )
        try:
            exec(statement, namespace)
        except (AttributeError, TypeError):
            continue
        statements.append(statement)
        if statement.startswith((f"{path} =", "del")):
            displaced.update(key for _, it in walk({"v0": value}) if isinstance(it, dict) for key in it)
    return statements, displaced


def forked(files, work):
    """Starts that code in a process of its own, and gives `work` its main module."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            Path(folder, name).parent.mkdir()
            Path(folder, name).write_text(text)
        reading, writing = os.pipe()
        if (child := os.fork()) == 0:
            try:
                source.root = f"{folder}/app/"
                sys.path[:0] = [source.root, f"{folder}/library"]
                start.note_build()
                main = sys.modules["__main__"] = types.ModuleType("__main__")
                main.__file__ = f"{source.root}main.py"
                try:
                    exec(compile(files["app/main.py"], main.__file__, "exec"), vars(main))
                except AttributeError:
                    # It still names a member that has been removed.
                    result = None
                else:
                    start.note()
                    result = work(main)
                with open(writing, "wb") as pipe:
                    pickle.dump(result, pipe)
            except BaseException:
                traceback.print_exc()
            os._exit(0)
        os.close(writing)
        with open(reading, "rb") as pipe:
            answer = pipe.read()
        os.waitpid(child, 0)
    return pickle.loads(answer)


def plan_of(keep, is_dry_run=False):
    keep = [{"new": it, "old": it} for it in keep]
    return {"keep": keep, "drop": [], "restart": [], "is_reversed": False, "is_paused": False, "is_dry_run": is_dry_run}


def try_seed(seed):
    """Returns the edit and what came of it."""
    program = Program(random.Random(seed))
    old_files = program.files()

    def give(main):
        first = picture(vars(main))
        statements, displaced = live(program, vars(main))
        found = json.loads(carry.give(plan_of([], True), main, None)[1].split(b"\n")[0])["proposal"]
        assert not found["drop"] and not found["undecided"], found
        plan = plan_of(found["keep"] if seed % 2 else program.variables)
        said = {it for it in picture(vars(main)).values() if isinstance(it, str)} - {
            it for it in first.values() if isinstance(it, str)
        }
        return statements, displaced, program.count, said - {"0"}, plan, carry.give(plan, main, None)

    statements, displaced, program.count, said, plan, (status, state) = forked(old_files, give)
    edit = random.Random(-seed).choice(EDITS)
    program.edit(edit, displaced)
    files = program.files()
    story = "\n".join(
        [f"seed {seed}: {edit}, {plan['keep']}", *old_files.values(), *statements, "# becomes", *files.values()]
    )
    assert status == 200, f"{story}\n{state}"

    def run_natively(main):
        try:
            exec(program.translated("\n".join(statements)), vars(main))
        except (AttributeError, KeyError, TypeError):
            return None
        return picture(vars(main))

    taken = forked(files, lambda main: (carry.take(plan, main, None, state), picture(vars(main))))
    if not taken:
        return edit, "does not start"
    (status, why), got = taken
    if status != 200:
        assert edit not in KEEP_THE_SHAPE and re.match(rb"`v\d+", why), f"{story}\n{why}"
        return edit, "refused"
    lost = said - {it for it in got.values() if isinstance(it, str)}
    assert not lost, f"{story}\nlost: {lost}"
    # It cannot run if it uses what the edit has removed.
    if (expected := forked(files, run_natively)) is None:
        return edit, "lost nothing"
    wrong = {it: (got.get(it), expected.get(it)) for it in got | expected if got.get(it) != expected.get(it)}
    assert not wrong, f"{story}\ngot and expected: {wrong}"
    return edit, "exact"


first_seed, count = map(int, sys.argv[1:])
outcomes = collections.Counter(map(try_seed, range(first_seed, first_seed + count)))
for (edit, outcome), times in sorted(outcomes.items()):
    print(f"{times:5} {edit}: {outcome}")
assert {"exact", "refused"} <= {outcome for _, outcome in outcomes}
