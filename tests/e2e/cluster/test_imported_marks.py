"""What an import's maker chose holds for that mark, and for no other of its session."""
from harness import BIN, INCONCLUSIVE, wait_until
from workshop import Workshop, edited, world


def test_only_the_imported_mark_is_taken_to_ask_about_its_own_steps(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1), Workshop(tmp_path)
    game = world("int hits = 0;", "if (n == 41) hits += 1;")
    original, patch = shop.build_all(game, edited(game, "+= 1", "+= 2"))
    export = tmp_path / "export.tickrec"
    shop.tickrec("export", shop.play(original, 37000), "-o", export)
    imported = cluster.json("import", export)["mark"]
    session = wait_until(lambda: cluster.json("marks")["marks"], "it is listed")[0]["session"]
    wait_until(lambda: cluster.json("show", session, code=None).get("kept"), "its steps are known")
    other = cluster.json("mark", session, "--step", 36990, "--before", "1s")["id"]

    assert cluster.json("rerun", imported, "--build", patch)["verdict"] == "identical"
    report = cluster.json("rerun", other, "--build", patch, code=INCONCLUSIVE)
    assert "has not played" in report["reason"]


def test_a_rooms_own_file_is_no_choice_of_steps(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1), Workshop(tmp_path)
    game = world("int hits = 0;", "if (n == 41) hits += 1;")
    original, patch = shop.build_all(game, edited(game, "+= 1", "+= 2"))
    file = shop.play(original, 37000)
    imported = cluster.json("import", file)["mark"]
    assert "has not played" in cluster.json("rerun", imported, "--build", patch,
                                            code=INCONCLUSIVE)["reason"]

    later = shop.new_folder()  # Its file starts where it takes over.
    shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", "", "", later)
    assert "has not played" in shop.json("rerun", shop.marked_file_in(later), "--build", patch,
                                         code=INCONCLUSIVE)["reason"]
