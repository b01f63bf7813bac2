"""Tools' results. A client ties each to its call by an id, but templates show only their order."""

import itertools

from shoal.model.text.chat_types import Message
from shoal.model.text.fields import RequestError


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


def _in_order(results: list[Message], ids: list[str]) -> list[Message]:
    by_id = {result.get("tool_call_id") or None: result for result in results}
    if len(ids) < 2 or len(set(ids)) < len(ids) or set(by_id) == {None}:  # Then only the order says anything.
        return results
    answered = ids[: len(results)]
    if len(results) > len(ids) or set(by_id) != set(answered):
        raise RequestError("after several calls, each needs one tool message with its id as 'tool_call_id'")
    return [by_id[call_id] for call_id in answered]
