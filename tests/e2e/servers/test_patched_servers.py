"""A patch to a server gets no credit for an exit, or for inputs that it was never given."""
import contextlib
import re
import socket

import pytest

from harness import BIN, CANNOT_BE_TESTED, INCONCLUSIVE, wait_until
from servers import ServerDesk, session_in
from workshop import edited

SERVER = """
#include <stdlib.h>
#include <tickrec/server.h>
#include <unistd.h>
int position, frames, is_doomed, *partner;
__attribute__((noipa)) int decode(unsigned char byte) { return byte; }
__attribute__((noipa)) void trade(void) { /* trade */ }
__attribute__((noipa)) void frame(void) {
  int move = decode(++frames == 10 ? 200 : 1);
  tickrec_put_input(1, &move, sizeof move);
  for (uint32_t player; tickrec_take_input(&player, &move, sizeof move);) position += move;
  if (is_doomed) exit(2);
  if (frames == 20) trade();
}
int main(void) {
  while (frames < 90) frame(), tickrec_end_step(), usleep(33000);
  tickrec_mark(1, "tester", "");
}"""
CRASHING = edited(SERVER, "/* trade */", "++*partner;")


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("desk"))) as desk:
        yield desk


def build(desk, source):
    return desk.build_text("server.c", source, name=desk.new_folder() / "server")


@pytest.fixture(scope="module")
def crash(desk):
    return desk.record(build(desk, CRASHING), code=None).file


@pytest.mark.parametrize("instead, verdict", [
    ("exit(1)", "crashed"), ("_exit(0)", "inconclusive"), ("is_doomed = 1", "inconclusive"),
    ("++position", "proved")])
def test_an_exit_fixes_no_crash(desk, crash, instead, verdict):
    guarded = f"if (partner) ++*partner; else {instead};"
    patch = build(desk, edited(CRASHING, "++*partner;", guarded))
    proof = desk.json("prove", crash, "--build", patch, code=None)
    assert proof["verdict"] == verdict, proof["explanation"]
    assert verdict == "proved" or "exited with code" in str(proof)


def test_a_patch_to_the_decoder_is_not_called_identical(desk):
    file = desk.record(build(desk, SERVER)).file
    patch = build(desk, edited(SERVER, "return byte", "return (signed char)byte"))
    assert desk.json("rerun", file, "--build", patch, code=INCONCLUSIVE)["doubt"] == "decoder"
    desk.tickrec("batch", file, "--build", patch, "--quick", code=CANNOT_BE_TESTED)
    harmless = build(desk, edited(SERVER, "return byte", "return byte % 201"))
    desk.tickrec("rerun", file, "--build", harmless)


def test_nor_if_that_shows_only_long_before_the_window(desk):
    server = edited(SERVER, "frames < 90", "frames < 2500", "33000", "100")
    rerun = "rerun", desk.record(build(desk, server)).file, "--build"
    patch = build(desk, edited(server, "return byte", "return (signed char)byte"))
    assert desk.json(*rerun, patch, "--from", 2000)["verdict"] == "identical"
    assert desk.json(*rerun, patch, code=INCONCLUSIVE)["doubt"] == "decoder"
    harmless = build(desk, edited(server, "return byte", "return byte % 201"))
    assert desk.json(*rerun, harmless)["confirmed"]


def test_nor_if_the_patch_has_a_new_field_too(desk):
    """The move is put from outside the world, so that no hash shows it."""
    server = "#include <tickrec/game.h>\nTICKREC_OUTSIDE int put;\n" + edited(
        SERVER, "frames < 90", "frames < 2500", "33000", "100", "int move = decode(", "int move;"
        "put = decode(", "(1, &move, sizeof move);", "(1, &put, sizeof put), put = 0;",
        "__attribute__((noipa)) int decode", "static inline int decode")
    rerun = "rerun", desk.record(build(desk, server)).file, "--cache", desk.new_folder(), "--build"
    wider = edited(server, "int position,", "long position; int")
    assert desk.json(*rerun, build(desk, wider))["method"] == "from_step_0"
    changed = build(desk, edited(wider, "return byte", "return (signed char)byte"))
    assert desk.json(*rerun, changed, code=INCONCLUSIVE)["doubt"] == "decoder"


def test_nor_is_one_that_takes_its_inputs_a_frame_sooner(desk):
    put = "  if (frames % 5 == 0) tickrec_put_input(1, &frames, sizeof frames);\n"
    late = edited(SERVER, "  tickrec_put_input(1, &move, sizeof move);\n", "/* first */",
                  "  if (is_doomed)", put + "  if (is_doomed)")
    file = desk.record(build(desk, late)).file
    sooner = build(desk, edited(late, put, "", "/* first */", put))
    report = desk.json("rerun", file, "--build", sooner, code=INCONCLUSIVE)
    assert report["doubt"] == "decoder"
    harmless = build(desk, edited(late, "return byte", "return byte % 201"))
    desk.tickrec("rerun", file, "--build", harmless)


def test_but_a_fix_may_go_on_to_inputs_that_the_crashed_room_never_took(desk):
    game = edited(SERVER, "  tickrec_put_input(",
                  "  if (frames == 20) ++*partner;\n  tickrec_put_input(")
    file = desk.record(build(desk, game), code=None).file
    desk.tickrec("prove", file, "--build", build(desk, edited(game, "++*partner", "++position")))


def test_the_decoder_still_counts_after_a_value_has_differed(desk):
    game = edited(SERVER, "== 10 ? 200 : 1", "== 10 ? 200 : frames == 30 ? 7 : 1",
                  "position += move;", "position = move;")
    check = desk.folder / "small.lua"
    check.write_text("function check(w) expect(w.position < 10) end")
    prove = "prove", desk.record(build(desk, game)).file, "--check", check, "--build"
    fix = edited(game, "position = move;", "position = move == 200 ? 0 : move;")
    desk.tickrec(*prove, build(desk, fix))
    sprinting = build(desk, edited(fix, "return byte", "return byte == 7 ? 14 : byte"))
    assert "step 29" in desk.json(*prove, sprinting, code=INCONCLUSIVE)["explanation"]


@pytest.mark.parametrize("call, path", [
    ("sigprocmask(SIG_BLOCK, &stop, 0)", "signals.blocked"),
    ("pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, 0)", "refuses_cancel")])
def test_a_threads_settings_are_state(desk, call, path):
    game = "#include <pthread.h>\n#include <signal.h>\n" + edited(
        SERVER, "/* trade */", f"sigset_t stop = {{{{1 << 14}}}}; if (frames == 99) {call};")
    file = desk.record(build(desk, game)).file
    report = desk.json("rerun", file, "--build", build(desk, edited(game, "== 99", "== 20")),
                       code=None)
    assert report["verdict"] == "differs" and path in str(report["first_difference"]), report


def test_a_take_overs_mark_takes_a_patch(desk):
    game = "#include <arpa/inet.h>\n" + edited(SERVER, "int main(void) {", """int main(void) {
      struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
      bind(socket(AF_INET, SOCK_DGRAM, 0), (void*)&at, sizeof at);""")
    first, folder = desk.record(build(desk, game)).file, desk.new_folder()
    desk.tickrec("rerun", first, "--from", 5, "--trust", "--take-over", "--", BIN / "tickrec",
                 "record", "--folder", folder / "sessions", cwd=folder)
    rerun = "rerun", session_in(folder), "--build"
    patch = build(desk, edited(game, "/* trade */", "++position;"))
    assert desk.json(*rerun, patch, code=None)["verdict"] == "differs"
    harmless = build(desk, edited(game, "/* trade */", "position += frames == 999;"))
    obstacle, = desk.json(*rerun, harmless, code=INCONCLUSIVE)["obstacles"]
    assert "took over" in str(obstacle)
    desk.tickrec(*rerun, harmless, "--from", 10)


SEATS = edited(CRASHING, "tickrec_end_step(), ", "", "int main", """
    long looks;
    __attribute__((noipa)) int is_taken(void) { return ++looks < LOOKS; }
    void find_seat(void) { while (is_taken()) {} }
    int main""", "int position", "void find_seat(void);\nint position")


def test_an_endless_loop_fixes_no_crash_but_long_work_may(desk):
    def with_looks(count, instead="find_seat()"):
        return build(desk, edited(SEATS, "LOOKS", count, "++*partner", instead))

    file = desk.record(with_looks("0", "++*partner"), code=None).file
    endless = [file, "--build", with_looks("1L << 62")]
    desk.tickrec("batch", *endless, "--quick", code=CANNOT_BE_TESTED)
    proof = desk.json("prove", *endless, "--step-timeout", "2s", code=INCONCLUSIVE)
    assert proof["doubt"] == "endless_work"
    desk.tickrec("batch", file, "--build", with_looks("50000000"), "--quick")


def test_nor_does_an_endless_wait(desk, crash):
    patch = build(desk, edited(CRASHING, "++*partner;", "while (!partner) usleep(1000);"))
    assert desk.json("prove", crash, "--build", patch, code=INCONCLUSIVE)["doubt"] == "endless_work"
    desk.tickrec("batch", crash, "--build", patch, "--quick", code=CANNOT_BE_TESTED)


def test_nor_does_a_wait_that_ends_in_the_crash(desk, crash):
    patch = build(desk, edited(CRASHING, "++*partner;", "sleep(50), ++*partner;"))
    desk.tickrec("batch", crash, "--build", patch, "--quick", code=CANNOT_BE_TESTED)


@pytest.mark.parametrize("seconds", [15, 600])
def test_but_a_pause_between_matches_may(desk, crash, seconds):
    pause = f"{{ static int has_paused; if (!has_paused++) sleep({seconds}); }}"
    desk.tickrec("batch", crash, "--build", build(desk, edited(CRASHING, "++*partner;", pause)),
                 "--quick")


def test_a_failing_steps_input_that_the_patch_did_not_decode_proves_nothing(desk):
    game = edited(SERVER, "position += move;", "if (move == 200) abort();")
    file = desk.record(build(desk, game), code=None).file
    renumbered = edited(game, "200", "201")
    filtered = edited(game, "tickrec_put_input", "if (move != 200) tickrec_put_input")
    for source in renumbered, filtered:
        proof = desk.json("prove", file, "--build", build(desk, source), code=INCONCLUSIVE)
        assert proof["doubt"] == "decoder"
    assert desk.json("prove", file, "--build", build(desk, edited(game, "abort()", "++position"))
                     )["verdict"] == "proved"


TIMING_OUT = """
#include <arpa/inet.h>
#include <stdlib.h>
#include <tickrec/server.h>
#include <unistd.h>
int frames, last_heard, rockets;
__attribute__((noipa)) void fire(void) { if (++rockets > 30) abort(); }
int main(int count, char** words) {
  int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  if (bind(fd, (void*)&at, size) || getsockname(fd, (void*)&at, &size)) return 9;
  for (char input = 'r';; ++frames, tickrec_end_step(), usleep(33000)) {
    if (frames % 2 == 0) sendto(fd, &input, 1, 0, (void*)&at, size);
    if (recv(fd, &input, 1, 0) == 1) last_heard = frames, tickrec_put_input(1, &input, 1);
    for (uint32_t player; tickrec_take_input(&player, &input, 1);)
      if (frames - last_heard < 10) fire();
  }
}"""


def test_a_long_play_keeps_clients_from_timing_out(desk):
    file = desk.record(build(desk, TIMING_OUT), code=None).file
    larger, fix = (desk.json("prove", file, "--build", build(desk, edited(TIMING_OUT, *edit)),
                             code=None) for edit in [("> 30", "> 90"), ("abort()", "rockets = 0")])
    assert (larger["verdict"], fix["verdict"]) == ("inconclusive", "proved")
    assert "for longer" in larger["reason"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_even_if_an_old_packet_is_no_sign_of_life(desk):
    game = edited(TIMING_OUT, "sendto(fd, &input, 1,", "sendto(fd, &frames, 4,",
                  "recv(fd, &input, 1, 0) == 1)",
                  "recv(fd, &stamp, 4, 0) == 4 && stamp > newest) newest = stamp,",
                  "int frames,", "int stamp, newest, frames,")
    file = desk.record(build(desk, game), code=None).file
    larger = build(desk, edited(game, "> 30", "> 90"))
    proof = desk.json("prove", file, "--build", larger, code=None)
    assert proof["verdict"] == "inconclusive"


VISITED = """
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <tickrec/server.h>
#include <unistd.h>
int seats;
__attribute__((noipa)) void join(void) { if (++seats > 4) abort(); }
int main(void) {
  int door = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), client = -1;
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  if (bind(door, (void*)&at, size) || listen(door, 8) || getsockname(door, (void*)&at, &size))
    return 9;
  for (printf("port %d\\n", ntohs(at.sin_port));; fflush(stdout), tickrec_end_step()) {
    char byte;
    if (client < 0 && (client = accept(door, 0, 0)) >= 0) join();
    const int count = client < 0 ? -1 : recv(client, &byte, 1, MSG_DONTWAIT);
    if (count == 0) close(client), client = -1;
    if (count == 1) tickrec_put_input(1, &byte, 1);
    for (uint32_t player; tickrec_take_input(&player, &byte, 1);) {}
  }
}"""


def record_visits(desk, source):
    server = desk.start_recording(build(desk, source))
    port = int(wait_until(lambda: re.search(r"port (\d+)\n", server.output.read_text()),
                          "it listens")[1])
    for _ in range(5):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as client:
            client.send(b"x")
            client.shutdown(socket.SHUT_WR)
            client.recv(1)
    server.wait_with_descendants()
    return session_in(server.folder)


def test_a_server_that_lets_its_players_in_by_an_input_is_not_blamed_for_their_visits(desk):
    game = edited(VISITED, "int seats;", "int seats, players;", "1);) {}", "1);) ++players;",
                  "client = -1;\n    if (count == 1)",
                  "client = -1, --players < -30 ? __builtin_trap() : (void)0;\n    if (count == 1)")
    desk.tickrec("prove", record_visits(desk, game), "--build",
                 build(desk, edited(game, "abort()", "seats = 0")))


def test_a_long_play_has_the_clients_connect_again(desk):
    file = record_visits(desk, VISITED)
    larger, fix = (desk.json("prove", file, "--build", build(desk, edited(VISITED, *edit)),
                             code=None)
                   for edit in [("> 4", "> 9"), ("abort()", "seats = 0")])
    assert larger["verdict"] == "inconclusive" and "connect again" in larger["reason"]
    assert fix["verdict"] == "proved", fix["explanation"]


def test_the_decoder_still_counts_after_a_message_has_differed(desk):
    game = "#include <arpa/inet.h>\nint fd;\nstruct sockaddr_in at;\n" + edited(
        SERVER, "== 10 ? 200 : 1", "== 10 ? 200 : frames == 30 ? 7 : 1",
        "position += move;", "position = move;", "int main(void) {", """int main(void) {
          socklen_t size = sizeof at;
          at = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
          fd = socket(AF_INET, SOCK_DGRAM, 0);
          if (bind(fd, (void*)&at, size) || getsockname(fd, (void*)&at, &size)) return 9;""")
    check = desk.folder / "near.lua"
    check.write_text("function check(w) expect(w.position < 10) end")
    patch = edited(game, "position = move;", """
        if (move == 200) sendto(fd, "no", 2, 0, (void*)&at, sizeof at); else position = move;""",
                   "return byte", "return byte == 7 ? 14 : byte")
    proof = desk.json("prove", desk.record(build(desk, game)).file, "--check", check,
                      "--build", build(desk, patch), code=None)
    assert proof["verdict"] != "proved"


KEYED = """
#include <arpa/inet.h>
#include <tickrec/server.h>
int position, frames, fd;
unsigned char key;
struct sockaddr_in at;
__attribute__((noipa)) int decode(unsigned char byte) { return byte ^ key; }
__attribute__((noipa)) void frame(void) {
  static const unsigned char packets[] = {1, 200 ^ 1, 1 ^ 200, 7 ^ 1, 1 ^ 7};
  int move = ++frames % 10 == 0 ? decode(packets[frames / 10 - 1]) : 0;
  if (frames % 10 == 0) tickrec_put_input(1, &move, sizeof move);
  for (uint32_t player; tickrec_take_input(&player, &move, sizeof move);) {
    position = move;
    key = position, sendto(fd, &key, 1, 0, (void*)&at, sizeof at);
  }
}
int main(void) {
  socklen_t size = sizeof at;
  at = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(fd, (void*)&at, size) || getsockname(fd, (void*)&at, &size)) return 9;
  while (frames < 55) frame(), tickrec_end_step();
  tickrec_mark(1, "tester", "");
}"""


def test_a_key_that_has_moved_is_told_from_a_decoder_that_has_changed(desk):
    """Each packet is keyed by the server's last reply."""
    check = desk.folder / "keyed.lua"
    check.write_text("function check(w) expect(w.position < 10) end")
    prove = "prove", desk.record(build(desk, KEYED)).file, "--check", check, "--build"
    fix = edited(KEYED, "position = move;", "position = move == 200 ? 0 : move;")
    desk.tickrec(*prove, build(desk, fix))
    sprinting = build(desk, edited(fix, "byte ^ key", "(byte ^ key) == 7 ? 14 : byte ^ key"))
    assert "in step 39" in desk.json(*prove, sprinting, code=INCONCLUSIVE)["explanation"]


def test_nor_is_a_changed_decoder_proved_if_the_patch_has_a_world_of_its_own(desk):
    check = desk.folder / "own.lua"
    check.write_text("function check(w) expect(w.position < 10) end")
    sprinting = edited(KEYED, "position = move;", "position = move == 200 ? 0 : move;",
                       "int position,", "long position; int", "byte ^ key",
                       "(byte ^ key) == 7 ? 14 : byte ^ key")
    proof = desk.json("prove", desk.record(build(desk, KEYED)).file, "--check", check,
                      "--build", build(desk, sprinting), code=None)
    assert (proof["method"], proof["verdict"]) == ("from_step_0", "inconclusive")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_and_from_one_that_the_patchs_state_has_changed(desk):
    game = edited(KEYED, "int position,", "int strikes, position,",
                  "byte ^ key", "(byte ^ key) << strikes")
    check = desk.folder / "struck.lua"
    check.write_text("function check(w) expect(w.position < 10) end")
    patch = edited(game, "position = move;", "if (move == 200) ++strikes; else position = move;",
                   "key = position,", "key = move,", "&key, 1,", "&position, 1,")
    proof = desk.json("prove", desk.record(build(desk, game)).file, "--check", check,
                      "--build", build(desk, patch), code=None)
    assert proof["verdict"] != "proved"  # It decodes the 7 as 14.
