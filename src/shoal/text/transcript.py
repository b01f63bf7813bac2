"""One choice's tokens, as text and scores that outlive the version's tokenizer."""

import msgspec
from msgspec.structs import replace

from shoal.text.body import REPLY_REVISION
from shoal.text.constraints import Outline
from shoal.text.grammar import Vocabulary
from shoal.text.markup import END_THINK, NO_MARKUP, THINK, Markup
from shoal.text.reading import Reading
from shoal.text.reply import FinishReason, Reply
from shoal.text.request import Resolved
from shoal.text.scores import Scores
from shoal.text.stops import stop_tokens

_pack = msgspec.msgpack.Encoder().encode
_unpack = msgspec.msgpack.Decoder(list[tuple[bytes, float]]).decode


def characters_begun(spelling: bytes) -> int:
    return sum(byte & 0xC0 != 0x80 for byte in spelling)


class Scored(msgspec.Struct, frozen=True, array_like=True, gc=False):
    spelling: bytes
    logprob: float | None  # None for a prompt's first token.
    packed_likeliest: msgspec.Raw  # As objects they would take seven times the memory.
    # The characters that it has a part in: of a chat's reply, or of a plain prompt and its reply.
    start: int | None = None  # None before revision 2, and with an echo before revision 3.
    length: int = 0

    @classmethod
    def of(cls, spelling: bytes, logprob: float | None, likeliest: list[tuple[bytes, float]]) -> "Scored":
        return cls(spelling, logprob, msgspec.Raw(_pack(likeliest)))

    @property
    def likeliest(self) -> list[tuple[bytes, float]]:
        return _unpack(self.packed_likeliest)


class ChoiceAnswer(msgspec.Struct, frozen=True, omit_defaults=True):
    pieces: list[str]  # One for each token.
    finish_reason: FinishReason
    digest: bytes
    prompt_tokens: int
    cached_tokens: int | None  # None if that is not known, as while another attempt's answer may be kept.
    marks: Markup = msgspec.field(default=NO_MARKUP, name="markup")
    scores: list[Scored] | None = None  # One for each piece.
    echoed: int = 0  # How many of the pieces repeat the prompt.
    revision: int = 0  # That made it, if it may have calls. Not said before 7.
    stop: str | None = None  # The stop string that ended it. Not said before revision 9.

    @property
    def markup(self) -> Markup:
        """It is split by the rules of the revision that made it."""
        if self.revision >= 7 or not self.marks.openers:
            return self.marks
        is_of_6 = self.revision == 6 or self.marks.calls_anywhere == "among words"
        return replace(self.marks, as_of=6 if is_of_6 else 5)


class Transcript:
    def __init__(self, vocabulary: Vocabulary, resolved: Resolved) -> None:
        self._text, self._resolved = vocabulary.text, resolved
        self.model = vocabulary.model
        self.markup = markup = resolved.markup
        options = resolved.options
        self.dictated_tokens = len(options.dictated)
        self.most_tokens = self.dictated_tokens + resolved.max_tokens
        shown = vocabulary.marks if options.grammar else () if markup.thinking == "no" else (THINK, END_THINK)
        ends = vocabulary.end_tokens(options) + stop_tokens(resolved.stop, self._text)
        constraint = Outline.unpack(options.grammar) if options.grammar else None
        self._reading = Reading(constraint.markup, constraint.content is not None) if constraint else None
        self._reply = Reply(
            self._text.speller(shown), ends, resolved.stop, resolved.max_tokens, markup, self._reading
        )
        self.pieces: list[str] = []
        self.scores: list[Scored] | None = None if resolved.options.logprobs is None else []
        self._echoed = self._echoed_characters = 0
        if resolved.echo is not None:
            self._echoed = 1 + len(resolved.options.dictated)
            self.pieces.append(resolved.echo)
            if self.scores is not None:
                first = self._text.name(resolved.prompt[0])
                if first.startswith(b" ") and not resolved.echo.startswith(" "):  # The tokenizer added it.
                    self._echoed_characters = -1
                self.scores.append(self._placed_in_echo(Scored.of(first, None, [])))

    @property
    def finish_reason(self) -> FinishReason | None:
        if not self._resolved.max_tokens and len(self.pieces) == self._echoed:
            return "length"
        return self._reply.finish_reason

    def push(self, token: int, packed_scores: bytes) -> tuple[str, Scored | None]:
        piece = "" if len(self.pieces) < self._echoed else self._reply.push(token)
        self.pieces.append(piece)
        if self.scores is None:
            return piece, None
        logprob, likeliest = Scores.unpack(packed_scores)
        name = self._text.name
        named = [(name(other), each) for other, each in likeliest]
        scored = Scored.of(name(token), logprob, named)
        if len(self.pieces) <= self._echoed:
            scored = self._placed_in_echo(scored)
        else:
            start, end = self._reply.span
            scored = replace(scored, start=self._resolved.prompt_characters + start, length=end - start)
        self.scores.append(scored)
        return piece, scored

    def answer(self, digest: bytes, cached_tokens: int | None) -> ChoiceAnswer:
        assert self.finish_reason is not None
        given = self.pieces, self.finish_reason, digest, self._resolved.prompt_tokens, cached_tokens
        revision = REPLY_REVISION if self.markup.openers else 0
        return ChoiceAnswer(*given, self.markup, self.scores, self._echoed, revision, self._reply.met_stop)

    def _placed_in_echo(self, scored: Scored) -> Scored:
        goes_on = bool(scored.spelling) and not characters_begun(scored.spelling[:1])
        start = min(self._echoed_characters - goes_on, self._resolved.prompt_characters - 1)
        self._echoed_characters += characters_begun(scored.spelling)
        return replace(scored, start=max(start, 0))
