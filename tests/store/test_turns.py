import asyncio

import pytest

from shoal.store.turns import Turns


class Server:
    def __init__(self):
        self.batches, self.open = [], asyncio.Event()

    async def __call__(self, questions):
        self.batches.append(questions)
        await self.open.wait()
        if "bad" in questions:
            raise ValueError
        return [question * 2 for question in questions]


async def arrive(turns, questions, share):
    """One at a time, each after the slots have had their chance."""
    callers = []
    for question in questions:
        callers.append(asyncio.create_task(turns.ask(question, share)))
        for _ in range(3):
            await asyncio.sleep(0)
    return callers


@pytest.mark.parametrize(("share", "batches"), [(0.25, ["a", "b", "cdef", "g"]), (3, list("abcdefg"))])
async def test_those_that_wait_go_together_in_order_as_far_as_they_fit(share, batches):
    server = Server()
    callers = await arrive(Turns(server, 2), "abcdefg", share)
    assert server.batches == [["a"], ["b"]]
    server.open.set()
    assert await asyncio.gather(*callers) == [letter * 2 for letter in "abcdefg"]
    assert ["".join(batch) for batch in server.batches] == batches


async def test_a_caller_that_leaves_frees_no_slot_and_is_not_served_later():
    server = Server()
    served, waiting, staying = await arrive(Turns(server, 1), "abc", 0.1)
    served.cancel()
    waiting.cancel()
    await asyncio.wait([served, waiting])
    assert server.batches == [["a"]]
    server.open.set()
    assert await staying == "cc"
    assert server.batches == [["a"], ["c"]]


async def test_a_failure_reaches_its_batch_and_no_other():
    server = Server()
    callers = await arrive(Turns(server, 1), ["a", "bad", "b", "c"], 0.5)
    server.open.set()
    answers = await asyncio.gather(*callers, return_exceptions=True)
    assert [type(answer) for answer in answers] == [str, ValueError, ValueError, str]


async def test_stoppable_work_ends_with_its_last_caller_and_the_next_is_served():
    server = Server()
    turns = Turns(server, 1, stoppable=True)
    [gone] = await arrive(turns, "a", 1)
    gone.cancel()
    [staying] = await arrive(turns, "b", 1)
    assert server.batches == [["a"], ["b"]]
    server.open.set()
    assert await staying == "bb"
