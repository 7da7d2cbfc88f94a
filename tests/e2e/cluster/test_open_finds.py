"""What goes on while a zone is lost."""
from harness import OK, wait_until
from test_backup import record, wait_for_copies


def test_a_check_gives_its_verdict_though_one_of_two_zones_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(recorders=6, gateways=1)
    zones = cluster.recorders[::2], cluster.recorders[1::2]
    for name, zone in zip("ab", zones):
        for recorder in zone:
            recorder.stop()
            recorder.arguments.append(f"--zone={name}")
            recorder.start()
    cluster.wait_for_ledger()
    mark, = record(cluster, 100)
    wait_for_copies(cluster, mark)
    check = tmp_path / "check.lua"
    check.write_text('function check(world, step) expect(step.number >= 0, "no") end\n')
    cluster.tickrec("rerun", mark, "--check", check)
    holders = {each["machine"] for each in cluster.json("show", mark)["holders"]}
    for recorder in min(zones, key=lambda zone: sum(each.name in holders for each in zone)):
        recorder.kill()
    cluster.wait_for_status(lambda status: sum(not each["up"] for each in status["recorders"]) == 3,
                            "misses the zone")
    wait_until(lambda: cluster.tickrec("rerun", mark, code=None).returncode == OK, "it re-runs")
    done = cluster.tickrec("rerun", mark, "--check", check, code=None)
    assert done.returncode == OK, done.stderr
