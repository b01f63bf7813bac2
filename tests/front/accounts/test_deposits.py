"""A waiting prompt counts against its account's limit only for as long as its front lives."""

import os

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.accounts.quotas import Deposit, Quotas
from shoal.front.errors import ApiError
from shoal.process.shared_counts import HELD_BYTES, PROCESS_BYTES, SharedCounts


def test_a_dead_fronts_deposit_is_given_back(tmp_path):
    ada = Account("ada", tokens_per_minute=500)
    with (tmp_path / "counts").open("w+b") as file:
        file.truncate(2 * PROCESS_BYTES)
        dying, sibling = (Quotas(counts=SharedCounts(file.fileno(), index, 2)) for index in range(2))
        dying.charge(ada, 400, 1000.0)
        dying.reserve(Deposit(dying, ada, "waits"), 1500, 1000.0)
        with pytest.raises(ApiError, match="500 tokens"):
            sibling.check_tokens(ada, 1000.0)
        os.pwrite(file.fileno(), bytes(HELD_BYTES), 0)  # As its supervisor does.
        sibling.check_tokens(ada, 1000.0)
        sibling.charge(ada, 100, 1000.0)
        with pytest.raises(ApiError, match="500 tokens"):
            sibling.check_tokens(ada, 1000.0)
