"""Which tokens a grammar allows next. llguidance does the parsing."""

from functools import cached_property
from types import SimpleNamespace

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.text.options import Options
from shoal.model.text.tokenizer import Text

# About 2,000 properties: compiling takes quadratic time, in which an engine's other replies wait.
MAX_GRAMMAR_SYMBOLS = 20_000
# A verbose error would quote the reply.
_LIMITS = LLParserLimits(max_grammar_size=MAX_GRAMMAR_SYMBOLS, verbose_errors=False)


class GrammarFailed(Exception):
    def __init__(self) -> None:
        super().__init__("the schema is too intricate for its parser, so the reply cannot go on")


class Vocabulary:
    """A version's tokens. The tokenizer is read at once, since its file may be damaged later."""

    def __init__(self, model: Model) -> None:
        self.model, self.text = model, Text(model)

    def end_tokens(self, options: Options) -> list[int]:
        if options.ignore_eos:
            return []
        return self._grammar_ends if options.grammar else self.model.manifest.stop_tokens

    def check(self, grammar: str) -> None:
        if not self._grammar_ends:
            raise BadInput("this model has no token that could end a constrained reply")
        failed, messages = LLMatcher.validate_grammar_with_warnings(grammar, self._guide, limits=_LIMITS)
        if failed:
            raise BadInput(f"the schema is not supported: {messages[0].splitlines()[0][:300]}")

    def matcher(self, grammar: str) -> LLMatcher:
        return LLMatcher(self._guide, grammar, log_level=0, limits=_LIMITS)

    @cached_property
    def _grammar_ends(self) -> list[int]:
        """A toy never stops by itself, so any special token stands in."""
        return self.model.manifest.stop_tokens or sorted(self.text.special.values())[:1]

    @cached_property
    def _guide(self) -> LLTokenizer:
        """Made from the spellings that replies use, so the parser sees just what the reader does."""
        spellings = [self.text.spell(token) for token in range(self.model.manifest.architecture.vocab)]
        silent = {token for token, spelling in enumerate(spellings) if not spelling}
        special = sorted(silent.union(self._grammar_ends))
        for token in special:
            spellings[token] = b"<[%d]>" % token
        tokens = _Tokens(
            tokens=spellings, special_token_ids=special, eos_token_id=self._grammar_ends[0], bos_token_id=None
        )
        return LLTokenizer(TokenizerWrapper(tokens), eos_token=self._grammar_ends)


class _Tokens(SimpleNamespace):
    def __call__(self, text: bytes) -> list[int]:
        """llguidance tokenizes only to force tokens, which our grammars turn off."""
        return []


class Follower:
    """Follows a reply through a grammar, backwards too."""

    def __init__(self, vocabulary: Vocabulary, options: Options) -> None:
        self._matcher = vocabulary.matcher(options.grammar)
        self._ends = set(vocabulary.end_tokens(options))
        self._size = vocabulary.model.manifest.architecture.vocab
        self._followed: list[int] = []

    def allowed_after(self, reply: list[int]) -> NDArray[np.bool_] | None:
        """None if the reply has left the grammar, as only a wrong draft can."""
        if not self._ends.isdisjoint(reply):
            return None
        self._back_to(reply)
        new = reply[len(self._followed) :]
        self._followed += new[: self._matcher.try_consume_tokens(new)]
        packed = np.frombuffer(self._matcher.compute_bitmask(), np.uint8)
        if self._matcher.is_error():
            raise GrammarFailed
        if len(self._followed) < len(reply):
            return None
        return np.unpackbits(packed, count=self._size, bitorder="little").view(np.bool_)

    def _back_to(self, reply: list[int]) -> None:
        if reply[: len(self._followed)] != self._followed:
            pairs = enumerate(zip(reply, self._followed, strict=False))
            shared = next((at for at, (ours, theirs) in pairs if ours != theirs), len(reply))
            self._matcher.rollback(len(self._followed) - shared)
            del self._followed[shared:]
