"""`tickrec record` and the other commands, on a server whose packets depend on what it sent."""
import contextlib
import re
import signal
import socket

import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, DIFFERS, INCONCLUSIVE, Program, wait_until
from ports import free_ports
from servers import ServerDesk, session_in

CHECK = 'function check(world) expect(world.health <= 100, "health is %d", world.health) end'


def own_ports():
    """The kernel gives these to no other test, so no stray packet comes to one, and it is still
    free when a re-run wants it again."""
    while True:
        first = free_ports()
        yield from range(first, first + 100)


PORTS = own_ports()


class Player(contextlib.closing):
    def __init__(self, port):
        super().__init__(socket.socket(type=socket.SOCK_DGRAM))
        self.socket, self.server, self.key = self.thing, ("127.0.0.1", port), 0
        self.socket.bind(("127.0.0.1", next(PORTS)))
        self.socket.settimeout(120)

    def __enter__(self):
        return self

    def receive(self):
        health, self.key = self.socket.recv(2)
        return health

    def play(self, inputs):
        """Returns the health after each."""
        def one(letter):
            self.socket.sendto(bytes([ord(letter) ^ self.key]), self.server)
            return self.receive()
        return [one(letter) for letter in inputs]

    def has_mail(self):
        with contextlib.suppress(BlockingIOError):
            self.socket.setblocking(False)
            return bool(self.socket.recv(2))


def port_of(server):
    return server.wait_for("port")[0]["port"]


def is_bound(port):
    with open("/proc/net/udp") as table:
        return f"0100007F:{port:04X} " in table.read()


INPUTS = "." * 20 + "hhwhhwwm"


class Bug:
    """A recording in which the player heals past 100, and presses F8."""

    def __init__(self, desk, *options):
        self.desk, self.options = desk, options
        self.program = desk.build("healer.c", *options)
        server = desk.start_recording(self.program, next(PORTS))
        self.port = port_of(server)
        self.player = Player(self.port)
        self.healths = self.player.play(INPUTS)
        [self.answer] = server.wait_for("answer")
        self.exit_code = server.stop()
        self.file = session_in(server.folder)
        self.check = desk.folder / "health.lua"
        self.check.write_text(CHECK)

    def patch(self, name):
        return self.desk.build("healer.c", *self.options, f"-D{name}", name=f"{name}/healer")

    def prove(self, name, **options):
        return self.desk.json("prove", self.file, "--build", self.patch(name), "--check",
                              self.check, **options)


@pytest.fixture(scope="module")
def bug(tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("bug"))) as desk:
        made = Bug(desk)
        with made.player:
            yield made


def test_f8_is_answered_and_a_rerun_sends_nothing(bug):
    assert bug.answer["player"] == 7 and bug.answer["text"].startswith("Saved as")
    assert bug.exit_code == 42 and max(bug.healths) > 100
    bug.desk.expect_exact(bug.file)
    assert "Client 7" not in bug.desk.tickrec("clients", bug.file).stdout
    assert not bug.player.has_mail()


def test_the_same_program_runs_by_itself(bug, tmp_path):
    server = Program(tmp_path, "healer", [bug.program, next(PORTS)], bug.desk.env).start()
    try:
        with Player(port_of(server)) as player:
            assert player.play(INPUTS) == bug.healths
        assert "Not saved" in server.wait_for("answer")[0]["text"]
    finally:
        server.kill()


def test_decoded_inputs_prove_a_fix_that_changes_the_keys(bug):
    assert bug.prove("FIXED")["verdict"] == "proved"
    script = bug.desk.folder / "heals.lua"
    script.write_text('function check(world) if world.heals == 4 then expect(true, "") end end')
    bug.desk.tickrec("rerun", bug.file, "--build", bug.patch("FIXED"), "--check", script,
                     code=DIFFERS)


def test_other_plays_find_a_fix_that_only_suits_the_recorded_inputs(bug):
    report = bug.prove("LUCKY", code=INCONCLUSIVE)
    assert report["patched"]["check"]["failures"] == 0
    assert "fails the check" in report["proof"]["explanation"]


def test_raw_packets_prove_nothing_after_the_first_that_differs(servers):
    bug = Bug(servers, "-DRAW")
    with bug.player:
        report = bug.prove("FIXED", code=INCONCLUSIVE)
        step = report["first_difference"]["step"]
        assert f"sends other packets from step {step}" in report["proof"]["explanation"]
        assert "tickrec_put_input" in report["proof"]["advice"]
        assert bug.prove("NOTHING", code=CHECK_FAILED)["verdict"] == "still_fails"


def test_a_stop_on_garbled_packets_is_not_held_against_a_fix(servers):
    bug = Bug(servers, "-DFRAGILE")
    with bug.player:
        assert "misread" in bug.prove("FIXED", code=INCONCLUSIVE)["proof"]["explanation"]


def test_another_play_goes_on_without_the_packets_that_it_garbles(servers):
    bug = Bug(servers, "-DFRAGILE", "-DSHOWN=heals")
    with bug.player:
        assert bug.prove("FIXED")["verdict"] == "proved"
        assert "fails the check" in bug.prove("LUCKY", code=INCONCLUSIVE)["proof"]["explanation"]


def test_a_watcher_gets_what_the_recorded_client_did(bug):
    server = bug.desk.start("rerun", bug.file, "--serve", "--trust", "--", "tickrec", "record")
    wait_until(lambda: "waiting" in server.log.read_text(), "it waits for a watcher")
    with Player(bug.port) as watcher:
        watcher.socket.sendto(b"x", watcher.server)
        assert [watcher.receive() for _ in INPUTS] == bug.healths
    assert server.wait() == 0 and not bug.player.has_mail()


def test_a_player_plays_on_from_a_mark(bug):
    server = bug.desk.start("rerun", bug.file, "--take-over", "--trust", "--build",
                            bug.patch("FIXED"), "--", "tickrec", "record", "--folder", "sessions")
    wait_until(lambda: is_bound(bug.port) or server.process.poll(), "it has its port again")
    with Player(bug.port) as player:
        player.key = bug.player.key
        last = bug.healths[-1]
        assert player.play("hhh") == [last + 30, last + 60, 100]
    assert server.stop() == 42
    assert bug.desk.json("rerun", session_in(server.folder))["verdict"] == "identical"


def test_a_port_that_is_taken_fails_as_in_the_kernel(bug):
    with socket.socket(type=socket.SOCK_DGRAM) as rival:
        rival.bind(("127.0.0.1", 0))
        done = bug.desk.record(bug.program, rival.getsockname()[1], code=7)
    assert "bind: Address already in use" in done.stderr


def test_a_signal_with_no_handler_ends_it(bug):
    server = bug.desk.start_recording(bug.program)
    port_of(server)
    server.signal(signal.SIGINT)
    assert server.wait() == 128 + signal.SIGINT
    bug.desk.expect_exact(session_in(server.folder))


def test_an_unchanged_server_is_marked_on_a_cluster_and_its_crash_is_too(servers, cluster):
    program = servers.build_text("idle.c", """
        #include <signal.h>
        #include <unistd.h>
        int frames, version = 9;
        int* volatile nowhere;
        static void crash(int number) { *nowhere = number + version; }
        int main(void) { for (signal(SIGUSR1, crash);; ++frames) usleep(100000); }""")
    server = cluster.spawn("tickrec", "record", "--rate", 50, "--room", "idle", "--", program)
    [session] = wait_until(lambda: re.findall(r"recording session (\w+)", server.log.read_text()),
                           "it names its session")
    wait_until(lambda: cluster.tickrec("mark", session, "--step", 101, code=None).returncode == 0,
               "that step can be marked")
    [mark] = wait_until(lambda: cluster.json("marks")["marks"], "the mark is listed")
    assert cluster.json("rerun", mark["id"])["verdict"] == "identical"
    assert cluster.json("inspect", mark["id"], "frames")["value"] >= 20
    assert cluster.json("inspect", mark["id"], "version")["value"] == 9
    server.signal(signal.SIGUSR1)
    assert server.wait() == -signal.SIGSEGV
    [crash] = wait_until(lambda: [one for one in cluster.json("marks")["marks"]
                                  if one["id"] != mark["id"]], "the crash is marked")
    assert cluster.json("rerun", crash["id"], code=None)["original"]["stop"]["kind"] == "crashed"


def test_another_program_is_refused_with_the_remedy(servers):
    assert "tickrec-cc --server" in servers.tickrec("record", "--", "/bin/true",
                                                    code=COULD_NOT_RUN).stderr


LOGGER = """
    #include <stdio.h>
    #include <tickrec/server.h>
    #include <unistd.h>
    int walls, frames;
    __attribute__((noinline)) static void run_frame(const char* map) {
      if (++frames % 5 != 0) return;
      FILE *log = fopen("games.log", "a"), *file = fopen(map, "r");
      walls = fgetc(file) - '0' + EXTRA;
      fprintf(log, "%d walls\\n", walls), fclose(log), fclose(file);
    }
    int main(int count, char** arguments) {
      for (; frames < 40; tickrec_end_step()) run_frame(arguments[1]);
    }"""


def test_a_patch_that_changes_its_log_can_still_read_a_linked_map(servers):
    (servers.folder / "canyon").write_text("7")
    (servers.folder / "map").symlink_to("canyon")
    original, fix = (servers.build_text(f"{extra}/logger.c", LOGGER, f"-DEXTRA={extra}")
                     for extra in (1, 0))
    check = servers.folder / "walls.lua"
    check.write_text('function check(world) expect(world.walls <= 7, "too many") end')
    file = servers.record(original, servers.folder / "map").file
    report = servers.json("prove", file, "--from", 0, "--build", fix, "--check", check)
    assert report["verdict"] == "proved"


def test_its_figures_go_where_they_were_asked_for_though_it_changes_its_folder(servers):
    program = servers.build_text("mover.c", """
        #include <sys/stat.h>
        #include <unistd.h>
        int main(void) { return mkdir("game", 0777) || chdir("game"); }""")
    done = servers.record(program, flags=["--stats", "stats.json"])
    assert (done.file.parent.parent / "stats.json").exists()


GUARDED = """
#include <pthread.h>
#include <stdio.h>
#include <tickrec/background.h>
#include <unistd.h>
unsigned long canary, in_job;
int frames;
__attribute__((noipa)) void frame(void) { ++frames; }
static void read_canary(const void* input, size_t size, void* result, size_t result_size) {
  asm volatile("mov %%fs:0x28, %0" : "=r"(*(unsigned long*)result));
}
static void* play(void* unused) {
  for (int step = 0; step < 12; ++step) frame(), usleep(34000);
  return 0;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, play, 0), pthread_join(thread, 0);
  read_canary(0, 0, &canary, 8), tickrec_run_outside(read_canary, &frames, 4, &in_job, 8);
  printf("%lx %lx\\n", canary, in_job);
}"""


def test_each_session_has_a_stack_canary_of_its_own(servers):
    program = servers.build_text("guarded.c", GUARDED, "-fstack-protector-all")
    first, second = servers.record(program), servers.record(program)
    assert len(set(first.stdout.split())) == 1 and first.stdout != second.stdout
    servers.expect_exact(first.file)
    patch = servers.build_text("patch/guarded.c", GUARDED.replace("++frames", "++frames, --in_job, "
                               "in_job = 0"), "-fstack-protector-all")
    for start in (0, 5):
        report = servers.json("rerun", first.file, "--build", patch, "--from", start)
        assert report["verdict"] in ("identical", "equivalent")
