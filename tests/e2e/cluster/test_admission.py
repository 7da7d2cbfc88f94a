"""Servers that are started beside a cluster in use wait for an operator."""
from harness import COULD_NOT_RUN, REFUSED
from recordings import Recorded


def waiting(status):
    return set(status["ledger"]["awaiting_admission"])


def holders(cluster, mark):
    return {holder["address"] for holder in cluster.json("show", mark)["holders"]}


def test_a_drill_takes_and_releases_nothing_until_it_is_admitted(cluster):
    [first] = Recorded(cluster, 100, steps=200).marks
    cluster.wait_until_in_use()
    recorders = [cluster.add("recorder", admitted=False).start() for _ in range(3)]
    gateway = cluster.add("gateway", admitted=False).start()
    drill = {server.listen for server in [*recorders, gateway]}
    cluster.gateways.append(gateway)
    cluster.wait_for_status(lambda status: waiting(status) == drill, "says that all four wait")
    assert "tickrec admit --all" in cluster.tickrec("status", code=None).stdout

    [second] = Recorded(cluster, 100, steps=200).marks
    assert not holders(cluster, second) & drill
    purge = ["release", first, "--now", "--yes", "--gateways", gateway.listen]
    assert f"tickrec admit {gateway.listen}" in cluster.tickrec(*purge, code=REFUSED).stderr

    admitted = cluster.tickrec("admit", "--all", "--gateways", gateway.listen).stdout
    assert admitted.count("now belongs to the cluster") == len(drill)
    cluster.tickrec(*purge)
    old, cluster.recorders = cluster.recorders, cluster.recorders + recorders
    cluster.wait_ready()
    assert not waiting(cluster.json("status"))
    for recorder in old:
        recorder.kill()
    [third] = Recorded(cluster, 100, steps=200).marks
    assert holders(cluster, third) == drill - {gateway.listen}


def test_admit_names_the_servers_that_it_could_not_reach(cluster):
    absent = cluster.add("recorder")
    done = cluster.tickrec("admit", absent.listen, cluster.recorders[0].listen, code=COULD_NOT_RUN)
    assert f"{absent.listen} was not admitted" in done.stderr
    assert "already belongs" in done.stdout
