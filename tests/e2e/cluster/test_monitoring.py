"""The metrics, and the alerts and dashboard of packaging/monitoring, with a real Prometheus."""
import json
import re
import shutil
import urllib.parse
import urllib.request

import pytest

from api_client import Client
from duel import build, record_in
from harness import SOURCE, run, wait_until
from recordings import Recorded
from test_recorder import press

MONITORING = SOURCE / "packaging/monitoring"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1, workers=1, budget="100MB", mark_share=0.1)


def scrape(api):
    lines = api.send("GET", "/metrics").text.splitlines()
    samples = [line.removeprefix("tickrec_").rsplit(" ", 1) for line in lines if line[0] != "#"]
    return {name: float(value) for name, value in samples}


def presses(api):
    found = scrape(api)
    return [found[f'presses_total{{outcome="{outcome}"}}']
            for outcome in ["saved", "shortened", "refused"]]


def test_a_recorder_that_is_not_up_adds_no_share(cluster):
    api = Client(cluster)

    def shares():
        return sum(value > 0 for name, value in scrape(api).items()
                   if name.startswith("recorder_share_bytes"))
    wait_until(lambda: shares() == 3, "all have a share")
    cluster.recorders[0].kill()
    cluster.wait_for_status(lambda status: not all(each["up"] for each in status["recorders"]),
                            "misses the recorder")
    assert shares() == 2


def test_each_press_counts_once_and_not_again_after_a_restart(cluster):
    api = Client(cluster)
    assert presses(api) == [0, 0, 0]
    Recorded(cluster, 100, 200, steps=300)
    torn = cluster.spawn("synthetic-room-hooks", "--steps", 100, "--unpaced", "--mark", 90,
                         "--lose-hash-at", 90)
    assert torn.wait_for("answer")[0]["shortened"] and torn.wait() == 0
    saved = 2 + next(count for count in range(50) if "refused" in press(cluster))
    wait_until(lambda: sum(presses(api)) >= saved + 2, "every room has reported")
    assert presses(api) == [saved, 1, 1]
    assert scrape(api)["press_seconds_count"] == saved + 2 and scrape(api)["press_seconds_sum"] > 0

    cluster.gateways[0].kill()
    cluster.gateways[0].start()
    cluster.wait_ready()
    assert presses(Client(cluster)) == [0, 0, 0]


def have_build_sampled(cluster):
    """A build is sampled once, so no worker will mark a later room of it. Leaves no mark."""
    room, api = cluster.spawn("duel-server", build("original"), "restless", ""), Client(cluster)
    wait_until(lambda: scrape(api)["diverged_marks"] == 2, "its press and its sample are counted")
    room.stop()
    for mark in cluster.json("marks", "--proof=diverged")["marks"]:
        cluster.tickrec("release", mark["id"])
    wait_until(lambda: scrape(api)["diverged_marks"] == 0, "neither is")


def test_a_diverged_mark_counts_until_it_is_released(cluster):
    have_build_sampled(cluster)
    record_in(cluster)
    bad, api = record_in(cluster, "nondeterministic"), Client(cluster)
    wait_until(lambda: scrape(api)["diverged_marks"] == 1, "it is counted")
    cluster.tickrec("release", bad.mark)
    wait_until(lambda: scrape(api)["diverged_marks"] == 0, "it is not")


def test_so_does_a_recovered_one_but_not_an_import(cluster, make_cluster, tmp_path):
    have_build_sampled(cluster)
    bad = record_in(cluster, "nondeterministic")
    cluster.wait_for_ledger()
    cluster.tickrec("export", bad.mark, "--window-only", "-o", tmp_path / "bad.tickrec")
    cluster.tickrec("import", tmp_path / "bad.tickrec")
    wait_until(lambda: cluster.json("marks", "--proof=diverged")["total"] == 2, "both diverge")
    assert scrape(Client(cluster))["diverged_marks"] == 1
    wait_until(lambda: cluster.tickrec("backup", tmp_path / "backup", code=None).returncode == 0,
               "both are backed up")
    other = make_cluster(recorders=3, gateways=1, workers=1)
    other.wait_for_ledger()
    other.tickrec("recover", tmp_path / "backup")
    wait_until(lambda: other.json("marks", "--proof=diverged")["total"] == 2, "both diverge again")
    assert scrape(Client(other))["diverged_marks"] == 1


def test_the_alert_rules_pass_their_tests():
    run("promtool", "test", "rules", "alerts_test.yml", env=None, cwd=MONITORING)


def start_prometheus(cluster):
    """With the manual's own settings. Returns a function that asks it a query."""
    folder, address = cluster.folder, f"{cluster.ip}:20990"
    settings, = re.findall(r"```yaml\n(.*?)```", (SOURCE / "docs/monitoring.md").read_text(), re.S)
    settings = re.sub(r"targets: .*", f'targets: ["{cluster.gateways[0].http}"]', settings)
    settings += "    tls_config: {ca_file: gateways.pem}\n"
    (folder / "gateways.pem").write_text(
        re.search(r"-+BEGIN CERT.*END CERTIFICATE-+", (cluster.gateways[0].data / "web.pem")
                  .read_text(), re.S)[0])
    (folder / "prometheus.yml").write_text(settings.replace("15s", "2s"))
    (folder / "tickrec-token").write_text(Client(cluster, "monitor").token)
    shutil.copy(MONITORING / "alerts.yml", folder)
    server = cluster.spawn(shutil.which("prometheus"), f"--config.file={folder}/prometheus.yml",
                           f"--storage.tsdb.path={folder}/series",
                           f"--web.listen-address={address}")
    wait_until(lambda: "Server is ready" in server.log.read_text(), "Prometheus has started")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(query):
        with direct.open(f"http://{address}/api/v1/query?query={urllib.parse.quote(query)}") as got:
            return json.load(got)["data"]["result"]
    return ask


def test_prometheus_finds_all_that_the_rules_and_the_dashboard_ask_for(cluster):
    Recorded(cluster, 100, steps=3000)
    ask = start_prometheus(cluster)
    series = set(re.findall(r"tickrec_\w+(?:{.*?})?", (MONITORING / "alerts.yml").read_text()))
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    assert series and panels
    for query in [*series, *(target["expr"] for panel in panels for target in panel["targets"])]:
        wait_until(lambda: ask(query), f"{query} has a value")
    ages = ask("tickrec_recorder_history_seconds")
    assert all(0 <= float(age["value"][1]) < 3600 for age in ages)
