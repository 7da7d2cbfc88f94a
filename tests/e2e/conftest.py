"""Fixtures for black-box tests on real processes. harness.py has what they return."""
import contextlib
import itertools
import os
import re
import shutil
import signal
import uuid

import pytest

from harness import Cluster, wait_until
from lan import Lan
from minio import Minio, install_minio
from obedient import Server
from order import deal_longest_first
from processes import kill_each, processes_with
from servers import ServerDesk

# Under nohup, every program would inherit that it is ignored.
signal.signal(signal.SIGHUP, signal.SIG_DFL)

# All that this process starts inherit it, and no other, not even another worker of the same run.
OWNER = "E2E_TEST_OWNER"
os.environ[OWNER] = uuid.uuid4().hex
FOLDER_NUMBERS = itertools.count()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if config.getoption("loadgroup", False):
        deal_longest_first(items)


def delete_folders_unless_failed(request, tmp_path_factory):
    """A whole run writes 6 GB, and pytest would keep three runs. Only a failure's are of use."""
    base = tmp_path_factory.getbasetemp()
    folders_before = set(base.iterdir())
    failures_before = request.session.testsfailed
    yield
    if request.session.testsfailed == failures_before:
        for folder in set(base.iterdir()) - folders_before:
            shutil.rmtree(folder, ignore_errors=True)  # It refuses pytest's own links.


@pytest.fixture
def tmp_path(request, tmp_path_factory):
    """Pytest would reuse a deleted folder's name, while an uplink may still write there."""
    name = re.sub(r"\W", "_", request.node.name)[:26]
    return tmp_path_factory.mktemp(f"{name}-{next(FOLDER_NUMBERS)}", numbered=False)


@pytest.fixture(autouse=True)
def tidy_test(request, tmp_path_factory):
    yield from delete_folders_unless_failed(request, tmp_path_factory)


@pytest.fixture(autouse=True, scope="module")
def tidy_module(request, tmp_path_factory):
    yield from delete_folders_unless_failed(request, tmp_path_factory)


@pytest.fixture(autouse=True, scope="module")
def end_orphans(tidy_module):
    """An uplink outlives its room on purpose, and keeps calling a cluster that is gone."""
    def none_was_left():
        kill_each(left := processes_with(OWNER, os.environ[OWNER]))
        return not left
    yield
    wait_until(none_was_left, "every process of this file's tests has ended")


@pytest.fixture
def make_cluster(tmp_path):
    """make_cluster(recorders=5, gateways=2, workers=0, budget="200MB", ...) starts a cluster."""
    clusters = []

    def make(**options):
        cluster = Cluster(tmp_path / f"cluster{len(clusters)}", **options)
        clusters.append(cluster)
        return cluster.start()

    yield make
    for cluster in clusters:
        cluster.close()


@pytest.fixture
def cluster(make_cluster):
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One cluster for a whole file of tests that break nothing."""
    cluster = Cluster(tmp_path_factory.mktemp("shared") / "cluster")
    try:
        yield cluster.start()
    finally:
        cluster.close()


@pytest.fixture
def serve(tmp_path):
    """serve(...) starts an obedient.Server."""
    with contextlib.ExitStack() as servers:
        yield lambda **how: servers.enter_context(contextlib.closing(Server(tmp_path, **how)))


@pytest.fixture
def servers(tmp_path):
    """Builds and records ordinary programs."""
    with contextlib.closing(ServerDesk(tmp_path)) as desk:
        yield desk


@pytest.fixture
def lan(tmp_path):
    """lan.add(NAME) makes a machine with a network of its own."""
    made = Lan(tmp_path / "lan")
    yield made
    made.close()


@pytest.fixture
def s3(tmp_path):
    """A minio.Minio."""
    if not (program := install_minio()):
        pytest.skip("MinIO comes from conda-forge: install micromamba")
    with contextlib.closing(Minio(program, tmp_path)) as server:
        yield server.wait_ready()
