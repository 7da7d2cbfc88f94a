"""However a mark was made, a verdict on its window names the steps that it says nothing of."""
from harness import BIN, DIFFERS, wait_until
from workshop import Workshop, edited, world


def expect_only_the_window(report, sessions_first_step=0):
    assert (report["verdict"], report["question"]) == ("identical", "window")
    assert report["untried_steps"] == [[sessions_first_step + 1, report["first_step"]]]


def expect_the_change_unless_asked_for_less(cluster, mark, patch):
    case = [mark, "--build", patch]
    assert cluster.json("rerun", *case, code=DIFFERS)["first_difference"]["step"] == 41
    expect_only_the_window(cluster.json("batch", *case, "--quick")["cases"][0]["report"])


def test_an_import_and_another_mark_of_its_session(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1), Workshop(tmp_path)
    game = world("int hits = 0;", "if (n == 41) hits += 1;")
    original, patch = shop.build_all(game, edited(game, "+= 1", "+= 2"))
    export = tmp_path / "export.tickrec"
    shop.tickrec("export", shop.play(original, 37000), "-o", export)
    imported = cluster.json("import", export)["mark"]
    session = wait_until(lambda: cluster.json("marks")["marks"], "it is listed")[0]["session"]
    wait_until(lambda: cluster.json("show", session, code=None).get("kept"), "its steps are known")
    other = cluster.json("mark", session, "--step", 36990, "--before", "1s")["id"]

    for mark in imported, other:
        expect_the_change_unless_asked_for_less(cluster, mark, patch)


def test_a_rooms_own_file(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1), Workshop(tmp_path)
    game = world("int hits = 0;", "if (n == 41) hits += 1;")
    original, patch = shop.build_all(game, edited(game, "+= 1", "+= 2"))
    file = shop.play(original, 37000)
    imported = cluster.json("import", file)["mark"]
    expect_the_change_unless_asked_for_less(cluster, imported, patch)
    report = shop.json("rerun", file, "--build", patch, "--from", 0, code=DIFFERS)
    assert report["first_difference"]["step"] == 41

    later = shop.new_folder()  # Its file starts where it takes over.
    shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", "", "", later)
    expect_only_the_window(shop.json("rerun", shop.marked_file_in(later), "--build", patch), 37000)
