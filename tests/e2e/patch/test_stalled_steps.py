"""The fix of a crash or a stall is proved, even if the room came out of it."""
import signal

from harness import BIN, Program, run, wait_until
from workshop import Workshop, edited, mark_in, world


def test_the_fix_of_a_write_to_a_literal_is_proved(tmp_path):
    shop = Workshop(tmp_path)
    game = world("int words = 0;", """
        char* volatile line = (char*)"give sword";
        if (n == 100) words += strtok(line, " ") != nullptr;""", headers=["cstring"])
    original, fix = shop.build_all(
        game, edited(game, "char* volatile line = (char*)", "char line[] = "))
    assert shop.prove(shop.play(original, 200, crashes=True), fix)["verdict"] == "proved"


def test_a_step_that_ends_soon_after_its_time_is_up_is_not_blamed_on_addresses(tmp_path):
    shop = Workshop(tmp_path)
    game = world("int steps = 0;", 'if (++steps == 20) fputs("stuck\\n", stderr), sleep(5);',
                 headers=["cstdio", "unistd.h"])
    original, fix = shop.build_all(game, edited(game, "== 20", "== 0"))
    room = Program(tmp_path, "room", [BIN / "acting-server", original, tmp_path, 100, 100],
                   shop.env).start()
    wait_until(lambda: "stuck" in room.log.read_text(), "the room is in step 20")
    room.signal(signal.SIGKILL)
    room.wait()
    proof = shop.prove(shop.marked_file_in(tmp_path), fix, "--step-timeout", "3s")
    assert "addresses" not in proof["explanation"]


def test_the_fix_of_a_stall_that_the_room_came_out_of_is_proved(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1)
    game = world("int steps = 0;", "if (++steps == 20) sleep(15);", headers=["unistd.h"])
    original, fix = shop.build_all(game, edited(game, "== 20", "== 0"))
    mark_in(cluster, original, 100)
    hang, = wait_until(lambda: [mark["id"] for mark in cluster.json("marks")["marks"]
                                if mark["origin"] == "hang"], "the stall is marked")
    cluster.tickrec("prove", hang, "--build", fix, "--step-timeout", "3s")


STALLS = world("int steps = 0;", "if (++steps == 20) sleep(15);", headers=["cstdlib", "unistd.h"])


def widened_stall(shop, cluster):
    mark_in(cluster, shop.build(STALLS), 100)
    hang, = wait_until(lambda: [mark["id"] for mark in cluster.json("marks")["marks"]
                                if mark["origin"] == "hang"], "the stall is marked")
    cluster.tickrec("mark", hang, "--after", "2s")
    return hang


def test_so_it_is_once_its_mark_is_widened(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1)
    fix, spoilt = shop.build_all(edited(STALLS, "== 20", "== 0"),
                                 edited(STALLS, "20) sleep(15)", "60) abort()"))
    hang = widened_stall(shop, cluster)
    proofs = [cluster.json("prove", hang, "--build", patch, "--step-timeout", "3s", code=None)
              for patch in (fix, spoilt)]
    assert [(proof["verdict"], proof["last_step"]) for proof in proofs] == [("proved", 80),
                                                                            ("crashed", 80)]


def test_such_a_mark_reruns_with_no_option(tmp_path, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.tickrec("rerun", widened_stall(Workshop(tmp_path), cluster))


def test_so_it_is_if_the_stalls_mark_was_refused_and_saved_later(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1, mark_share=0.000001)
    game = world("int steps = 0;", "if (++steps == 20) sleep(15);", headers=["unistd.h"])
    original, fix = shop.build_all(game, edited(game, "== 20", "== 0"))
    room = cluster.spawn("acting-server", original, "", 100, 100)
    wait_until(lambda: "stopped before everything was saved" in room.log.read_text(), "it is over")
    for recorder in cluster.recorders:
        recorder.kill()
        recorder.arguments.remove("--mark-share=1e-06")
        recorder.start()
    cluster.wait_ready()
    run(BIN / "tickrec", "uplink", "--send-unsent", env=room.env)
    hang, = wait_until(lambda: [mark["id"] for mark in cluster.json("marks")["marks"]
                                if mark["origin"] == "hang"], "the stall is marked")
    assert "had not finished" in cluster.tickrec("rerun", hang, "--step-timeout", "3s").stdout
    cluster.tickrec("prove", hang, "--build", fix, "--step-timeout", "3s")

    cluster.tickrec("export", hang, "-o", tmp_path / "hang.tickrec")
    imported = cluster.json("import", tmp_path / "hang.tickrec")["mark"]
    cluster.tickrec("rerun", imported, "--step-timeout", "3s")
    cluster.tickrec("prove", imported, "--build", fix, "--step-timeout", "3s")


def test_a_step_that_the_room_finished_may_take_longer_in_both_builds(tmp_path):
    shop = Workshop(tmp_path)
    game = world("int steps = 0;", "if (++steps == 20) sleep(2);", headers=["unistd.h"])
    original, patch = shop.build_all(game, edited(game, "sleep(2);", "sleep(2), ++steps;"))
    rerun = ["rerun", shop.play(original, 30), "--step-timeout", "1s"]
    assert shop.json(*rerun)["verdict"] == "identical"
    assert shop.json(*rerun, "--build", patch, code=None)["verdict"] == "differs"
