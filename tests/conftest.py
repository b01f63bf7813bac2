import os
from pathlib import Path

import pytest

from shoal.cluster.ports import releasing_ports
from tests.clusters import Cluster

MONGO_FROM_MAKE = Path(__file__).parent.parent / ".tools" / "mongo" / "bin"


def pytest_configure():
    os.environ["PATH"] += os.pathsep + str(MONGO_FROM_MAKE)


@pytest.fixture(autouse=True)
def _released_ports():
    with releasing_ports():
        yield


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
