import json
import logging
import os

from shoal.process.event_log import MAX_UNWRITTEN, STRANGERS_LINES, EventLog

log = logging.getLogger(__name__)


def written(tmp_path, lines):
    with (tmp_path / "log").open("ab") as file:
        events = EventLog(file.fileno())
        for fields, of_stranger in lines:
            events.add(log, logging.ERROR, "seen", fields, of_stranger)
        events.close()
    return (tmp_path / "log").read_text()


def test_no_name_can_forge_a_line_or_steer_a_terminal(tmp_path):
    names = ['"}\n{"message":"forged"', "\r\x1b[2K", "\u2028{}", "\x85{}", "\x9b2J\u202e", "Zoë"]
    lines = written(tmp_path, [({"name": name}, False) for name in names]).splitlines()
    assert [json.loads(line)["name"] for line in lines] == names
    assert all(line.isascii() and line.isprintable() for line in lines)


def test_strangers_cannot_crowd_out_other_lines(tmp_path):
    text = written(tmp_path, [({"who": "stranger"}, True)] * 2 * MAX_UNWRITTEN + [({"who": "ada"}, False)])
    assert STRANGERS_LINES[0] <= text.count("stranger") < 2 * STRANGERS_LINES[0] and "ada" in text


def test_a_log_that_nobody_reads_holds_nothing_up():
    reading, writing = os.pipe()
    events = EventLog(writing)
    for _ in range(2 * MAX_UNWRITTEN):
        events.add(log, logging.ERROR, "seen", {}, False)
    assert events.dropped > MAX_UNWRITTEN / 2
    os.close(reading)
    events.close()
    os.close(writing)
