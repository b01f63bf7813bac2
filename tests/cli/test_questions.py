"""What a command asks of somebody who types it, and never of a script."""

import contextlib
import json
import os
import pty
import select
import shlex
import signal
import subprocess
import termios
import time

import pytest

from shoal.cli.traffic_cap import FILE_NAME
from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL
from tests.clusters import TIMEOUT_S


class Terminal:
    """Its shell runs the command as a script does, or makes way for it, which then leads the foreground."""

    def __init__(self, *words, is_typed=True):
        self._ours, theirs = pty.openpty()
        termios.tcsetwinsize(theirs, (24, 200))
        command = shlex.join(map(str, [*SHOAL, *words]))
        script = f"exec <{os.ttyname(theirs)}; " + (f"exec {command}" if is_typed else f"{command}; exit $?")
        self.process = subprocess.Popen(
            ["bash", "-c", script], stdout=theirs, stderr=theirs, start_new_session=True
        )
        os.close(theirs)
        self.shown = ""

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        os.close(self._ours)

    def first_of(self, *texts):
        deadline_s = time.monotonic() + TIMEOUT_S
        while not (found := [text for text in texts if text in self.shown]):
            assert select.select([self._ours], [], [], max(0, deadline_s - time.monotonic()))[0], self.shown
            self.shown += os.read(self._ours, 1).decode(errors="replace")
        self.shown = ""
        return found[0]

    def answer(self, text):
        os.write(self._ours, f"{text}\n".encode())


ASKS_GBIT, ASKS_CAP = "How many Gbit/s", "Most traffic a month"


def test_init_asks_what_its_hosts_can_send(tmp_path):
    with Terminal("init", tmp_path, "a.example") as terminal:
        for answer in "nan", "0", "2.5":
            assert terminal.first_of(ASKS_GBIT, "Copy") == ASKS_GBIT
            terminal.answer(answer)
        assert terminal.first_of(ASKS_GBIT, "back it up") != ASKS_GBIT
    assert load_settings(tmp_path / "c0" / "shoal.toml").origin_gbit == 2.5


@pytest.mark.parametrize(
    ("options", "is_typed", "gbit"), [([], False, 10), (["--set=origin_gbit=1"], True, 1)]
)
def test_init_asks_no_script_and_nobody_who_has_said(tmp_path, options, is_typed, gbit):
    with Terminal("init", tmp_path, "a.example", *options, is_typed=is_typed) as terminal:
        assert terminal.first_of(ASKS_GBIT, "back it up") != ASKS_GBIT
    assert load_settings(tmp_path / "c0" / "shoal.toml").origin_gbit == gbit


def worker(folder, *options):
    return "worker", "http://127.0.0.1:1", "--budget=1MB", "--priority=normal", "--dir", folder, *options


def cap_of_started(terminal, folder):
    assert terminal.first_of(ASKS_CAP, "Device ") != ASKS_CAP
    terminal.first_of("no coordinator answers")
    status = subprocess.check_output([*SHOAL, "worker", "status", "--json", "--dir", folder])
    return json.loads(status)["monthly_cap_bytes"]


@pytest.mark.parametrize(
    ("answers", "cap_bytes"), [([""], 50e9), (["300", "300GB"], 300e9), (["none"], None)]
)
def test_a_worker_asks_for_its_cap_once(tmp_path, answers, cap_bytes):
    with Terminal(*worker(tmp_path)) as terminal:
        for answer in answers:
            assert terminal.first_of(ASKS_CAP, "Device ") == ASKS_CAP
            terminal.answer(answer)
        assert cap_of_started(terminal, tmp_path) == cap_bytes
    for options, expected in ([], cap_bytes), (["--monthly-traffic=1GB"], 1e9):
        with Terminal(*worker(tmp_path, *options)) as terminal:
            assert cap_of_started(terminal, tmp_path) == expected


@pytest.mark.parametrize(("options", "is_typed"), [([], False), (["--daily-traffic=1GB"], True)])
def test_a_worker_asks_no_script_and_nobody_who_has_said(tmp_path, options, is_typed):
    with Terminal(*worker(tmp_path, *options), is_typed=is_typed) as terminal:
        assert cap_of_started(terminal, tmp_path) is None


def test_a_cap_that_cannot_be_read_is_not_taken_for_none(tmp_path):
    (tmp_path / FILE_NAME).write_text("lots")
    with Terminal(*worker(tmp_path)) as terminal:
        assert terminal.first_of("must hold a size", "Device ") == "must hold a size"
