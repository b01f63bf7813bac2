"""From messages to tokens, and from tokens to streamed text. Tokenizers are byte-level."""

import codecs
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal

from tokenizers import Tokenizer

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.text.chat_types import Message
from shoal.model.text.fields import RequestError, TooLong
from shoal.model.text.template import compile_template

FinishReason = Literal["stop", "length"]

# Put inside whatever looks like a special token in a message, until the template's own have been
# found. It is a lone surrogate, which no valid text holds.
_SHIELD = "\ud800"


class Shielded(str):
    """Text in which whatever still looks like a special token is meant as one."""


def byte_alphabet() -> list[str]:
    """The character that stands for each byte in a byte-level vocabulary."""
    printable = {*range(33, 127), *range(161, 173), *range(174, 256)}
    spare = iter(range(256, 512))
    return [chr(byte if byte in printable else next(spare)) for byte in range(256)]


class Reply:
    """Turns a reply's tokens into text that never needs taking back."""

    def __init__(
        self, spell: Callable[[int], bytes], stop_tokens: Sequence[int], stop: list[str], max_tokens: int
    ) -> None:
        self.text = ""
        self.finish_reason: FinishReason | None = None
        self._spell = spell
        self._stop_tokens = stop_tokens
        self._stop = stop
        self._tokens_left = max_tokens
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
        self._held = ""

    def push(self, token: int) -> str:
        """The new text. Part of a character, or what may begin a stop string, is held back."""
        self._tokens_left -= 1
        stopped = token in self._stop_tokens
        if stopped or self._tokens_left == 0:
            self.finish_reason = "stop" if stopped else "length"
        spelling = b"" if stopped else self._spell(token)
        pending = self._held + self._decoder.decode(spelling, self.finish_reason is not None)
        end = len(pending)
        if found := [pending.index(stop) for stop in self._stop if stop in pending]:
            self.finish_reason, end = "stop", min(found)
        elif self._stop and self.finish_reason is None:
            end = next(i for i in range(end + 1) if any(s.startswith(pending[i:]) for s in self._stop))
        new, self._held = pending[:end], pending[end:]
        self.text += new
        return new


class Text:
    def __init__(self, model: Model) -> None:
        self._manifest = model.manifest
        self.chat_template = model.manifest.chat.template
        self._template = compile_template(model.manifest.chat)
        self._tokenizer = _parse_tokenizer(model.read(model.manifest.tokenizer.hash))
        added = self._tokenizer.get_added_tokens_decoder()
        self.special = {token.content: index for index, token in added.items() if token.special}
        self._special_names = {index: name.encode() for name, index in self.special.items()}
        any_special = "|".join(map(re.escape, sorted(self.special, key=len, reverse=True))) or "(?!)"
        self._special_pattern = re.compile(f"({any_special})")
        self._special_start = re.compile(f"(?={any_special}).", re.DOTALL)
        self._byte_of = {character: bytes([byte]) for byte, character in enumerate(byte_alphabet())}
        self._spellings = {i: b"" if token.special else token.content.encode() for i, token in added.items()}
        longest_token = max(map(len, self._tokenizer.get_vocab()))
        self._max_characters = longest_token * model.manifest.architecture.context

    def encode(self, text: str) -> list[int]:
        """Plain text: what looks like a special token is spelled out."""
        self._check_length(text)
        # Unlike `encode`, this lets other threads run meanwhile.
        ids: list[int] = self._tokenizer.encode_batch_fast([text], add_special_tokens=False)[0].ids
        return ids

    def encode_chat(self, messages: Sequence[Message], /, **variables: Any) -> list[int]:
        """The prompt for the assistant's next turn. Only the template can place a special token."""
        values = self._shield_all(variables | {"messages": list(messages), "add_generation_prompt": True})
        try:
            rendered = self._template.render(values)
        except Exception as error:  # A template is a program, and fails in any way on odd values.
            cause = str(error).replace(_SHIELD, "")[:300]
            raise RequestError(f"the model's chat template refuses these messages: {cause}") from None
        self._check_length(rendered)
        tokens = []
        for index, part in enumerate(self._special_pattern.split(rendered)):
            if index % 2:
                tokens.append(self.special[part])
            elif part:
                tokens += self.encode(part.replace(_SHIELD, ""))
        return tokens

    def shield(self, text: str) -> str:
        if isinstance(text, Shielded) or not self._special_pattern.search(text):
            return text
        return self._special_start.sub(rf"\g<0>{_SHIELD}", text)

    def reply(self, stop: list[str], max_tokens: int) -> Reply:
        return Reply(self.spell, self._manifest.stop_tokens, stop, max_tokens)

    def spell(self, token: int) -> bytes:
        if token not in self._spellings:
            piece = self._tokenizer.id_to_token(token) or ""  # The head may have spare rows.
            self._spellings[token] = b"".join(self._byte_of.get(c) or c.encode() for c in piece)
        return self._spellings[token]

    def name(self, token: int) -> bytes:
        """Its spelling, also for a special token, which a reply leaves out."""
        return self._special_names.get(token) or self.spell(token)

    def show(self, tokens: Sequence[int]) -> str:
        return b"".join(map(self.name, tokens)).decode(errors="replace")

    def _shield_all(self, value: Any) -> Any:
        if isinstance(value, dict):
            return {self.shield(key): self._shield_all(each) for key, each in value.items()}
        if isinstance(value, list):
            return [self._shield_all(each) for each in value]
        return self.shield(value) if isinstance(value, str) else value

    def _check_length(self, text: str) -> None:
        """Refuses what can't fit before spending time on it."""
        if len(text) > self._max_characters:
            raise TooLong(self._manifest.architecture.context, "the prompt has more")


def load_tokenizer(path: Path) -> Tokenizer:
    try:
        return _parse_tokenizer(path.read_bytes())
    except OSError as error:
        raise BadInput(f"the model's tokenizer is unusable: {error}") from None


def _parse_tokenizer(data: bytes) -> Tokenizer:
    try:
        tokenizer = Tokenizer.from_buffer(data)
    except Exception as error:  # The library raises nothing narrower.
        raise BadInput(f"the model's tokenizer is unusable: {error}") from None
    tokenizer.encode_special_tokens = True
    tokenizer.no_padding()
    tokenizer.no_truncation()
    return tokenizer
