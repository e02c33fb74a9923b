"""The SDK's hand-over by `[upgrade]`. It is plain Python, so this needs no build.

Each code is a process of its own, which runs its main.py and is then asked as the host would ask.
"""

import base64
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from textwrap import dedent

RUNNER = """
import json, sys, types
from _driftwood import carry
from _driftwood.carry import source, start

folder, side, plan, then = sys.argv[1:]
source.root = folder + "/"
sys.path.insert(0, folder)
start.note_build()
main = sys.modules["__main__"] = types.ModuleType("__main__")
main.__file__ = folder + "/main.py"
def run_app(app=None):
    start.note()
    if side == "old":
        exec(then, vars(main), {"app": app} if app else {})
        status, body = carry.give(json.loads(plan), main, sys.modules.get("main"))
    else:
        status, body = carry.take(json.loads(plan), main, None, sys.stdin.buffer.read())
        if status == 200:
            exec(then, vars(main), {"app": app} if app else {})
    sys.stdout.buffer.write(b"%d" % status + body)
    sys.exit()

# It stands for a library's server.
sys.modules["web"] = web = types.ModuleType("web")
web.run_app, web.connect = run_app, lambda: start.note(False)
exec(compile(open(main.__file__).read(), main.__file__, "exec"), vars(main))
run_app()
"""

# What the SDK of 0.5.0 gave for the codes and plans below, by name.
STATES = json.loads(Path(__file__).with_name("states-of-0.5.0.json").read_text())


def run(side, files, plan, then, state=b""):
    with tempfile.TemporaryDirectory() as folder:
        for name, text in (files if isinstance(files, dict) else {"main.py": files}).items():
            Path(folder, name).parent.mkdir(exist_ok=True, parents=True)
            Path(folder, name).write_text(dedent(text))
        command = [sys.executable, "-B", "-c", RUNNER, folder, side, json.dumps(plan), dedent(then)]
        done = subprocess.run(command, input=state, capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
    return int(done.stdout[:3]), done.stdout[3:]


def upgrade(old, new=None, *, lives="", check="", keep=(), drop=(), restart=(), state=None, **flags):
    """`lives` is what the old code does once it has users. Returns why it is not carried."""
    keep = [{"new": it.split("=")[0], "old": it.split("=")[-1]} for it in keep]
    plan = {"keep": keep, "drop": drop, "restart": restart}
    plan |= dict.fromkeys(["is_reversed", "is_paused", "is_dry_run"], False) | flags
    status, body = (200, base64.b64decode(STATES[state])) if state else run("old", old, plan, lives)
    if plan["is_dry_run"]:
        return json.loads(body.split(b"\n")[0])
    if status == 200:
        status, body = run("new", new or old, plan, check, body)
    return None if status == 200 else f"{status} {body.decode()}"


def carried(*codes, **options):
    assert (why := upgrade(*codes, **options)) is None, why


def stopped(status, words, *codes, **options):
    why = upgrade(*codes, **options) or "it was carried"
    assert why.startswith(str(status)) and all(word in why for word in words), why
    return why


def what_the_new_code_has_captured_is_the_carried_state():
    code = """
        from collections import defaultdict, deque
        notes, state, recent = [], {"messages": [], "n": 0}, deque(maxlen=3)
        tree = defaultdict(lambda: defaultdict(dict))
        remember, first = notes.append, state["messages"].__len__
        count = 0
        def bump():
            global count
            count += 1
    """
    lives = """
        notes.append({"of": state["messages"]}); state["messages"] += ["a", notes[0]]
        state["n"] = 2; recent.extend("abcd"); tree["x"]["y"]["z"] = 1; bump()
    """
    check = """
        remember(1); assert len(notes) == 2 and first() == 2 and count == 1 and state["n"] == 2
        assert notes[0]["of"] is state["messages"] and state["messages"][1] is notes[0]
        assert list(recent) == list("bcd") and tree["x"]["y"] == {"z": 1} and tree["p"]["q"] == {}
    """
    keep = ["notes", "state", "recent", "tree", "count"]
    carried(code, lives=lives, check=check, keep=keep)
    stopped(409, ["`recent`", "3 items"], code, code.replace("=3", "=2"), lives=lives, keep=keep)
    stopped(409, ["`a`", "`b`"], "a, b = [], []", "a = b = []", keep=["a", "b"])
    stopped(409, ["`a`", "list", "dict"], "a = []", "a = {}", keep=["a"])
    stopped(409, ["`a`", "list", "int"], "a = []", "a = 0", keep=["a"])


def a_forgotten_or_renamed_variable_refuses_by_name():
    old, new, lives = "conversation = []", "history = []", "conversation.append(1)"
    stopped(409, ["`conversation`", "neither"], old, lives=lives)
    stopped(409, ["`conversation`", "`history`"], old, new, lives=lives, keep=["history"])
    stopped(409, ["`conversation`", "no such"], old, new, keep=["conversation"])
    stopped(409, ["`typo`"], old, new, keep=["history=typo"], drop=["conversation"])
    rename = {"keep": ["history=conversation"], "check": "assert history == [1]"}
    carried(old, new, lives=lives, **rename)
    # The rename stays in the manifest for the next release, and for a rollback from that.
    carried(new, lives="history.append(1)", **rename)
    back = {"keep": ["conversation=history"], "lives": "history.append(1)", "is_reversed": True}
    carried(new, old, check="assert conversation == [1]", **back)
    carried(new, check="assert history == [1]", **back)
    carried(old, old + "\nnotes = [2]", keep=["conversation", "notes"], check="assert notes == [2]")


def only_what_cannot_have_changed_is_a_constant():
    files = {
        "main.py": """
            from __future__ import annotations
            import enum, re, typing, state as shared
            from pathlib import Path
            from sys import argv
            from state import cache
            MODEL, page, WORDS, Alias = "m", Path("."), (re.compile("a"), 1), typing.List[int]
            TOOLS = [{"type": "function"}]
            LOG = []
            turns = hidden = 0
            class Role(enum.Enum):
                USER = 1
            class Store:
                items = []
                limits = [1]
            def make():
                seen = []
                return lambda: seen
            recall = make()
            def take_turn():
                global turns
                turns += 1
                shared.last = 1
        """,
        "state.py": "cache = {}\nlast = 0\nlimit = 5",
    }
    lives = "LOG.append(1); Store.items.append(1); globals()['hid' + 'den'] = 1; cache[1] = 2; take_turn()"
    found = upgrade(files, lives=lives, is_dry_run=True)
    variables = ["LOG", "Store.items", "hidden", "recall", "state.cache", "state.last", "turns"]
    assert sorted(found["refused"]) == variables, found
    assert {"MODEL", "TOOLS", "page", "state.limit"} <= set(found["constants"]), found
    keep = [it.replace("state.cache", "cache") for it in variables if it != "recall"]
    check = "assert LOG == Store.items == [1] == [hidden] and cache == {1: 2} == shared.cache"
    carried(files, lives=lives, keep=keep, drop=["recall"], check=check)


def state_in_a_class_or_a_function_is_a_variable_too():
    code = """
        import contextlib, dataclasses, functools, typing
        class Store:
            def __init__(self):
                self.items = []
        class Memory:
            _instance, limit = None, 5
            store = Store()
            @classmethod
            def get(cls):
                cls._instance = cls._instance or cls()
                Store.count = 1
            def seen(self, all={}):
                all[1] = 1
            size = property(lambda self: super().size)
        @dataclasses.dataclass
        class Plain:
            tags: list = dataclasses.field(default_factory=list)
        class Pair(typing.NamedTuple):
            a: int = 1
        def counted(function):
            calls = 0
            def wrapper():
                nonlocal calls
                calls += 1
            return wrapper
        def passed_on(function):
            return functools.wraps(function)(lambda: function())
        @counted
        def tool(): pass
        @passed_on
        def innocent(options={"a": 1}): pass
        @contextlib.contextmanager
        def library(): yield
        @functools.cache
        def get_store(): return Store()
        @functools.cache
        def unused(): pass
        def handler(log=[]): log.append(1)
        handler.seen = []
    """
    lives = "Memory.get(); Memory().seen(); get_store(); handler(); handler.seen += [1]; Memory.store.items += [2]"
    keep = ["Memory._instance", "Memory.store", "handler.seen"]
    drop = ["Memory.seen", "Store.count", "get_store", "handler", "tool"]
    found = upgrade(code, lives=lives, is_dry_run=True)
    assert sorted(found["refused"]) == sorted(keep + drop), found["refused"]
    check = "assert (type(Memory._instance), Memory.store.items, handler.seen) == (Memory, [2], [1])"
    carried(code, lives=lives, keep=keep, drop=drop, check=check)
    stopped(409, ["`f`", "default"], "def f(log=[]): log.append(1)", lives="f()", keep=["f"])


def other_modules_are_loaded_and_their_importers_see_the_carried_value():
    files = {"main.py": "from pkg.ids import session", "pkg/ids.py": "session = 'new'"}
    old = files | {"pkg/ids.py": "session = 'old'"}
    carried(old, files, keep=["pkg.ids.session"], check="assert session == 'old'")
    lazy = {"main.py": "", "tools.py": "cache = {}"}
    lives, check = "import tools; tools.cache[1] = 2", "import tools; assert tools.cache == {1: 2}"
    carried(lazy, lives=lives, keep=["tools.cache"], check=check)
    stopped(409, ["`notes`", "twice"], "notes = []", lives="import main", keep=["notes"])
    made_up = "import sys; sys.modules['x'] = type(sys)('x'); sys.modules['x'].__file__ = 'x.py'"
    carried("notes = []", lives=made_up, keep=["notes"])


def an_object_that_cannot_be_carried_refuses_by_name():
    for value in ["threading.Lock()", "asyncio.Event()", "[asyncio.Lock()]", "[lambda: 1]"]:
        stopped(409, ["`thing`"], f"import asyncio, threading\nthing = {value}", keep=["thing"])
    lives = "import collections as c; nested['a'] = c.defaultdict(lambda: 1)"
    stopped(409, ["`nested`", "factory"], "nested = {}", lives=lives, keep=["nested"])


def a_frameworks_state_is_reached_by_dotted_paths_of_which_none_is_forgotten():
    code = """
        import argparse, threading
        saver = argparse.Namespace(storage={}, blobs={}, kinds=["own"], lock=threading.Lock())
    """
    lives = "saver.storage[1] = saver.blobs[1] = 2"
    stopped(409, ["`saver`", "`saver.storage`", "`saver.blobs`"], code, lives=lives, keep=["saver"])
    stopped(409, ["`saver.blobs`"], code, lives=lives, keep=["saver.storage"])
    stopped(409, ["`saver.stor`"], code, lives=lives, keep=["saver.stor"])
    carried(code, lives=lives, keep=["saver.storage"], drop=["saver.blobs"])
    both = {"keep": ["saver.storage", "saver.blobs"], "check": "assert saver.blobs == {1: 2}"}
    carried(code, lives=lives, **both)


def a_scalar_beside_a_kept_part_is_not_forgotten() -> None:
    code = """
        import threading
        class Agent:
            def __init__(self):
                self.lock, self.messages, self.summary, self.model = threading.Lock(), [], "", "m"
        agent = Agent()
    """
    lives = "agent.messages.append(1); agent.summary = 'so far'"
    stopped(409, ["`agent.summary`"], code, lives=lives, keep=["agent.messages"])
    carried(code, lives=lives, keep=["agent.messages", "agent.summary"], check="assert agent.summary == 'so far'")


def a_variable_does_not_stand_for_the_module_of_the_same_name() -> None:
    files = {"main.py": "from agent import Agent\nagent = Agent()", "agent.py": "messages = []\nclass Agent: pass"}
    lives = "agent.turns = 1; import sys; sys.modules['agent'].messages.append(1)"
    stopped(409, ["`agent.messages`"], files, lives=lives, drop=["agent"])
    stopped(409, ["`agent`"], files, lives=lives, keep=["agent.messages"])
    carried(files, lives=lives, keep=["agent.messages"], drop=["agent"])


def the_projects_objects_keep_their_fields_or_refuse():
    code = """
        from dataclasses import dataclass, field
        @dataclass(slots=True)
        class Message:
            text: str
            # more
        class Memory:
            def __init__(self):
                self.messages = []
        memory = Memory()
        add = memory.messages.append
    """
    options = {"lives": "add(Message('hi'))", "keep": ["memory"]}
    grown = code.replace("# more", "tags: list = field(default_factory=list)")
    grown = grown.replace("self.messages = []", "self.messages, self.cost = [], 7")
    check = "add(1); assert memory.messages == [Message('hi', []), 1] and memory.cost == 7"
    carried(code, grown, check=check, **options)
    stopped(409, ["`memory`", "`memory.messages`"], code, code.replace(".messages", ".log"), **options)
    stopped(409, ["`memory`", "`role`"], code, code.replace("# more", "role: str"), **options)
    stopped(409, ["`memory`", "`Message`"], code, code.replace("Message", "Note"), **options)


def a_suspended_function_makes_it_wait_unless_it_may_be_restarted():
    code = """
        import asyncio, threading
        loop, never, held = asyncio.new_event_loop(), threading.Event(), []
        class Gate:
            async def approve(self, amount):
                await asyncio.Event().wait()
        async def talk():
            await Gate().approve(5)
        def poll(started):
            started.set()
            never.wait()
        def remind(): pass
        def pages():
            yield 1
    """
    options = {"drop": ["loop", "never", "held"]}
    task = "held.append(loop.create_task(talk())); loop.run_until_complete(asyncio.sleep(0))"
    why = stopped(503, ["`Gate.approve`"], code, lives=task, restart=["talk"], **options)
    assert "`talk`" not in why
    carried(code, lives=task, restart=["talk", "approve"], **options)
    carried(code, lives=task, is_paused=True, **options)
    found = upgrade(code, lives=task, restart=["talk"], is_dry_run=True, **options)
    assert (found["waiting"], found["abandoned"]) == ({"Gate.approve": ["amount", "self"]}, {"talk": []})
    thread = "e = threading.Event(); threading.Thread(target=poll, args=[e], daemon=True).start(); e.wait()"
    stopped(503, ["`poll`"], code, lives=thread, **options)
    stopped(503, ["`remind`"], code, lives="loop.call_later(60, remind)", **options)
    carried(code, lives="loop.call_later(60, remind).cancel()", **options)
    carried(code, lives="cycle = [pages()]; next(cycle[0]); cycle.append(cycle)", **options)


def proposal(*codes, **options):
    return upgrade(*codes, is_dry_run=True, **options)["proposal"]


def what_has_changed_beside_a_kept_part_is_named_whatever_it_began_with():
    code = """
        import threading
        class Agent:
            def __init__(self):
                self.lock, self.messages, self.notes = threading.Lock(), ["system"], []
                self.credits, self.settings = 100, {"model": "old"}
        agent, tools = Agent(), [dict(name="old")]
    """
    lives, keep = "agent.messages.append(1); agent.notes.append(2); agent.credits = 0", ["agent.messages", "agent.notes", "agent.credits"]
    stopped(409, ["`agent.messages`", "`agent.credits`"], code, lives=lives, keep=["agent.notes"])
    assert proposal(code, lives=lives) == {"keep": keep, "drop": [], "undecided": {}}
    check = "assert (agent.messages, agent.credits, agent.settings, tools) == (['system', 1], 0, {'model': 'new'}, [{'name': 'new'}])"
    carried(code, code.replace("old", "new"), lives=lives, keep=keep, check=check)


def a_dry_run_proposes_to_drop_only_what_holds_no_state():
    code = """
        import asyncio, os, sqlite3, threading
        here = os.path.dirname(__file__)
        lock, idle, waiting, approved = threading.Lock(), asyncio.Queue(), asyncio.Queue(), asyncio.Event()
        on_disk, in_memory, log = sqlite3.connect(here + "/db"), sqlite3.connect(":memory:"), open(here + "/log", "a")
        with_a_lambda = []
    """
    found = proposal(code, lives="waiting.put_nowait('said'); approved.set(); with_a_lambda.extend(['said', lambda: 1])")
    assert found["drop"] == ["lock", "idle", "on_disk", "log"] and not found["keep"], found
    assert list(found["undecided"]) == ["waiting", "approved", "in_memory", "with_a_lambda"], found


def a_dry_run_sees_a_conversation_in_a_local():
    code = """
        def talk():
            history, summary, unused = [], "", 1
            while True:
                question = yield
                history.append(question)
                summary += question
        def echo():
            while True:
                question = yield
                step = [question]
                print(end="" * len(step))
        held = [talk(), echo()]
    """
    found = upgrade(code, lives="[(next(it), it.send('said')) for it in held]", is_dry_run=True)
    assert found["holding"] == {"talk": ["history", "summary"]}, found


def members_fields_and_keys_are_matched_by_name_and_type():
    code = """
        import enum, typing
        class Status(enum.Enum):
            OPEN = enum.auto()
            REJECTED = enum.auto()
        class Transfer(typing.NamedTuple):
            payer: str
            payee: str
        state, mode = {"all": [], "gone": 1, "turns": 0}, "open"
    """
    lives = "state['all'] += [Status.REJECTED, Transfer('a', 'b')]; del state['gone']; state['turns'] = 1; globals()['mode'] = 'shut'"
    options = {"lives": lives, "keep": ["state", "mode"]}
    new = code.replace("REJECTED", "NEW = enum.auto(); REJECTED").replace("payer", "_").replace("payee", "payer").replace(" _:", " payee:")
    check = "assert state == {'all': [Status.REJECTED, Transfer(payer='a', payee='b')], 'turns': 1, 'spent': 0}"
    carried(code, new.replace('"turns": 0', '"turns": 0, "spent": 0'), check=check, **options)
    stopped(409, ["`state`", "`Status.REJECTED`"], code, code.replace("REJECTED", "DENIED"), **options)
    stopped(409, ["`state`", "`payee`"], code, code.replace("payee", "shop"), **options)
    stopped(409, ["`state`", "`payee`", "`int`"], code, code.replace("payee: str", "payee: int"), **options)
    stopped(409, ["`state.turns`"], code, code.replace("turns", "rounds"), **options)
    stopped(409, ["`mode`", "`Status`"], code, code.replace('"open"', "Status.OPEN"), **options)


def keys_that_are_made_at_the_start_are_data():
    code, keep = "import uuid\ncurrent = uuid.uuid4().hex\nthreads = {current: []}", ["current", "threads"]
    carried(code, lives="threads['work'] = [1]", keep=keep, check="assert threads == {current: [], 'work': [1]}")
    carried(code, lives="threads[current].append(1)", keep=keep, check="assert threads == {current: [1]}")


def a_removed_key_does_not_come_back_from_a_file():
    with tempfile.TemporaryDirectory() as folder:
        code = f"import json, pathlib\nFILE = pathlib.Path('{folder}/todo')\ntodo = json.loads(FILE.read_text())"
        options = {"lives": "todo.update(pay=5, call=1); FILE.write_text(json.dumps(todo)); del todo['pay']", "keep": ["todo"]}
        Path(folder, "todo").write_text("{}")
        carried(code, check="assert todo == {'call': 1}", **options)
        Path(folder, "todo").write_text("{}")
        stopped(409, ["`todo.pay`", "cannot tell"], code + "\ndef add(): todo['pay'] = 5", **options)


def a_key_that_only_some_other_literal_has_is_no_declaration():
    code = "import json\ntodo = json.loads('{}')\ndef bill(): return {'pay': 1}"
    loaded = code.replace("{}", '{"pay": 5}')
    stopped(409, ["`todo.pay`", "cannot tell"], code, loaded, keep=["todo"])
    carried(loaded, code, keep=["todo"], check="assert todo == {'pay': 5}")

    def files(key):
        main = f"""
            import state
            from state import fresh as make
            a, b, c = make(), dict(state.FIRST), {{}}
            for key in ["{key}"]:
                c[key] = 1
        """
        return {"main.py": main, "state.py": f"FIRST = dict({key}=1)\ndef fresh(): return FIRST.copy()"}

    carried(files("old"), files("pay"), keep=["a", "b", "c"], check="assert a == b == c == {'pay': 1}")


def what_the_project_stores_in_a_librarys_module_is_state():
    code = "import json, string\nstring.title = 'chat'\ndef say():\n    json.said = [1]\n    string.title = 'busy'"
    carried(code)
    stopped(409, ["`json.said`", "`string.title`", "neither"], code, lives="say()")
    carried(code, lives="say()", keep=["string.title"], drop=["json.said"], check="assert string.title == 'busy'")
    code, lives = "import json\njson.said = []", "json.said.append(1)"
    stopped(409, ["`json.said`"], code, lives=lives)
    carried(code, lives=lives, keep=["json.said"], check="assert json.said == [1]")


def what_is_stored_in_a_library_at_the_start_and_stays_so_is_a_constant():
    code = """
        import json, string, sys, types
        sys.path = ['lib'] + sys.path
        json.options = {'models': ['a']}
        string.client = types.SimpleNamespace(tries=1)
        notes = []
    """
    check = "assert notes == [1] and json.options == {'models': ['b']}"
    for is_reversed in (False, True):
        options = {"lives": "notes.append(1)", "keep": ["notes"], "is_reversed": is_reversed}
        carried(code, code.replace("'a'", "'b'"), check=check, **options)
    stopped(409, ["`json.options`"], code, lives="json.options['models'].append('c')")
    stopped(409, ["`json.options`"], code, lives="json.options = {}")
    stopped(409, ["`string.client`"], code, lives="string.client.tries = 2")


def a_librarys_container_that_the_project_names_is_state_once_it_has_changed():
    for imports, path in [
        ("import mimetypes", "mimetypes.knownfiles"),
        ("from mimetypes import knownfiles", "knownfiles"),
        ("import urllib.parse", "urllib.parse.uses_query"),
        ("from http.server import SimpleHTTPRequestHandler as Handler", "Handler.extensions_map"),
    ]:
        add = "it.update(new=1) if type(it) is dict else it.append('new')"
        code = f"{imports}\ndef add(it):\n    {add}\ndef say():\n    add({path})"
        carried(code)
        carried(code + "\nsay()")
        stopped(409, [f"`{path}`", "neither"], code, lives="say()")
        assert proposal(code, lives="say()")["keep"] == [path]
        carried(code, lives="say()", keep=[path], check=f"assert 'new' in {path}")
        carried(code, lives="say()", drop=[path], check=f"assert 'new' not in {path}")
    carried("import sys\ndef has(name): return name in sys.modules", lives="import wave")
    code = "import string\nvars(string)['table'] = dict.fromkeys(range(9000))\ndef say(): string.table[-1] = 1"
    carried(code)
    stopped(409, ["`string.table`"], code, lives="say()")


def what_the_project_assigns_on_a_librarys_object_or_class_is_state():
    code = "from csv import excel\nfrom sys import implementation\ndef say():\n    excel.delimiter = ';'\n    implementation.note = 1"
    carried(code)
    carried(code + "\nsay()")
    stopped(409, ["`excel.delimiter`", "`implementation.note`"], code, lives="say()")
    carried(code, lives="say()", keep=["excel.delimiter"], drop=["implementation.note"], check="assert excel.delimiter == ';'")


def an_object_of_a_library_whose_property_the_project_sets_is_state():
    code = '''
        import sys
        exec("class Config:\\n  model = property(None, lambda it, to: vars(it).update(_model=to))\\nSettings = Config()", vars(sys))
        from sys import Settings
        Settings.model = "small"
        def choose(): Settings.model = "large"
    '''
    carried(code)
    stopped(409, ["`Settings`"], code, lives="choose()")
    carried(code, lives="choose()", keep=proposal(code, lives="choose()")["keep"], check="assert Settings._model == 'large'")


def a_changed_environment_is_named_and_left_to_the_author():
    code = "import os\nos.environ['MODE'] = 'a'\ndef log_in(): os.environ['TOKEN'] = 'b'"
    carried(code)
    stopped(409, ["`os.environ`"], code, lives="log_in()")
    found = proposal(code, lives="log_in()")
    assert not found["keep"] and not found["drop"] and list(found["undecided"]) == ["os.environ"], found
    carried(code, lives="log_in()", drop=["os.environ"])


def a_dry_run_drops_no_server_that_has_been_given_data_in_any_other_way():
    code = "import http.server\nserver = http.server.HTTPServer(('', 0), None, False)\n"
    for store in ["setattr(server, 'history', [])", "setattr(server, 'a' + 'b', [])", "vars(server).update(history=[])"]:
        found = proposal(code + store)
        assert not found["drop"] and list(found["undecided"]) == ["server"], found
    assert proposal(code + "def note(it, name): setattr(it, name, 1)")["drop"] == ["server"]


def a_large_table_is_carried_without_its_removed_key():
    code = "stock = {f'sku{it}': 1 for it in range(6000)}"
    carried(code, lives="del stock['sku1']", keep=["stock"], check="assert len(stock) == 5999")


def no_key_moves_to_another_item_of_a_list():
    ann, bob = "{'name': 'ann', 'admin': True}", "{'name': 'bob'}"
    code, options = f"users = [{ann}, {bob}]", {"lives": "users.append(1)", "keep": ["users"]}
    stopped(409, ["`users[0].admin`"], code, f"users = [{bob}, {ann}]", **options)
    carried(code, code.replace("'bob'", "'bob', 'age': 3"), check="assert users[1]['age'] == 3", **options)


def no_key_moves_between_items_that_have_the_same_scalars():
    one, other = "{'role': 'user', 'rights': []}", "{'role': 'user'}"
    codes = f"users = [{one}, {other}]", f"users = [{other}, {one}]"
    stopped(409, ["`users[0].rights`"], *codes, lives="users.append(1)", keep=["users"])


def expected_failure_what_a_library_keeps_in_its_own_globals_is_named():
    assert upgrade("import mimetypes", lives="mimetypes.add_type('text/x-a', '.a')") is None, "a known issue has been fixed"


def a_dry_run_does_not_drop_what_is_stored_on_a_server():
    code = "import http.server\nserver = http.server.HTTPServer(('', 0), None, False)\nserver.timeout = 5"
    assert proposal(code)["drop"] == ["server"]
    code, lives = code + "\nserver.history = []", "server.history.append(1)"
    found = proposal(code, lives=lives)
    assert not found["drop"] and list(found["undecided"]) == ["server"], found
    carried(code, lives=lives, keep=["server.history"], drop=["server"], check="assert server.history == [1]")


def the_start_does_not_copy_a_large_buffer():
    code = "import tracemalloc\nseen = bytearray(1 << 22)\ntracemalloc.start()"
    carried(code, lives="assert tracemalloc.get_traced_memory()[1] < 1 << 21", drop=["seen"])


def no_method_of_a_carried_object_runs_again():
    code = """
        class Failed(Exception):
            def __init__(self, code):
                super().__init__(f"code {code}")
        class Counted(list):
            def extend(self, items):
                super().extend([*items, "again"])
        said, log = [], Counted()
    """
    check = "assert str(said[0]) == 'code 3' and said[1] == log == [1]"
    carried(code, lives="said.extend([Failed(3), Counted([1])]); log.append(1)", keep=["said", "log"], check=check)


def a_constant_is_never_overwritten_and_stays_the_object_that_is_meant():
    code = "IDLE, BUSY, NOTHING, SYSTEM = {'is': 'idle'}, {'is': 'busy'}, object(), {'is': 'old'}\nnow, said = IDLE, [SYSTEM]"
    check = "assert now is BUSY and IDLE == {'is': 'idle'} and said == [{'is': 'old'}, NOTHING] and SYSTEM == {'is': 'new'}"
    carried(code, code.replace("old", "new"), lives="globals()['now'] = BUSY; said.append(NOTHING)", keep=["now", "said"], check=check)


def a_rollback_leaves_behind_a_new_field_only_while_it_has_its_first_value():
    old = "class Message:\n    def __init__(self):\n        self.text = 'a'\nsaid = []"
    new, back = old.replace("'a'", "'a'; self.pinned = False"), {"keep": ["said"], "is_reversed": True}
    carried(new, old, lives="said.append(Message())", check="assert vars(said[0]) == {'text': 'a'}", **back)
    stopped(409, ["`said`", "`pinned`"], new, old, lives="said.append(Message()); said[0].pinned = True", **back)


def a_package_in_a_folder_on_the_path_runs_once():
    main = "import os, sys\nsys.path.insert(0, os.path.dirname(__file__) + '/src')\n"
    files = {"src/shop/__init__.py": "", "src/shop/memory.py": "notes = []"}
    use = "from shop import memory; "
    for name in ("src.shop.memory.notes", "shop.memory.notes"):
        for text in (main, main + use):
            carried(files | {"main.py": text}, lives=use + "memory.notes.append(1)", keep=[name], check=use + "assert memory.notes == [1]")
    twice = use + "import src.shop.memory"
    stopped(409, ["`src.shop.memory.notes`", "twice"], files | {"main.py": main}, lives=twice, keep=["src.shop.memory.notes"])


def what_a_factory_has_made_is_carried_or_named():
    closure = """
        import web
        def create_app(conversation):
            turns, settings = 0, {"model": "small"}
            class Handler:
                def get(self):
                    nonlocal turns
                    turns += 1
                    conversation.append(settings["model"])
                    return conversation, turns
            return Handler
        web.run_app(create_app([]))
    """
    names, lives = ["create_app.conversation", "create_app.turns"], "app().get()"
    assert "settings" not in stopped(409, names, closure, lives=lives)
    assert sorted(upgrade(closure, lives=lives, is_dry_run=True)["proposal"]["keep"]) == names
    carried(closure, closure.replace("small", "large"), lives=lives, keep=names, check="assert app().get() == (['small', 'large'], 2)")
    carried(closure, lives=lives, drop=names)
    carried(closure)
    stopped(409, names, closure.replace("web.run", "web.connect(); web.run"), lives=lives)
    twice = closure.replace("create_app([])", "[create_app([]), create_app([])]")
    stopped(409, ["several"], twice, lives="app[1]().get()", keep=names)

    for name, made, lives, check in [
        ("create.Handler.said", "class Handler:\n    said = []\n  return Handler", "app.said.append(1)", "app.said"),
        ("create.get.said", "def get(): pass\n  get.said = []\n  return get", "app.said.append(1)", "app.said"),
        ("Agent.self", "return Agent().get", "app().append(1)", "app()"),
        ("Agent.self", "web.route = Agent().get", "web.route().append(1)", "web.route()"),
    ]:
        agent = "import web\nclass Agent:\n  def __init__(self): self.said = []\n  def get(self): return self.said\n"
        code = f"{agent}def create():\n  {made}\nweb.run_app(create())"
        stopped(409, [f"`{name}`"], code, lives=lives)
        carried(code, lives=lives, keep=[name], check=f"assert {check} == [1]")
        carried(code)


def what_a_variable_answers_for_or_is_garbage_needs_no_other_name():
    code = """
        import itertools, web
        class Agent:
            def __init__(self): self.said = []
        state = {"agents": [Agent(), Agent()], "main": Agent()}
        def create_app(said):
            ids = itertools.count()
            def garbage(): return garbage, ids
            return lambda: said.append(1)
        web.run_app(create_app(state["main"].said))
    """
    lives = "app(); state['agents'][0].said.append(2)"
    carried(code, lives=lives, keep=["state"], check="app(); assert state['main'].said == [1, 1]")
    # A list's items are replaced, so the new code's closure would be left with an orphan.
    code = code.replace('["main"]', '["agents"][1]')
    stopped(409, ["`create_app.said`"], code, lives=lives, keep=["state"])
    carried(code, lives=lives, keep=["state", "create_app.said"], check="app(); assert state['agents'][1].said == [1, 1]")


def what_a_decorator_or_a_bound_method_holds_is_carried_or_named():
    code = """
        class Budgeted:
            def __init__(self, function): self.spent = 0
        def counted(function):
            def wrapper():
                wrapper.calls += 1
            wrapper.calls = 0
            return wrapper
        @Budgeted
        def pay(): pass
        @counted
        def ask(): pass
        @(lambda cls: cls())
        class Memory:
            def __init__(self): self.notes = []
    """
    names, lives = ["pay", "ask.calls", "Memory"], "pay.spent = 5; ask(); Memory.notes.append(1)"
    stopped(409, [f"`{it}`" for it in names], code, lives=lives)
    carried(code, lives=lives, keep=["pay.spent", "ask.calls", "Memory.notes"], check="assert (pay.spent, ask.calls, Memory.notes) == (5, 1, [1])")
    for name, text in [
        ("next_id", "next_id = count(1).__next__"),
        ("Order.next_id", "class Order: next_id = count(1).__next__"),
        ("Order.id", "@dataclass\nclass Order: id: int = field(default_factory=count(1).__next__)"),
        ("next_id", "def next_id(ids=count(1)): return next(ids)"),
    ]:
        code = f"from dataclasses import *\nfrom itertools import count\n{text}"
        stopped(409, [f"`{name}`"], code)
        carried(code, drop=[name])


def the_state_of_a_frameworks_app_is_found_and_its_routes_are_not():
    code = """
        import web
        exec("class Application:\\n  def __init__(self): self._state, self.routes = {}, [iter([])]", vars(web))
        def create():
            app = vars(web)["Application"]()
            type(app).__module__ = "aiohttp.web_app"
            app._state["said"] = []
            return app
        web.run_app(create())
    """
    lives = "app._state['said'].append(1)"
    carried(code)
    assert proposal(code, lives=lives) == {"keep": ["Application._state"], "drop": [], "undecided": {}}
    carried(code, lives=lives, keep=["Application._state"], check="assert app._state == {'said': [1]}")


def the_start_notes_no_row_of_a_table():
    code = "class Row:\n  __slots__ = ()\n  def __del__(self): freed.append(1)\nfreed, rows = [], [Row() for _ in range(6000)]"
    carried(code, lives="rows.clear(); assert len(freed) == 6000", drop=["rows", "freed"])


def no_class_ends_a_program_as_its_start_is_noted():
    unhashable = "class Meta(type):\n  def __eq__(cls, other): return cls is other\nclass Query(metaclass=Meta): pass\n"
    carried(unhashable + "import web; vars(web.run_app).update(query=Query())")
    failing = "import gc; gc.get_objects = lambda original=gc.get_objects: setattr(gc, 'get_objects', original) or 1 / 0"
    stopped(409, ["start", "ZeroDivisionError"], failing)


def a_constant_that_the_new_code_begins_a_variable_with_stays_as_it_is():
    old = "BASIC = {'limit': 5}\nplan = None"
    lives, check = "global plan; plan = {'limit': 99}", "assert (plan, BASIC) == ({'limit': 99}, {'limit': 5})"
    carried(old, old.replace("None", "BASIC"), lives=lives, keep=["plan"], check=check)


def a_field_that_becomes_a_property_or_has_no_sure_first_value_refuses():
    def code(fields, more=""):
        return f"from dataclasses import *\n{fields}\n{more}\nkept = []"

    plain = "class A:\n  def __init__(self, n=50): self.n = n"
    guest = "class Guest(A):\n  def __init__(self): super().__init__(1)"
    options = {"lives": "kept.append(Guest())", "keep": ["kept"]}
    hidden = "class A:\n  def __init__(self, n=50): self._n = 0; self.n = n\n  n = property(lambda it: it._n, lambda it, n: vars(it).update(_n=n))"
    stopped(409, ["`n`", "property"], code(plain, guest), code(hidden, guest), **options)
    carried(code(hidden, guest), check="assert kept[0].n == 1", **options)
    pays = plain.replace("50):", "50, may_pay=True): self.may_pay = may_pay;")
    carried(code(plain, guest), code(pays, guest), check="assert kept[0].may_pay", **options)
    for passed in ("1, may_pay=False", "1, False", "*[1, False]"):
        stopped(409, ["`may_pay`"], code(plain, guest), code(pays, guest.replace("(1)", f"({passed})")), **options)
    stopped(409, ["`may_pay`"], code(plain, guest), code(pays.replace("True):", "None): may_pay = may_pay or [];"), guest), **options)
    declared = "@dataclass\nclass Guest:\n  n: int = 1"
    computed = declared + "\n  total: int = field(init=False, default=0)\n  def __post_init__(self): self.total = 2 * self.n"
    stopped(409, ["`total`"], code(declared), code(computed), **options)


def open_files_are_flushed_and_an_open_transaction_makes_it_wait():
    with tempfile.TemporaryDirectory() as folder:
        code = f"import sqlite3\nlog, db = open('{folder}/log', 'a'), sqlite3.connect('{folder}/db')"
        end = "log.write('a row'); import atexit, os, sys; atexit.register(lambda: (sys.stdout.flush(), os._exit(0)))"
        carried(code, lives=end, drop=["log", "db"])
        assert Path(folder, "log").read_text() == "a row"
        begin = "db.execute('create table t (a)'); db.execute('insert into t values (1)')"
        stopped(503, ["`sqlite3.transaction`"], code, lives=begin, drop=["log", "db"])


def a_state_of_the_last_release_is_checked_against_its_own_classes():
    code = """
        import enum, typing
        class Status(enum.Enum):
            OPEN = enum.auto()
            REJECTED = enum.auto()
        class Transfer(typing.NamedTuple):
            payer: str
            payee: str
        class Log(list):
            def extend(self, items): super().extend(["again", *items])
            def append(self, item): super().extend(["again", item])
        said = []
    """
    lives = "said.extend([Status.REJECTED, Transfer('a', 'b'), Log('cd')])"
    stopped(409, ["`said`", "`Status._member_map_` to `keep`"], code, lives=lives, keep=["said"], state="by value")
    asked = {"lives": lives, "keep": ["said", "Status._member_map_", "Transfer._fields"], "state": "with its classes"}
    carried(code, check="assert said == [Status.REJECTED, ('a', 'b'), ['c', 'd']]; said[2].append(1); assert len(said[2]) == 4", **asked)
    stopped(409, ["`said`", "`Status`"], code, code.replace("REJECTED =", "NEW = enum.auto(); REJECTED ="), **asked)
    stopped(409, ["`said`", "`Transfer`"], code, code.replace("payer", "_").replace("payee", "payer").replace(" _:", " payee:"), **asked)
    # Those entries may stay for the next release.
    carried(code, **asked | {"state": None})


def what_a_state_of_the_last_release_cannot_show_must_be_named():
    code = """
        import os, threading
        class Agent:
            def __init__(self):
                self.lock, self.notes, self.credits = threading.Lock(), {"a": 1}, 100
        agent, log = Agent(), open(os.path.dirname(__file__) + "/log", "a")
    """
    options = {"lives": "agent.notes['b'] = 2; agent.credits = 0", "keep": ["agent.notes"], "state": "in parts"}
    stopped(409, ["`agent.credits`", "`log.buffer`"], code, drop=["log"], **options)
    options["drop"] = ["log", "log.buffer", "agent.credits"]
    carried(code, check="assert agent.notes == {'a': 1, 'b': 2}", **options)
    stopped(409, ["`agent.notes.c`"], code, code.replace('"a": 1', '"a": 1, "c": 0'), **options)


for test in [it for it in list(globals().values()) if getattr(it, "__name__", "").count("_") > 3]:
    if callable(test):
        test()
