"""A parser's limits are in its processor's time, so one that computes for long is not taken for frozen."""

from shoal.model.toy import make_toy
from shoal.text import grammar
from shoal.text.options import Options
from shoal.text.parsing import pool
from tests.model.test_parsers import GRAMMAR, REPLY, until


def test_a_parser_that_computes_beyond_the_timeout_is_not_begun_again(tmp_path, monkeypatch):
    """Its process spins until the test lets it start."""
    spins, go, python = tmp_path / "spins", tmp_path / "go", tmp_path / "python"
    python.write_text(
        f'#!/bin/sh\n: >"{spins}"\nuntil [ -e "{go}" ]; do :; done\nexec "{pool.sys.executable}" "$@"\n'
    )
    python.chmod(0o700)
    vocabulary = grammar.Vocabulary(make_toy(tmp_path / "toy", layers=1))
    follower, restarts = grammar.Follower(vocabulary, Options(grammar=GRAMMAR)), []
    monkeypatch.setattr(pool.sys, "executable", str(python))
    monkeypatch.setattr(vocabulary.parsers, "start_over", lambda: restarts.append(True))
    try:
        assert not follower.is_ready(REPLY, len(REPLY))
        until(lambda: spins.exists() and vocabulary.parsers.are_computing())
        monkeypatch.setattr(grammar, "TIMEOUT_S", 0.0)
        assert not follower.is_ready(REPLY, len(REPLY))
    finally:
        go.touch()
        monkeypatch.undo()
    assert not restarts
    assert follower.allowed_after(REPLY).any()
