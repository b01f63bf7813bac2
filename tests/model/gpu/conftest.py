import dataclasses

import pytest

interpreter = pytest.importorskip("triton.runtime.interpreter", reason="Triton is built only for Linux")


@pytest.fixture(autouse=True)
def quicker_interpreter(monkeypatch):
    """It spends a third of its time on checks for overflow whose results it then drops."""
    builder = interpreter.interpreter_builder
    monkeypatch.setattr(builder, "options", dataclasses.replace(builder.options, sanitize_overflow=False))
