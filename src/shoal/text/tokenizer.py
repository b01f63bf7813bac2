"""From messages to tokens, and from tokens to streamed text. Tokenizers are byte-level."""

import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from tokenizers import AddedToken, Tokenizer

from shoal.errors import BadInput
from shoal.model.alphabet import byte_alphabet
from shoal.model.format import Model
from shoal.text import steps
from shoal.text.chat_types import Arguments, Message
from shoal.text.fields import Json, RequestError, TooLong
from shoal.text.markup import END_THINK, THINK
from shoal.text.template import SHIELD, compile_template, with_shields_unescaped

_END = "\ud801"  # Of an unfinished message.
_TOO_SLOW = "the model's chat template takes too long over these messages: send fewer messages or calls"
_DEFAULT_IDS = 3
_LOOKS_LIKE_A_MARK = re.compile(r"<.+>|\[.+\]|｜DSML｜")


class Shielded(str):
    """Text in which whatever still looks like a special token is meant as one."""


class _Printable(str):
    """It keeps its shields if a template prints the list or the object that holds it."""

    def __repr__(self) -> str:
        return with_shields_unescaped(super().__repr__())


class Text:
    def __init__(self, model: Model) -> None:
        self._manifest = model.manifest
        self.chat_template = model.manifest.chat.template
        # DeepSeek-R1's first template names only the closing mark.
        self.can_think = THINK in self.chat_template or END_THINK in self.chat_template
        self._template = compile_template(model.manifest.chat)
        self._tokenizer = _parse_tokenizer(model.read(model.manifest.tokenizer.hash))
        added = self._tokenizer.get_added_tokens_decoder()
        # DeepSeek and Qwen don't flag their tokens for roles and tools. No message may place those either.
        self.unflagged = [token.content for token in added.values() if _is_unflagged(token)]
        self._tokenizer.add_special_tokens([AddedToken(name, special=True) for name in self.unflagged])
        self.special = {
            token.content: index for index, token in added.items() if token.special or _is_unflagged(token)
        }
        self._special_names = {index: name.encode() for name, index in self.special.items()}
        any_special = "|".join(map(re.escape, sorted(self.special, key=len, reverse=True))) or "(?!)"
        self._special_pattern = re.compile(f"({any_special})")
        self._special_start = re.compile(f"(?={any_special}).", re.DOTALL)
        self._byte_of = {character: bytes([byte]) for byte, character in enumerate(byte_alphabet())}
        self._spellings = {i: b"" if token.special else token.content.encode() for i, token in added.items()}
        self.stop_tokens = self._without_leftovers(model.manifest.stop_tokens)
        self.has_leftover_stops = set(self.stop_tokens) != set(model.manifest.stop_tokens)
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
        return self.encode_rendered(self.render(messages, variables))

    def render_unfinished(self, messages: Sequence[Message], variables: Json) -> str:
        """The prompt that ends where the last message's content does."""
        last = messages[-1] | {"content": messages[-1]["content"] + _END}
        rendered, end, _ = self.render([*messages[:-1], last], variables).partition(_END)
        if not end:
            raise RequestError("the model's chat template does not show the last message")
        return rendered

    def encode_rendered(self, rendered: str) -> list[int]:
        self._check_length(rendered)
        tokens = []
        for index, part in enumerate(self._special_pattern.split(rendered)):
            if index % 2:
                tokens.append(self.special[part])
            elif part:
                tokens += self.encode(part.replace(SHIELD, ""))
        return tokens

    def render(self, messages: Sequence[Message], variables: Json) -> str:
        values = self._shield_all(variables | {"messages": list(messages), "add_generation_prompt": True})
        steps.begin()
        try:
            return self._template.render(values)
        except steps.TooManySteps:
            raise RequestError(_TOO_SLOW) from None
        except Exception as error:  # A template is a program, and fails in any way on odd values.
            cause = str(error).replace(SHIELD, "").replace(_END, "")[:300]
            raise RequestError(f"the model's chat template refuses these messages: {cause}") from None

    def shield(self, text: str) -> str:
        if isinstance(text, Shielded) or not self._special_pattern.search(text):
            return text
        return self._special_start.sub(rf"\g<0>{SHIELD}", text)

    def may_escape_shield(self, messages: Sequence[Message], variables: Json) -> bool:
        """Whether the template could print a special token's name in these with escapes, tools aside."""
        escapes_json = re.search(r"ensure_ascii\s*=\s*[Tt]", self.chat_template)
        return bool(self._special_pattern.search(repr([variables, messages if escapes_json else []])))

    def shield_from_template(self, text: str) -> str:
        """Templates also drop all of a reply that stands before the end of its thinking."""
        return self.shield(text).replace(END_THINK, END_THINK[0] + SHIELD + END_THINK[1:])

    def speller(self, marks: Sequence[str]) -> Callable[[int], bytes]:
        """Like `spell`, but these marks show even if they are special tokens."""
        shown = {self.special[mark]: mark.encode() for mark in marks if mark in self.special}
        return (lambda token: shown.get(token) or self.spell(token)) if shown else self.spell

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

    def _without_leftovers(self, listed: list[int]) -> list[int]:
        """Imports of before 0.4.1 also took a default from config.json, which is some character's token.

        Later ones list such a token twice, if it is meant.
        """
        doubted = {each for each in listed if may_be_leftover(each, self._tokenizer)}
        meant = [each for each in listed if each not in doubted or listed.count(each) > 1]
        return list(dict.fromkeys(meant or listed))

    def _shield_all(self, value: Any) -> Any:
        if isinstance(value, dict):
            return {self._shield_all(key): self._shield_all(each) for key, each in value.items()}
        if isinstance(value, list):
            return [self._shield_all(each) for each in value]
        if isinstance(value, Arguments):
            return Arguments(self.shield(value))
        if isinstance(value, str) and SHIELD in (shielded := self.shield(value)):
            return _Printable(shielded)
        return value

    def _check_length(self, text: str) -> None:
        """Refuses what can't fit before spending time on it."""
        if len(text) > self._max_characters:
            raise TooLong(self._manifest.architecture.context, "the prompt has more")


def _is_unflagged(token: AddedToken) -> bool:
    """The marks of thinking are left, since templates look for them in earlier replies."""
    is_mark = bool(_LOOKS_LIKE_A_MARK.fullmatch(token.content))
    return is_mark and not token.special and token.content not in (THINK, END_THINK)


def may_be_leftover(token: int, tokenizer: Tokenizer) -> bool:
    """Whether it is one of the ids that `transformers` gives a config by default, and here a character."""
    return token < _DEFAULT_IDS and len(tokenizer.id_to_token(token) or "") == 1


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
