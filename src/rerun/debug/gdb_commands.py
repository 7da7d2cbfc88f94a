"""The `tickrec` commands in gdb. gdb_monitor.cpp answers what they ask."""
import contextlib
import glob
import json
import os
import re
import sys
from typing import Any, Callable, Iterator

import gdb  # type: ignore

Action = Callable[[str], None]
LOG_FD = 3  # As in line_log.cpp.


def quietly(command: str) -> str:
    return str(gdb.execute(command, to_string=True))


def ask(request: str) -> Any:
    answer = json.loads(quietly("monitor " + request))
    if "error" in answer:
        raise gdb.GdbError(answer["error"])
    return answer


def command(name: str) -> Callable[[Action], Action]:
    """Makes `tickrec NAME` of a function, whose docstring is the help."""
    def register(action: Action) -> Action:
        def invoke(self: Any, argument: str, from_tty: bool) -> None:
            self.dont_repeat()
            action(argument)
        members = {"__doc__": action.__doc__, "invoke": invoke}
        type(name, (gdb.Command,), members)("tickrec " + name, gdb.COMMAND_USER)
        return action
    return register


class Prefix(gdb.Command):  # type: ignore
    """Move through the re-run's steps, and look at its world by tickrec's paths."""


class StepNumber(gdb.Function):  # type: ignore
    """$_step() is the number of the step that the game is in."""

    def invoke(self) -> int:
        return int(ask("where")["step"])


Prefix("tickrec", gdb.COMMAND_USER, gdb.COMPLETE_NONE, True)
StepNumber("_step")


@contextlib.contextmanager
def breakpoints_disabled() -> Iterator[None]:
    """Enabling a watchpoint also makes it read its value again."""
    enabled = [point for point in gdb.breakpoints() if point.enabled]
    for point in enabled:
        point.enabled = False
    try:
        yield
    finally:
        for point in enabled:
            if point.is_valid():
                point.enabled = True


def offer_world(*_: object) -> None:
    """Makes `world` mean *$world, except where the game has something of that name."""
    quietly("macro undef world")
    world = gdb.convenience_variable("world")
    with contextlib.suppress(gdb.error, RuntimeError, TypeError):
        symbol, is_member = gdb.lookup_symbol("world")
        if world is not None and not (symbol or is_member or "world" in world.type.target().keys()):
            quietly("macro define world (*$world)")


def after_jump() -> int:
    """Where this instruction leads, if it is a jump such as a graft leaves for moved code."""
    here = int(gdb.newest_frame().pc())
    code = bytes(gdb.selected_inferior().read_memory(here, 5))
    return here + 5 + int.from_bytes(code[1:], "little", signed=True) if code[0] == 0xe9 else here


def find_world() -> str:
    """Sets $world, at a step's first instruction. Returns its class if that has step()."""
    names = quietly("info symbol $pc") + quietly(f"info symbol {after_jump():#x}")
    wrapper = re.search(r"tickrec::(?:step|define)_game<(.+?) ?>\((?:void|char const)\*", names)
    state = gdb.newest_frame().read_register("rdi")
    for name in [wrapper[1]] if wrapper else [kind + ask("where")["world_type"]
                                              for kind in ("struct ", "")]:
        with contextlib.suppress(gdb.error):
            gdb.set_convenience_variable("world", state.cast(gdb.lookup_type(name).pointer()))
    return wrapper[1] if wrapper else ""


@command("connect")
def connect(socket: str) -> None:
    """Connect to the socket that `tickrec debug --server` names."""
    with gdb.with_parameter("suppress-cli-notifications", True):
        quietly("target remote " + socket)


@command("enter")
def enter(_: str) -> None:
    """Go from a step's first instruction into the game's own code."""
    enter_step()
    gdb.set_convenience_variable("tickrec_has_just_entered", True)


def before_continue() -> None:
    """Lets `break World::step` and `continue` stop in the step that the user asked for."""
    if not gdb.convenience_variable("tickrec_has_just_entered") or \
            gdb.parameter("exec-direction") != "forward":
        return
    here = gdb.newest_frame().pc()
    if any(place.address == here for point in gdb.breakpoints() for place in point.locations):
        restart(ask("where")["step"])


def forget_entry(_: object) -> None:
    gdb.set_convenience_variable("tickrec_has_just_entered", False)


def restart(step: int) -> None:
    if gdb.convenience_variable("tickrec_is_lent"):
        quietly("fibre 0")
    ask(f"goto {step}")
    quietly("maintenance flush register-cache")
    quietly("maintenance flush dcache")


def enter_step() -> None:
    with gdb.with_parameter("language", "c++"), gdb.with_parameter("confirm", False):
        world_class = find_world()
        # Only there are a server's threads' stacks in place.
        place = "tickrec_run_threads" if ask("where")["is_server"] else \
            f"-qualified '{world_class}::step'" if world_class else f"*{after_jump():#x}"
        with breakpoints_disabled():
            try:
                quietly("with breakpoint pending off -- tbreak " + place)
            except gdb.error:
                quietly("tbreak *$pc")  # It has no debug information, and step() was inlined.
            gdb.execute("jump *$pc")  # Unlike `continue`, this stops if that place is here.
    offer_world()


@command("goto")
def go_to(step: str) -> None:
    """Go to the start of any step, earlier or later: tickrec goto 5400."""
    if not step:
        raise gdb.GdbError("give a step, as in: tickrec goto 5400")
    restart(int(step) if step.isdigit() else int(gdb.parse_and_eval(step)))
    enter_step()


@command("when")
def when(_: str) -> None:
    """Say which step the game is in."""
    print("Step {step}, of steps {first} to {last}.".format(**ask("where")))


@command("print")
def print_path(path: str) -> None:
    """Print a value as it is now, by its path: tickrec print enemies[412].health."""
    value = ask("value " + path)
    print(f"{path or 'world'} = {value['text']}" + " (as saved before this step)" * value["is_old"])


@command("watch")
def watch_path(path: str) -> None:
    """Stop when the memory that now holds a value changes: tickrec watch enemies[412].health."""
    value = ask("value " + path)
    if value["type"] is None:
        raise gdb.GdbError(f"{path} is {value['text']}; only a number, an enum or a pointer of C "
                           "or C++ can be watched")
    gdb.execute(f"watch -location *({value['type']}*){value['address']:#x}")


def evaluate(expression: str) -> str:
    """As the game's language has it, or else as a path. Raises if it is neither."""
    try:
        value = gdb.parse_and_eval(expression)
        if value.type.code in (gdb.TYPE_CODE_REF, gdb.TYPE_CODE_RVALUE_REF):
            value = value.referenced_value()
        return str(value)
    except gdb.error as error:
        if isinstance(error, gdb.MemoryError) or "optimized out" in str(error):
            if not expression.startswith("world."):
                return f"<{error}>"
        name = re.split(r"\W", expression)[0]
        symbol, is_member = gdb.lookup_symbol(name)
        # A path must not stand in for something else of the same name.
        if name == "world" or not (symbol and symbol.needs_frame or is_member and not in_world()):
            with contextlib.suppress(gdb.GdbError):
                found = ask("value " + expression.removeprefix("world."))
                if not found["is_old"]:
                    return str(found["text"])
                error.args = ("this game owns its memory, so a path leads only to what it saved "
                              "before the step; give an expression of its own",)
        raise gdb.GdbError(f"cannot evaluate '{expression}': {error}") from error


def holds(condition: str) -> bool:
    """As the game's own `if` takes it. Python takes any reference or struct for true."""
    value = gdb.parse_and_eval(condition)
    if value.type.strip_typedefs().code in (gdb.TYPE_CODE_REF, gdb.TYPE_CODE_RVALUE_REF):
        value = value.referenced_value()
    if value.type.strip_typedefs().code in (gdb.TYPE_CODE_STRUCT, gdb.TYPE_CODE_UNION):
        raise gdb.GdbError(f"'{condition}' is no number or pointer; test one of its members")
    return bool(value)


def in_world() -> bool:
    """Whether `this` is the world."""
    world = gdb.convenience_variable("world")
    this = gdb.parse_and_eval("this").type.target().unqualified()
    return world is not None and this.name == world.type.target().name


class LogPoint(gdb.Breakpoint):  # type: ignore
    """Reports each time that it is passed. It stops only at its limit, or for an error."""

    def __init__(self, request: Any) -> None:
        # At an internal one, gdb would hide an inlined function that begins there.
        super().__init__(source=request["file"], line=request["line"])
        self.request, self.count = request, 0
        self.outcome: dict[str, object] = {}

    def stop(self) -> bool:
        try:
            offer_world()
            if self.request["condition"] and not holds(self.request["condition"]):
                return False
            if self.count == self.request["limit"]:
                self.outcome = {"is_cut": True}
                return True
            self.count += 1
            report(step=ask("where")["step"],
                   values=[evaluate(expression) for expression in self.request["expressions"]])
        except (gdb.error, gdb.GdbError) as error:
            self.outcome = {"error": str(error)}
        return bool(self.outcome)


def report(**fields: object) -> None:
    with open(LOG_FD, "w", closefd=False) as output:
        print(json.dumps(fields), file=output)


def log() -> None:
    """Does the work of `tickrec log`. Its last report has no values."""
    request = json.loads(os.environ["TICKREC_LOG_REQUEST"])
    with gdb.with_parameter("language", "c++"):
        find_world()
    try:
        gdb.decode_line("'{file}':{line}".format(**request))
    except gdb.error as error:
        return report(error=str(error))
    point = LogPoint(request)
    ask("end-at-hangs")
    stops: list[Any] = []
    gdb.events.stop.connect(stops.append)
    while not point.outcome and not ask("where")["has_ended"]:  # It also stops at each fault.
        quietly("continue")
        if stops and getattr(stops[-1], "stop_signal", None) == "SIGINT":
            return report(error="interrupted")
    report(**{**ask("where"), "line": point.locations[0].source[1], "is_cut": False,
              "addresses": [place.address for place in point.locations],
              **point.outcome})


def know_containers() -> None:
    """A shared libstdc++ would bring its printers and methods, but a game links its own."""
    sys.path += glob.glob("/usr/share/gcc*/python")
    with contextlib.suppress(ImportError, RuntimeError):
        from libstdcxx.v6 import register_libstdcxx_printers  # type: ignore
        register_libstdcxx_printers(gdb.current_progspace())


def on_stop(_: object) -> None:
    if gdb.convenience_variable("world") is None and ask("where")["is_at_start"]:
        find_world()  # An IDE has connected by itself.
    offer_world()


know_containers()
gdb.events.stop.connect(on_stop)
for event in (gdb.events.stop, gdb.events.memory_changed, gdb.events.register_changed):
    event.connect(forget_entry)
gdb.execute("define hook-continue\npython before_continue()\nend")
gdb.events.before_prompt.connect(offer_world)
for selects in ("up", "down", "frame"):
    gdb.execute(f"define hookpost-{selects}\npython offer_world()\nend")
