"""A threaded server goes from F8, on a cluster, to verdicts on patches and a proved fix."""
import contextlib
import itertools
import re
import socket

import pytest

from harness import BIN, run, wait_until
from servers import PROGRAMS, ServerDesk

SOURCE = (PROGRAMS / "siege.cpp").read_text()
FIX = ("gate.times_broken + 1, true}", "gate.times_broken + 1, false}")
LATER = "gate.times_broken + 1, gate.times_broken > 2}"
# Each waits for its answer, so it takes a step or more. Other plays shift the blows within the
# session, and the lull of pings lets that move the bug to many different steps.
PACKETS = [b"ping"] * 30 + [b"hit"] * 14
CHECK = """
function check(world, step)
  for _, blow in each(world["main::castle"].blows) do
    expect(blow.damage > 0, "the gate took no damage")
  end
end
"""


class Siege:
    """A session in which a client breaks the gate, strikes the new one and presses F8."""

    def __init__(self, cluster, desk, compiler, source=SOURCE):
        self.source = source
        self.cluster, self.desk, self.compiler = cluster, desk, compiler
        self.builds = itertools.count()
        room = cluster.spawn("tickrec", "record", "--", self.build())
        port = int(wait_until(room.output.read_text, "the server has a port"))
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(60)
            client.connect(("127.0.0.1", port))
            replies = []
            for number, text in enumerate([*PACKETS, f"mark {compiler}".encode()], 1):
                client.send(bytes([number]) + text)
                replies.append(client.recv(1000).decode())
            client.send(b"\xffquit")
        assert replies[:-1] == ["pong"] * 30 + ["damage 10"] * 10 + ["damage 0"] * 4
        assert room.process.wait(60) == 0
        [self.mark] = re.findall(r"^Saved as (\w+)", replies[-1])
        wait_until(lambda: any((mark["id"], mark["note"]) == (self.mark, compiler)
                               for mark in cluster.json("marks")["marks"]), "the mark is listed")
        self.check = desk.folder / "damage.lua"
        self.check.write_text(CHECK)

    def build(self, old="", new=""):
        assert not old or self.source.count(old) == 1
        program = self.desk.build_text("siege.cpp", self.source.replace(old, new), "-O2",
                                       name=f"{next(self.builds)}/siege", compiler=self.compiler)
        run(BIN / "tickrec-link", program, env=self.desk.env)
        return f"{program}.so"

    def run(self, command, *options):
        return self.cluster.json(command, self.mark, *options, code=None)

    def patch(self, old, new):
        """From a step at which every thread is parked."""
        return self.run("rerun", "--build", self.build(old, new), "--from", 2)


@pytest.fixture(scope="module", params=["g++", "clang++-19"])
def siege(request, shared_cluster, tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("siege"))) as desk:
        yield Siege(shared_cluster, desk, request.param)


def paths(report):
    assert report["verdict"] == "differs", str(report)
    return [value["path"] for value in report["first_difference"]["fields"]]


def test_the_mark_reruns_and_the_fix_is_proved(siege):
    assert siege.run("rerun")["verdict"] == "identical"
    fixed = siege.build(*FIX)
    assert paths(siege.run("rerun", "--build", fixed)) == ["main::castle.gate.is_being_built"]
    report = siege.run("prove", "--build", fixed, "--check", siege.check)
    assert (report["verdict"], report["method"]) == ("proved", "graft"), str(report)


def test_a_fix_that_only_puts_the_bug_off_is_not_proved(siege):
    later = siege.build(FIX[0], LATER)
    report = siege.run("prove", "--build", later, "--check", siege.check)
    assert report["verdict"] == "inconclusive" and "fails the check" in report["reason"]


def test_a_proof_goes_on_where_the_fix_saves_and_the_room_did_not(cluster, servers):
    save = (f'if (!castle.blows.empty() && castle.blows[0].damage > 0) {{'
            f'  std::fclose(std::fopen("{servers.folder}/draft", "w"));'
            f'  std::rename("{servers.folder}/draft", "{servers.folder}/saved"); }}')
    siege = Siege(cluster, servers, "g++",
                  SOURCE.replace("castle.blows.clear();", save + "  castle.blows.clear();"))
    for fix, verdict in {FIX[1]: "proved", LATER: "inconclusive"}.items():
        report = siege.run("prove", "--build", siege.build(FIX[0], fix), "--check", siege.check)
        assert report["cut_short"] and report["verdict"] == verdict, str(report)


def test_what_a_patched_function_leaves_on_a_parked_stack_is_no_difference(siege):
    report = siege.patch("  gate.health -= damage;",
                         "volatile int litter[50]; for (volatile int& one : litter) one = 7;"
                         "gate.health -= damage;")
    assert (report["verdict"], report["method"]) == ("equivalent", "graft"), str(report)


def test_nor_is_allocating_otherwise(siege):
    report = siege.patch("  castle.blows.clear();", "castle.blows = std::vector<Blow>(9); "
                         "castle.blows.clear();")
    assert (report["verdict"], report["method"]) == ("equivalent", "graft"), str(report)


def test_a_difference_that_only_a_threads_register_holds_is_found(siege):
    report = siege.patch("return castle.blows.size();", "return 2 * castle.blows.size();")
    assert paths(report) == ["simulate::blows_in_all"]


def test_a_patch_to_an_outside_job_has_its_effect(siege):
    assert "main::castle.weather" in paths(siege.patch("* 31 + 7", "* 31 + 8"))


def test_a_patch_to_a_function_in_which_a_thread_waits_plays_from_step_0(siege):
    harmless = siege.patch("until < 1h", "until < 2h || until == decltype(until)()")
    assert (harmless["verdict"], harmless["method"]) == ("equivalent", "from_step_0"), harmless
    assert "a thread waits inside" in str(harmless["obstacles"])
    assert "(thread 3 simulation)" in paths(siege.patch("33'333'334ns", "34ms"))


def test_blame_names_a_threads_write_to_the_heap(siege):
    write, = siege.cluster.json("blame", siege.mark, "main::castle.scores[0].second")["writes"]
    assert "scores[" in SOURCE.splitlines()[write["at"]["line"] - 1]


def test_gdb_shows_each_thread(siege):
    commands = ["fibres", "fibre 1", "frame function receive", "up", "print castle.gate",
                "break play_frame", "continue", "backtrace", "quit"]
    done = siege.cluster.tickrec("debug", siege.mark, "--step", 2, input="",
                                 *[f"--ex={command}" for command in commands])
    assert 'Thread 2 "sender" waits in pthread_cond_wait' in done.stdout, done.stderr
    assert "Outbox::take" in done.stdout and "times_broken = 0" in done.stdout
    assert "simulate" in done.stdout.split("times_broken = 0")[1]
