"""The status's first line, from figures alone."""

from types import SimpleNamespace

from shoal.front.status.bottleneck import bottleneck


def test_a_missing_slice_that_no_chat_needs_counts_no_chats():
    figures = SimpleNamespace(missing_slice="a", stuck=0, open=0)
    assert bottleneck(figures) == "No device that answers holds the slice 'a'. Add devices."
