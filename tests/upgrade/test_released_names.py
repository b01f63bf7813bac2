"""What 0.3.0's workers and dashboards read still has the name that they know."""

import msgspec

from shoal.wire import messages
from shoal.worker.line import Line
from tests.promises.rig import Rig


def test_a_renewal_says_at_once_that_a_device_is_replaceable(monkeypatch):
    heard, on_control = [], Line._on_control
    monkeypatch.setattr(Line, "_on_control", lambda line, said: heard.append(said) or on_control(line, said))
    rig = Rig()
    for devices, is_replaceable in (3, False), (1, True):
        for _ in range(devices):
            rig.device()
        rig.run(20)
        last = msgspec.to_builtins([each for each in heard if isinstance(each, messages.Renewal)][-1])
        assert last.get("replaceable", False) == is_replaceable


def test_an_engines_metrics_keep_their_names():
    assert Rig().engine.metrics().keys() >= {"door_wait_seconds", "stride_seconds", "stride_lateness"}
