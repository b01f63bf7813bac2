"""The memory that a request's replies hold at a front, and how much of that a request may have. No I/O.

One choice without scores or echo is bounded by the model's context, and is counted as a chat. Only what a
request holds beyond that is counted in bytes, so that an ordinary one is never refused for another's size.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from shoal.text.fields import RequestError
from shoal.text.transcript import ChoiceAnswer

MAX_REQUEST_BYTES, MAX_ACCOUNT_BYTES, MAX_FRONT_BYTES = 128 << 20, 256 << 20, 1 << 30
PROMPT_TOKEN_BYTES, TOKEN_BYTES, SCORE_BYTES, ALTERNATIVE_BYTES = 40, 120, 250, 20
CONTAINER_BYTES, ORDINARY_CONTAINERS = 200, 1 << 16  # The lists and objects of a parsed body.


class Weight(NamedTuple):
    ordinary_bytes: int
    extra_bytes: int


def echoed_bytes(echoes: Iterable[str | None]) -> int:
    """As they are sent, with their escapes."""
    return sum(count * len(msgspec.json.encode(echo)) for echo, count in Counter(echoes).items() if echo)


def weigh(
    prompt_tokens: Sequence[int],
    tokens: Sequence[int],
    n: int,
    logprobs: int | None,
    echoes: Iterable[str | None],
) -> Weight:
    """Of `n` choices for each prompt, with so many tokens at most. Refuses more than a request may have."""
    ordinary = PROMPT_TOKEN_BYTES * prompt_tokens[0] + TOKEN_BYTES * tokens[0]
    a_token = TOKEN_BYTES + (0 if logprobs is None else SCORE_BYTES + ALTERNATIVE_BYTES * logprobs)
    extra = PROMPT_TOKEN_BYTES * sum(prompt_tokens) + a_token * n * sum(tokens) - ordinary
    extra += n * echoed_bytes(echoes)
    if extra > MAX_REQUEST_BYTES:
        raise RequestError(
            f"the replies could take {extra >> 20} MiB, and a request may have {MAX_REQUEST_BYTES >> 20}: "
            "ask for fewer tokens, choices or logprobs",
            "max_tokens",
        )
    return Weight(ordinary, extra)


def weigh_body(body: bytes) -> Weight:
    """With what it is parsed into, before that is done. Brackets in strings count too."""
    containers = body.count(b"[") + body.count(b"{")
    extra = CONTAINER_BYTES * max(containers - ORDINARY_CONTAINERS, 0)
    return Weight(2 * len(body) + CONTAINER_BYTES * containers - extra, extra)


def weigh_stored(answers: list[ChoiceAnswer]) -> Weight:
    ordinary = TOKEN_BYTES * len(answers[0].pieces)
    total = echoed_bytes(answer.pieces[0] for answer in answers if answer.echoed)
    for answer in answers:
        a_score = SCORE_BYTES + len(answer.scores[-1].packed_likeliest) if answer.scores else 0
        total += (TOKEN_BYTES + a_score) * len(answer.pieces)
    return Weight(ordinary, min(total - ordinary, MAX_REQUEST_BYTES))
