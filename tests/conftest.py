import gc
import os
import shutil
import time
from pathlib import Path

import hypothesis
import pytest

from shoal.config.ports import releasing_ports
from shoal.dispatch.recent_calls import every_ring
from tests.clusters import Cluster
from tests.steady_clock import steady_time

TOOLS_FROM_MAKE = Path(__file__).parent.parent / ".tools"

os.environ["TRITON_INTERPRET"] = "1"  # Triton reads it when it is imported, which PyTorch may do first.

# The same examples in every run, however long a busy machine takes for one.
hypothesis.settings.register_profile("repeatable", deadline=None, derandomize=True)
hypothesis.settings.load_profile("repeatable")


def pytest_configure():
    for tool in ("mongo", "weed"):
        os.environ["PATH"] += os.pathsep + str(TOOLS_FROM_MAKE / tool / "bin")
    # Tests start thousands of processes. Without bytecode, each spends seconds on compiling its imports.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    # NumPy and PyTorch keep all their threads, but idle ones sleep instead of spinning on other tests' cores.
    os.environ.update(OPENBLAS_THREAD_TIMEOUT="4", OMP_WAIT_POLICY="passive")
    os.environ["SHOAL_PRIORITY"] = "normal"  # Other tests would starve a worker that let them go first.


def pytest_collection_modifyitems(items):
    """Tests of half a minute or more start first, so that none holds up the end. `--durations` finds them."""
    longest = Path(__file__).with_name("longest.txt").read_text().splitlines()
    ranks = {name: rank for rank, name in enumerate(longest)}
    items.sort(key=lambda item: ranks.get(item.nodeid.partition("[")[0], len(ranks)))


def pytest_collection_finish():
    """Scanning all tests and their libraries would stop some test for a second at each full collection."""
    gc.collect()
    gc.freeze()


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """A shared fixture's folders go when it does, as a test's own do, unless a test has failed meanwhile."""
    if "tmp_path_factory" not in fixturedef.argnames or fixturedef.argname == "tmp_path":
        return (yield)
    base = request.getfixturevalue("tmp_path_factory").getbasetemp()
    before, failed_before, made = set(base.iterdir()), request.session.testsfailed, set()

    def remove():
        for folder in made if request.session.testsfailed == failed_before else ():
            shutil.rmtree(folder, ignore_errors=True)

    request.addfinalizer(remove)  # Before the fixture's own, so it runs after them.
    value = yield
    made.update(set(base.iterdir()) - before)
    return value


@pytest.fixture(autouse=True)
def _released_ports():
    with releasing_ports():
        yield


@pytest.fixture
def steady_clock(monkeypatch):
    with steady_time(monkeypatch):
        yield


@pytest.fixture
def local_noon():
    """A time zone in which no day ends during the test, for this process and those that it starts."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", f"NOON{time.gmtime().tm_hour - 12:+d}")
        time.tzset()
        yield
    time.tzset()


@pytest.fixture
def up(tmp_path):
    """Starts `shoal up` with these options and settings, and stops it after the test."""
    clusters = []

    def start(*options, **settings):
        clusters.append(Cluster(tmp_path / "up", *options, **settings))
        return clusters[-1].start()

    yield start
    for cluster in reversed(clusters):
        cluster.stop()


@pytest.fixture(scope="module", autouse=True)
def _free_shared_memory(tmp_path_factory):
    """A dispatcher that is killed leaves its last calls there for two days."""
    yield
    for path, *_, home in every_ring():
        if home.is_relative_to(tmp_path_factory.getbasetemp()):
            path.unlink(missing_ok=True)
