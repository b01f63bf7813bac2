"""Tools' results. A client ties each to its call by an id, but most templates show only their order."""

import itertools
from collections import deque

from shoal.text.chat_types import Message
from shoal.text.fields import RequestError


def with_results_in_order(messages: list[Message]) -> list[Message]:
    ordered: list[Message] = []
    # The ids that have no result yet: of the last message with calls, and of earlier ones, with their places.
    latest: list[str] = []
    earlier: dict[str, int] = {}
    places, reached = itertools.count(), -1  # No call before that place can still be answered.
    for are_results, group in itertools.groupby(messages, lambda message: message["role"] == "tool"):
        run = list(group)
        if are_results:
            late = {result.get("tool_call_id", "") for result in run}.difference(latest) & earlier.keys()
            waiting = sorted((earlier.pop(call_id), call_id) for call_id in late - {""})
            if waiting and waiting[0][0] < reached:
                raise RequestError("a result stands apart from that of a later 'tool_call_id', and after it")
            reached = next(places) if len(run) > len(waiting) else waiting[-1][0]
            ids = [call_id for _, call_id in waiting] + latest
            run, latest = _in_order(run, ids), ids[len(run) :]
        for calls in filter(None, (message.get("tool_calls") for message in run)):
            earlier.update(zip(latest, places, strict=False))
            latest = [call["id"] for call in calls]
        ordered += run
    return ordered


def with_numbered_ids(messages: list[Message]) -> list[Message]:
    """Kimi reads a call's name from its id, so any id gives way to one of its own. Results are in order."""
    numbered, numbers = [], itertools.count()
    by_old_id: dict[str, str] = {}
    latest: deque[tuple[str, str]] = deque()  # Both ids of the last message's calls that have no result yet.
    for message in messages:
        if calls := message.get("tool_calls"):
            new = [call | {"id": f"functions.{call['function']['name']}:{next(numbers)}"} for call in calls]
            latest = deque((old["id"], call["id"]) for old, call in zip(calls, new, strict=True))
            by_old_id.update(latest)
            message = message | {"tool_calls": new}
        elif message["role"] == "tool":
            given = message.get("tool_call_id", "")
            is_next = latest and (given in ("", latest[0][0]) or given not in by_old_id)
            message = message | {
                "tool_call_id": latest.popleft()[1] if is_next else by_old_id.get(given, given)
            }
        numbered.append(message)
    return numbered


def _in_order(results: list[Message], ids: list[str]) -> list[Message]:
    by_id = {result.get("tool_call_id") or None: result for result in results}
    if len(ids) < 2 or len(set(ids)) < len(ids) or set(by_id) == {None}:  # Then only the order says anything.
        return results
    answered = ids[: len(results)]
    if len(results) > len(ids) or set(by_id) != set(answered):
        raise RequestError("after several calls, each needs one tool message with its id as 'tool_call_id'")
    return [by_id[call_id] for call_id in answered]
