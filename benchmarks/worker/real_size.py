"""The set-up that the benchmarks of one volunteer share: a cluster whose model is one real-size slice."""

import argparse
import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from shoal.model.toy import make_toy
from tests.clusters import Cluster


@contextlib.contextmanager
def real_size_cluster(description: str, workers: int) -> Iterator[Cluster]:
    """Reads `--model` from the command line. The slice has 16 experts of 7168 x 2048."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--model", type=Path, help="where to make the model, or find it made")
    with tempfile.TemporaryDirectory() as scratch:
        model_dir = parser.parse_args().model or Path(scratch, "model")
        if not model_dir.exists():
            make_toy(model_dir, layers=1, experts=16, top_k=8, hidden=7168, intermediate=2048, context=256)
        options = "--workers", workers, "--model", model_dir
        with Cluster(Path(scratch, "up"), *options, engine_threads=1) as cluster:
            yield cluster
