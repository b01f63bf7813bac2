"""Tools' results. A client ties each to its call by an id, but templates show only their order."""

import itertools

from shoal.model.text.chat_types import Message
from shoal.model.text.fields import RequestError


def with_results_in_order(messages: list[Message]) -> list[Message]:
    ordered: list[Message] = []
    for are_results, run in itertools.groupby(messages, lambda message: message["role"] == "tool"):
        calls = ordered[-1].get("tool_calls", []) if are_results and ordered else []
        ordered += _in_order(list(run), [call["id"] for call in calls])
    return ordered


def _in_order(results: list[Message], ids: list[str]) -> list[Message]:
    by_id = {result.get("tool_call_id") or None: result for result in results}
    if len(ids) < 2 or len(set(ids)) < len(ids) or set(by_id) == {None}:  # Then only the order says anything.
        return results
    answered = ids[: len(results)]
    if len(results) > len(ids) or set(by_id) != set(answered):
        raise RequestError("after several calls, each needs one tool message with its id as 'tool_call_id'")
    return [by_id[call_id] for call_id in answered]
