"""Teams' quotas, from the command and the API down to a room's answer."""
import itertools

import pytest

from api_client import Client
from harness import COULD_NOT_RUN, PATIENCE_S, wait_until

SEEDS = itertools.count(7000)


def settings_of(cluster, name, role="room"):
    file = cluster.folder / f"{name}.toml"
    file.write_text(cluster.tickrec("token", name, "--role", role, "--dir", cluster.folder).stdout)
    return file


def press(cluster, settings=None):
    """The answer to an F8 in a new room whose world shares nothing with any other."""
    room = cluster.room("--steps", 100, "--unpaced", "--mark", 90, "--world-mb", 1,
                        "--seed", next(SEEDS), "--unique-percent", 100,
                        "--patience-s", PATIENCE_S // 2,
                        **({"TICKREC_CONFIG": str(settings)} if settings else {}))
    answer = room.wait_for("answer")[0]
    room.wait()
    return answer


def fill(cluster, settings):
    answers = [press(cluster, settings)]
    while "mark" in answers[-1]:
        assert len(answers) < 100
        answers.append(press(cluster, settings))
    return answers


def teams(cluster):
    return {team["team"]: team for team in cluster.json("quota")["teams"]}


def test_by_default_tests_cannot_refuse_a_persons_press(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="100MB", mark_share=0.15)
    *saved, refusal = fill(cluster, settings_of(cluster, "ci"))
    assert refusal["refused"] == "over_quota"
    assert "the team 'ci'" in refusal["text"] and "tickrec release" in refusal["text"]
    assert "mark" in press(cluster)

    wait_until(lambda: teams(cluster).get("room", {}).get("held_bytes"), "the gateway has heard")
    listed = cluster.json("quota")
    assert listed["held_bytes"] >= 0.8 * listed["share_bytes"]
    assert teams(cluster)["ci"]["refusals"] > 0
    assert 'tickrec_team_held_bytes{team="ci"}' in Client(cluster).send("GET", "/metrics").text
    cluster.tickrec("rerun", saved[0]["mark"])


def test_a_cap_holds_with_no_gateway_and_through_a_restart_until_it_is_lifted(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="100MB")
    ci = settings_of(cluster, "ci")
    assert cluster.json("quota", "ci", "--cap", "6%")["unconfirmed"] == []
    assert cluster.json("quota", "ci", "--weight", 3)["cap_percent"] == 6
    *saved, refusal = fill(cluster, ci)
    assert saved and refusal["refused"] == "over_quota" and "capped at 6%" in refusal["text"]

    for server in [*cluster.gateways, *cluster.recorders]:
        server.stop()
    for server in cluster.recorders:
        server.start()
    assert fill(cluster, ci)[-1]["refused"] == "over_quota"
    assert "mark" in press(cluster)

    cluster.gateways[0].start()
    cluster.wait_for_ledger()
    wait_until(lambda: cluster.tickrec("quota", "ci", "--reset", code=None).returncode == 0,
               "it is reset")
    wait_until(lambda: "mark" in press(cluster, ci), "the recorders have heard")
    assert teams(cluster)["ci"]["cap_percent"] is None


def test_only_an_operator_sets_a_quota_and_a_late_change_undoes_nothing(shared_cluster):
    engineer, operator = Client(shared_cluster), Client(shared_cluster, "operator")
    engineer.json("PUT", "quotas/soak", {"weight": 2}, status=403)
    seen = engineer.json("GET", "quotas")["ledger"]["version"]
    assert operator.json("PUT", "quotas/soak", {"weight": 2, "cap_percent": 40})["weight"] == 2
    operator.json("PUT", "quotas/soak", {"weight": 9, "version": seen}, status=409)
    for body in ({}, {"cap_percent": 101}, {"weight": -1}, {"weight": 2**40}, {"cap": 5}):
        operator.json("PUT", "quotas/soak", body, status=400)
    [team] = [team for team in engineer.json("GET", "quotas")["teams"] if team["team"] == "soak"]
    assert (team["weight"], team["cap_percent"], team["set_by"]) == (2, 40, "an-operator")
    assert operator.json("DELETE", "quotas/soak")["cap_percent"] is None


@pytest.mark.parametrize("words, cause", [
    (["ci", "--cap", "20GB"], "such as '--cap 20%'"), (["ci", "--cap", "101%"], "0% to 100%"),
    (["--weight", 2], "name the team"), (["ci", "--reset", "--weight", 2], "either"),
    (["nobody"], "no room has used it"), (["ci ", "--weight", 2], "ends with a space")])
def test_a_mistake_is_named(shared_cluster, words, cause):
    assert cause in shared_cluster.tickrec("quota", *words, code=COULD_NOT_RUN).stderr
