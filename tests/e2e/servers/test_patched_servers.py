"""A patch to a server gets no credit for an exit, or for inputs that it was never given."""
import contextlib

import pytest

from harness import CANNOT_BE_TESTED, INCONCLUSIVE
from servers import ServerDesk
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
