"""The reference's answers to many requests at once, given the replies that it is expected to give.

A recorded reply has text, not tokens. Its text is encoded and used as a draft: one sweep computes the logits
along every draft, and the reference's own decoding then runs on them. Where it leaves a draft but still says
the recorded text, the rest is encoded anew for another sweep. So a draft decides only how long this takes.
"""

import codecs
from collections.abc import Callable, Iterator, Sequence

from shoal.model.arithmetic import Floats
from shoal.reference import generate
from shoal.reference.sweep import Swept
from shoal.text.grammar import Vocabulary
from shoal.text.markup import Splitter, TextPart
from shoal.text.parameters import TAGS
from shoal.text.request import Resolved
from shoal.text.transcript import ChoiceAnswer, Transcript


class _NotSwept(Exception):
    def __init__(self, tokens: Sequence[int]) -> None:
        self.tokens = list(tokens)


class Replay:
    """One choice of one request."""

    def __init__(self, vocabulary: Vocabulary, resolved: Resolved, recorded: list[TextPart]) -> None:
        self.answer: ChoiceAnswer | None = None  # It stays None if the reference's text leaves the record.
        self._vocabulary, self._resolved, self._recorded = vocabulary, resolved, recorded
        self.sweeps: list[Swept] = []  # All are kept, since tokens that were taken back need theirs again.

    def next_draft(self) -> list[int] | None:
        """Decodes as far as the sweeps reach. Returns None when no more are needed."""
        transcript = Transcript(self._vocabulary, self._resolved)
        try:
            self.answer = generate(self._vocabulary, self._resolved, _Logits(self.sweeps), transcript).answer
        except _NotSwept as missing:
            return self._draft(missing.tokens) if self._agrees(transcript) else None
        return None

    def _agrees(self, transcript: Transcript) -> bool:
        said = Splitter(transcript.markup).feed("".join(transcript.pieces))
        kinds = {part.kind for part in said}
        return all(_joined(self._recorded, kind).startswith(_joined(said, kind)) for kind in kinds)

    def _draft(self, tokens: list[int]) -> list[int]:
        resolved, text = self._resolved, self._vocabulary.text
        tokens = max(tokens, [*resolved.prompt, *resolved.options.dictated], key=len)
        spelled = b"".join(map(self._vocabulary.spell, tokens[resolved.prompt_tokens :]))
        tags = TAGS.get(resolved.markup.style)
        texts = [tags.write(said) if tags and kind == "arguments" else said for kind, said in self._recorded]
        if resolved.echo is not None:
            texts = [each.removeprefix(resolved.echo) for each in texts]
        rest = _unsaid(texts, codecs.getincrementaldecoder("utf-8")("replace").decode(spelled))
        room = resolved.prompt_tokens + resolved.max_tokens - 1 - len(tokens)
        marked = text.shield(rest)
        for mark in self._vocabulary.marks:  # The model writes these as tokens.
            marked = marked.replace(text.shield(mark), mark)
        return tokens + text.encode_rendered(marked)[: max(room, 0)]


def replay_all(replays: Sequence[Replay], sweep: Callable[[list[list[int]]], list[Swept]]) -> None:
    while drafts := {each: draft for each in replays if (draft := each.next_draft())}:
        replays = list(drafts)
        for each, swept in zip(replays, sweep(list(drafts.values())), strict=True):
            each.sweeps.append(swept)


class _Logits:
    """As `Reference.logits`, from sweeps. It is mostly asked for one position after the other."""

    def __init__(self, sweeps: list[Swept]) -> None:
        self._sweeps = sweeps
        self._rows: Iterator[Floats] = iter(())
        self._next: tuple[Swept, int] | None = (
            None  # Whose logits `_rows` yields next, and after which token.
        )

    def __call__(self, tokens: Sequence[int], first: int) -> Iterator[Floats]:
        swept = next((each for each in reversed(self._sweeps) if each.tokens[: len(tokens)] == tokens), None)
        if swept is None:
            raise _NotSwept(tokens)
        for position in range(first, len(tokens)):
            if self._next != (swept, position):
                self._rows = swept.logits(position)
            self._next = swept, position + 1
            yield next(self._rows)


def _joined(parts: list[TextPart], kind: str) -> str:
    return "".join(part.text for part in parts if part.kind == kind)


def _unsaid(texts: list[str], said: str) -> str:
    """The rest of the first text that has not been said whole. Markup may stand between them."""
    for text in texts:
        if text not in said:
            lengths = range(min(len(text), len(said)), -1, -1)
            return text[next(length for length in lengths if said.endswith(text[:length])) :]
        said = said[said.index(text) + len(text) :]
    return ""
