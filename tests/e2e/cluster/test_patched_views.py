"""Looking at other steps does not move where a patch takes over."""
import json
from urllib.parse import urlencode

from api_client import Client
from recordings import wait_until_kept
from workshop import Workshop, edited, mark_in, world

GAME = world("int hp = 100;", "if (n == 80) hp -= 200;")


def test_a_workers_views_keep_the_patchs_start_and_its_report_can_be_quick(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1, workers=1)
    game, fix = shop.build_all(GAME, edited(GAME, "-= 200", "-= 1"))
    api, mark = Client(cluster), mark_in(cluster, game, 100, lead=50)

    def view(name, **params):
        api.connection.request("POST", f"/api/v1/marks/{mark}/rerun/{name}?{urlencode(params)}",
                               fix.read_bytes(), {"Authorization": f"Bearer {api.token}"})
        return json.load(api.connection.getresponse())

    def hp(first, last, whole):
        seen = view("inspect", path="hp", to=last, whole=whole, **{"from": first})
        return seen["first_step"], seen["value"]
    assert hp(90, 100, whole=0) == (90, -100)
    assert [hp(90, 100, whole=1), hp(10, 100, whole=1), hp(10, 20, whole=1)] == [
        (90, 99), (50, 99), (10, 100)]
    check = "function check(w) expect(w.hp > 0) end"
    assert view("report", check=check)["proof"]["verdict"] == "proved"
    assert view("report", check=check, quick=1)["proof"] is None


def test_a_view_is_of_its_own_marks_patch_and_of_some_steps(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1, workers=1)
    game, fix = shop.build_all(GAME, edited(GAME, "-= 200", "-= 1"))
    api, early = Client(cluster), mark_in(cluster, game, 200, lead=150)
    session = cluster.json("show", early)["session"]
    wait_until_kept(cluster, session, 200)
    late = cluster.json("mark", session, "--step=200", "--before=1s")["id"]

    def view(mark, first, last):
        api.connection.request(
            "POST", f"/api/v1/marks/{mark}/rerun/inspect?path=hp&whole=1&from={first}&to={last}",
            fix.read_bytes(), {"Authorization": f"Bearer {api.token}"})
        response = api.connection.getresponse()
        return response.status, json.load(response).get("value")
    assert [view(early, 190, 200), view(late, 190, 200)] == [(200, 99), (200, -100)]
    assert view(late, 200, 190) == (400, None) and cluster.workers[0].process.poll() is None


def test_diff_starts_a_patch_where_a_rerun_does(tmp_path, make_cluster):
    shop, cluster = Workshop(tmp_path), make_cluster(recorders=3, gateways=1)
    source = edited(GAME, "hp -= 200;", "hp -= 200;\n    hp += n == 100;\n")
    game, fix = shop.build_all(source, edited(source, "-= 200", "-= 1"))
    mark = mark_in(cluster, game, 100, lead=50)
    change, = cluster.json("diff", mark, 99, 100, "hp", "--build", fix)["changes"]
    assert (str(change["old"]), str(change["new"])) == ("99", "100")
