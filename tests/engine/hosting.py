"""What an engine's process does for it, in virtual time."""

from shoal.engine.engine import Engine
from shoal.engine.rules import Rules
from shoal.engine.run.batch import compute
from shoal.engine.version import Version

UNIT_S = 1e-5  # What the engine is told that its batches took, for each unit of their weight.


class Link:
    unsent_bytes = 0

    def __init__(self, send):
        self.send, self.closed = send, False

    def close(self):
        self.closed = True


def make_engine(models, kv_bytes=1 << 30, drafter=None, shared_prompts=(), **rules):
    engine = Engine(kv_bytes, Rules(**rules), drafter)
    for model in models:
        engine.add_version(Version(model, 1, shared_prompts))
    return engine


def commit(engine, batch, now):
    compute(batch)
    batch.took_s = UNIT_S * batch.weight
    engine.update(batch, now)


def step(engine, now):
    """Computes all that can be computed."""
    while batch := engine.schedule(True, now) or engine.schedule(False, now):
        commit(engine, batch, now)
    engine.release(now)
