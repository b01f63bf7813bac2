"""Between the served model's tokens and a drafter's, by way of their text. Both tokenizers are byte-level."""

import math
import re
from bisect import bisect_left
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

from shoal.engine.drafter import Guess
from shoal.engine.rules import SAME_WORD_CHANCE
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.text.template import compile_template

_SAID = "\uf8ff"  # Stands for a message's text in a template.


class Spelled(NamedTuple):
    """A drafter's guess, in the alphabet of byte-level vocabularies."""

    spelling: str
    chance: float


class Translator:
    def __init__(self, served: Model, drafter: Model) -> None:
        self._served, self._own = _tokenizer(served), _tokenizer(drafter)
        joints, own_joints = _joints(served), _joints(drafter)
        if len(joints) != len(own_joints):
            raise BadInput("its chat template shows other messages than the drafter's")
        self._joints = dict(zip(joints, own_joints, strict=True))
        longest_first = sorted(filter(None, self._joints), key=len, reverse=True)
        self._any_joint = re.compile("|".join(map(re.escape, longest_first)) or "(?!)")
        vocabulary = sorted(self._own.get_vocab(with_added_tokens=False).items())
        self._spellings = [spelling for spelling, _ in vocabulary]
        self._tokens = np.array([token for _, token in vocabulary])

    def prompt(self, tokens: Sequence[int]) -> list[int]:
        """In the drafter's own chat template."""
        text = self._served.decode(list(tokens), skip_special_tokens=False)
        return self._encode(self._any_joint.sub(lambda found: self._joints[found[0]], text))

    def reply(self, tokens: Sequence[int]) -> list[int]:
        return self._encode(self._served.decode(list(tokens)))

    def spell(self, token: int) -> str:
        return self._own.id_to_token(token) or ""

    def longer(self, token: int) -> NDArray[np.int64]:
        """The drafter's other tokens that begin with this one's spelling."""
        spelling = self.spell(token)
        start, end = (bisect_left(self._spellings, spelling + last) for last in ("\0", "\uffff"))
        return self._tokens[start:end]

    def guesses(self, pieces: Sequence[Spelled]) -> list[Guess]:
        """The served model's tokens for that text. Each bears the risk of the pieces that begin in it."""
        texts = [self._own.decoder.decode([piece.spelling]) for piece in pieces]
        starts = list(accumulate(map(len, texts), initial=0))
        encoding = self._served.encode("".join(texts), add_special_tokens=False)
        guesses, taken = [], 0
        for token, (_, end) in zip(encoding.ids, encoding.offsets, strict=True):
            begun = pieces[taken : bisect_left(starts, end, hi=len(pieces))]
            taken += len(begun)
            guesses.append(
                Guess(token, math.prod(piece.chance for piece in begun) if begun else SAME_WORD_CHANCE)
            )
        return guesses

    def _encode(self, text: str) -> list[int]:
        ids: list[int] = self._own.encode_batch_fast([text], add_special_tokens=False)[0].ids
        return ids


def _tokenizer(model: Model) -> Tokenizer:
    return Tokenizer.from_buffer(model.read(model.manifest.tokenizer.hash))


def _joints(model: Model) -> list[str]:
    """What the chat template puts before, between and after the messages of a conversation."""
    messages = [{"role": role, "content": _SAID} for role in ("system", "user", "assistant", "user")]
    return (
        compile_template(model.manifest.chat)
        .render(messages=messages, add_generation_prompt=True)
        .split(_SAID)
    )
