"""`--serve` and `--take-over` give a server the world of the step that they name."""
import pytest

from duel import Desk, build, read_output, record_in
from harness import BIN, wait_until
from workshop import Workshop, edited, world

SERVER = [BIN / "duel-server", "", "", ""]


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def take_over(desk, room, *flags):
    """The new session's hashes. It records to a folder."""
    done = desk.tickrec("rerun", room.file, "--take-over", "--trust", *flags, "--",
                        *SERVER[:-1], desk.folder / "child", code=None)
    return read_output(done.stdout).hashes


def test_a_take_over_at_the_end_of_a_young_room_has_the_marked_world(desk):
    room = desk.record(steps=60)
    assert take_over(desk, room)[60] == room.hashes[60]


@pytest.mark.parametrize("born", [90, 100])
def test_a_patch_with_a_new_field_takes_over_with_a_world_of_its_own(tmp_path, born):
    shop = Workshop(tmp_path)
    game = world("std::vector<Boss> bosses;", f"""
        if (n == {born}) bosses.resize(3);
        if (n == 101) for (Boss& boss : bosses) printf("boss %d %d\\n", boss.hp, boss.gold);
        for (Boss& boss : bosses) {{ /* rages */ }}""",
                 "struct Boss { int hp = 100, gold = 3; };", ["cstdio", "vector"])
    original, patch = shop.build_all(game, edited(
        game, "int hp", "int rage = 0, hp", "/* rages */", "boss.rage += boss.hp < 10;"))
    done = shop.tickrec("rerun", shop.play(original, 100, lead=50), "--take-over", "--trust",
                        "--build", patch, "--", *SERVER[:-1], tmp_path / "child")
    bosses = [line for line in done.stdout.splitlines() if line.startswith("boss")]
    assert bosses == ["boss 100 3"] * 3


def test_a_crash_is_taken_over_from_the_step_before_it(desk):
    room = desk.record("crash", build("crashing"))
    hashes = take_over(desk, room)
    assert (min(hashes), hashes[149]) == (149, room.hashes[149])


def test_a_session_that_was_taken_over_at_step_0_is_like_itself(shared_cluster):
    parent = record_in(shared_cluster, game=build("greeting"))
    done = shared_cluster.tickrec("rerun", parent.mark, "--take-over", "--step", 0, "--", *SERVER)
    child = read_output(done.stdout)
    report = shared_cluster.json("rerun", child.mark, "--from", 0, "--build", build("greeting"))
    assert report["verdict"] == "identical"


@pytest.mark.parametrize("asked, name", [("", "duel"), ("games/libduel.so", "libduel")])
def test_a_session_that_took_over_has_its_games_name(shared_cluster, asked, name):
    parent = record_in(shared_cluster)
    done = shared_cluster.tickrec("rerun", parent.mark, "--take-over", "--", SERVER[0], asked,
                                  *SERVER[2:])
    child = read_output(done.stdout)
    wait_until(lambda: shared_cluster.tickrec("show", child.mark, code=None).returncode == 0,
               "it is listed")
    assert shared_cluster.json("show", child.mark)["game"] == name


def test_a_window_of_over_ten_minutes_is_served_to_its_end(desk):
    room = desk.record(steps=20_000)
    done = desk.tickrec("rerun", room.file, "--serve", "--trust", "--from", 0, "--", *SERVER)
    assert max(read_output(done.stdout).hashes) == 20_000


def test_a_server_may_become_a_daemon_before_it_opens_its_room(desk):
    room, output = desk.record(), desk.folder / "output"
    daemon = 'while kill -0 $1; do sleep 0.05; done; "$2" "" "" "" >"$3.part"; mv "$3.part" "$3"'
    starter = ('for fd in {3..99}; do eval "exec $fd>&-"; done; '
               'setsid --fork sh -c "$0" daemon $$ "$@" >/dev/null 2>&1')
    desk.tickrec("rerun", room.file, "--serve", "--trust", "--",
                 "bash", "-c", starter, daemon, SERVER[0], output)
    wait_until(output.exists, "the daemon has ended")
    assert read_output(output.read_text()).hashes.get(200) == room.hashes[200]


def test_a_server_inherits_no_child_that_it_might_wait_for(desk):
    done = desk.tickrec("rerun", desk.record().file, "--serve", "--trust", "--",
                        "cat", "/proc/thread-self/children")
    assert done.stdout == ""
