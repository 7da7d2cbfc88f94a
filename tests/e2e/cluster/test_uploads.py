"""A patch that is too large for one message is uploaded once, in parts, and named by its id."""
import hashlib
import random
import struct

import pytest

from api_client import Client
from harness import COULD_NOT_RUN, DIFFERS, Cluster
from workshop import Workshop, edited, mark_in, padded, world

GAME = world("int hp = 100;", "if (n == 80) hp -= 200;")
CHECK = "function check(w) expect(w.hp > 0) end"


@pytest.fixture
def cluster(tmp_path):
    """Each gateway has a cache of its own."""
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=0, workers=2)
    cluster.gateways = [cluster.add("gateway", cache=tmp_path / f"cache{n}") for n in range(2)]
    try:
        yield cluster.start()
    finally:
        cluster.close()


@pytest.fixture
def bug(tmp_path, cluster):
    game, fix = Workshop(tmp_path).build_all(GAME, edited(GAME, "-= 200", "-= 1"))
    return mark_in(cluster, game, 100, lead=50), padded(fix)


def post(api, path, body, status=200):
    return api.json("POST", path, body, status)


def list_of(parts):
    return b"tickrec parts 1\n" + b"".join(
        hashlib.sha256(part).digest() + struct.pack("<I", len(part)) for part in parts)


def test_workers_take_a_large_patch_and_anyone_can_name_it(cluster, bug, tmp_path):
    mark, fix = bug
    report = cluster.json("rerun", mark, "--build", fix, "--workers", code=DIFFERS)
    assert report["pieces"] and report["first_difference"]["step"] == 80
    uploaded = cluster.json("upload", fix)
    assert uploaded["sent_bytes"] == 0

    (check := tmp_path / "check.lua").write_text(CHECK)
    proof = cluster.json("prove", mark, "--build", uploaded["build"], "--check", check, "--workers")
    assert proof["verdict"] == "proved"
    for gateway in 0, 1:
        view = f"marks/{mark}/rerun/inspect?path=hp&step=90&build={uploaded['build']}"
        assert Client(cluster, gateway=gateway).json("GET", view)["value"] == 99


def test_only_new_or_damaged_parts_are_sent(cluster, bug, tmp_path):
    mark, fix = bug
    first = cluster.json("upload", fix)
    whole = fix.read_bytes()
    fix.write_bytes(whole[:len(whole) // 2] + bytes(100) + whole[len(whole) // 2:])
    second = cluster.json("upload", fix)
    assert 0 < second["sent_bytes"] < first["sent_bytes"] / 10

    fix.write_bytes(whole)
    for part in tmp_path.glob("cache*/uploads/*"):
        if part.name != first["build"]:
            part.write_bytes(part.read_bytes()[:-1] + b"?!")
    rerun = ("rerun", mark, "--build", first["build"])
    assert "upload it again" in cluster.tickrec(*rerun, code=COULD_NOT_RUN).stderr
    assert cluster.json("upload", fix) == first
    cluster.tickrec(*rerun, code=DIFFERS)
    unknown = cluster.tickrec("rerun", mark, "--build", "a" * 64, code=COULD_NOT_RUN)
    assert "use 'tickrec upload'" in unknown.stderr


def test_a_gateway_that_is_down_costs_only_another_upload(cluster, bug):
    mark, fix = bug
    build = cluster.json("upload", fix)["build"]
    min(cluster.gateways, key=lambda gateway: gateway.listen).kill()
    cluster.tickrec("rerun", mark, "--build", build, code=COULD_NOT_RUN)
    assert cluster.json("upload", fix)["build"] == build
    assert cluster.json("rerun", mark, "--build", build, "--workers", code=DIFFERS)["pieces"]


def test_parts_may_come_by_http_to_any_gateway(cluster, bug):
    mark, fix = bug
    whole, apis = fix.read_bytes(), [Client(cluster, gateway=number) for number in (0, 1)]
    parts = [whole[at:at + (4 << 20)] for at in range(0, len(whole), 4 << 20)]
    offered = post(apis[0], "uploads", list_of(parts))
    assert offered["missing"] == list(range(len(parts)))
    report = f"marks/{mark}/rerun/report?build={offered['build']}"
    assert "upload it again" in apis[0].json("GET", report, status=404)["error"]["message"]
    for place, part in enumerate(parts):
        post(apis[place % 2], "uploads/parts", part)
    assert post(apis[0], "uploads", list_of(parts))["missing"] == list(range(1, len(parts), 2))
    assert apis[1].json("GET", report)["first_difference"]["step"] == 80


def test_bad_uploads_are_refused(cluster, bug):
    mark, _ = bug
    api, entry = Client(cluster), list_of([bytes(4 << 20)])[16:]
    for body, why in ((b"rubbish", "not a list"), (list_of([b"a"])[:-1], "not a list"),
                      (list_of([bytes(5 << 20)]), "the limit is 4194304"),
                      (list_of([]) + 769 * entry, "the limit is 3221225472")):
        assert why in post(api, "uploads", body, status=400)["error"]["message"]
    post(api, "uploads/parts", noise := random.Random(1).randbytes(1000))
    for body, why in ((list_of([noise]), "not an x86-64"),
                      (list_of([noise])[:-4] + struct.pack("<I", 999), "a wrong size")):
        assert why in post(api, f"marks/{mark}/rerun/report", body, status=400)["error"]["message"]
    post(Client(cluster, role="room"), "uploads/parts", b"part", status=403)
