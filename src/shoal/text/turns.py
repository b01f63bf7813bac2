"""Orders of roles that a chat template would show wrongly. They are mended, or else refused."""

import itertools
from typing import NamedTuple
from weakref import WeakKeyDictionary

from shoal.text.body import Request
from shoal.text.chat_types import Message
from shoal.text.fields import RequestError
from shoal.text.tokenizer import Text

_ASKED, _SAID = "probe_asked", "probe_said"
_QUESTION: Message = {"role": "user", "content": _ASKED}
_NO_TURN = "this model's chat template opens no turn of the assistant's after {}: add a message of the user's"


class _Habits(NamedTuple):
    """Of a system message after the user's, and of the ends of a conversation."""

    shows_notes: bool
    hoists_notes: bool  # To the top, so that all after it must be read again.
    has_notes_in_turn: (
        bool  # The user's message opens the assistant's turn, so they would pass for its words.
    )
    opens_after_reply: bool
    opens_after_system: bool  # If that is all that there is.


_HABITS = WeakKeyDictionary[Text, _Habits]()


def messages_to_show(request: Request, text: Text) -> list[Message]:
    messages = _with_replies_whole(request.messages) if request.kind == "response" else request.messages
    first = next((at for at, message in enumerate(messages) if message["role"] != "system"), len(messages))
    shown = messages[:first]
    for at, message in enumerate(messages[first:], first):
        if message["role"] != "system" or _suits(request, messages[at + 1 : at + 2], shown[-1], text):
            shown.append(message)
        elif shown[-1]["role"] in ("user", "tool"):
            shown[-1] = shown[-1] | {"content": f"{shown[-1]['content']}\n\n{message['content']}"}
        else:
            shown.append(message | {"role": "user"})
    return shown


def refusal_of_ending(request: Request, text: Text) -> RequestError | None:
    """Without a turn, the model would begin another document."""
    roles = [message["role"] for message in request.messages[: -1 if request.extras.continues else None]]
    if not roles or roles[-1] in ("user", "tool"):
        return None
    habits = _habits(text)
    last = next((role for role in reversed(roles) if role != "system"), None)
    if last is None and not habits.opens_after_system:
        return RequestError(_NO_TURN.format("system messages alone"), request.prompt_param)
    if last == "assistant" and not habits.opens_after_reply:
        return RequestError(_NO_TURN.format("its own message"), request.prompt_param)
    return None


def has_plain_order(request: Request) -> bool:
    """Then nothing is mended or refused, whatever the template."""
    roles = [message["role"] for message in request.messages]
    later = list(itertools.dropwhile("system".__eq__, roles[: -1 if request.extras.continues else None]))
    is_whole = request.kind != "response" or _with_replies_whole(request.messages) == request.messages
    return not roles or (is_whole and "system" not in later and later[-1:] in (["user"], ["tool"]))


def _suits(request: Request, following: list[Message], before: Message, text: Text) -> bool:
    """Whether a later system message may stay one. Agents add one in each turn, and count on their cache."""
    habits = _habits(text)
    if habits.has_notes_in_turn:
        is_before_user = [each["role"] for each in following] in (["user"], ["system"])
        return before["role"] in ("assistant", "system") and is_before_user
    is_agents = request.kind == "message" or before["role"] == "tool"
    return not is_agents or (habits.shows_notes and not habits.hoists_notes)


def _with_replies_whole(messages: list[Message]) -> list[Message]:
    """A response gives the words between and after its calls as items of their own."""
    runs = [list(run) for _, run in itertools.groupby(messages, lambda message: message["role"])]
    whole: list[Message] = []
    for run, following in zip(runs, [*runs[1:], []], strict=False):
        answered = {each.get("tool_call_id") for each in following if each["role"] == "tool"}
        calling = (
            at for at, each in enumerate(run) if answered & {c["id"] for c in each.get("tool_calls", [])}
        )
        start = next(calling, len(run))
        whole += run[:start]
        if reply := run[start:]:
            content = " ".join(filter(None, (each["content"] for each in reply)))
            calls = [call for each in reply for call in each.get("tool_calls", [])]
            whole.append(reply[0] | {"content": content, "tool_calls": calls})
    return whole


def _habits(text: Text) -> _Habits:
    if text in _HABITS:
        return _HABITS[text]
    note, reply = ({"role": role, "content": _SAID} for role in ("system", "assistant"))
    opening = _shown(text, _QUESTION).rpartition(_ASKED)[2]
    marks = [(opening.rfind(name), name) for name in text.special if name in opening]
    mark = max(marks)[1] if marks else opening.strip()
    words = opening.rpartition(mark)[2].strip() if mark else ""  # The mark may only close the user's turn.

    def opens_after(*messages: Message) -> bool:
        """A template that refuses or drops them is left to do so."""
        _, said, rest = _shown(text, *messages).rpartition(_SAID)
        return not said or mark in rest or bool(words and rest.rstrip().endswith(words))

    noted = _shown(text, _QUESTION, note)
    hoists = -1 < noted.find(_SAID) < noted.find(_ASKED)
    _HABITS[text] = _Habits(
        shows_notes=_SAID in noted,
        hoists_notes=hoists,
        has_notes_in_turn=not opens_after(_QUESTION, note),
        opens_after_reply=opens_after(_QUESTION, reply),
        opens_after_system=opens_after(note),
    )
    return _HABITS[text]


def _shown(text: Text, *messages: Message) -> str:
    try:
        return text.render(messages, {})
    except RequestError:
        return ""
