"""Looking at other steps does not move where a patch takes over."""
import json
from urllib.parse import urlencode

from api_client import Client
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
