"""A checkpoint's tokenizer, chat template and stop tokens."""

import datetime
from pathlib import Path
from typing import Any

import msgspec
from tokenizers import Tokenizer, decoders

from shoal.errors import BadInput
from shoal.model.format import Chat
from shoal.model.importing.checkpoint import read_json
from shoal.model.text.template import compile_template
from shoal.model.text.tokenizer import load_tokenizer

_NO_TEMPLATE = "{{ raise_exception('the checkpoint has none, so use /v1/completions') }}"


class _AddedToken(msgspec.Struct):
    content: str


class _NamedTemplate(msgspec.Struct):
    name: str
    template: str


class _TokenizerSettings(msgspec.Struct):
    chat_template: str | list[_NamedTemplate] | None = None
    bos_token: str | _AddedToken | None = None
    eos_token: str | _AddedToken | None = None
    pad_token: str | _AddedToken | None = None
    unk_token: str | _AddedToken | None = None


def read_tokenizer(folder: Path, vocab: int) -> Tokenizer:
    tokenizer = load_tokenizer(folder / "tokenizer.json")
    if not isinstance(tokenizer.decoder, decoders.ByteLevel):
        raise BadInput("the tokenizer's decoder is not supported: it must be ByteLevel")
    if tokenizer.encode("").ids:
        raise BadInput("the tokenizer's post_processor is not supported: it adds tokens")
    for token in tokenizer.get_added_tokens_decoder().values():
        if token.special and (token.lstrip or token.rstrip or token.single_word):
            raise BadInput(f"lstrip, rstrip and single_word are not supported, and {token.content} has one")
    if max(tokenizer.get_vocab().values()) >= vocab:
        raise BadInput(f"the tokenizer has more tokens than the checkpoint's vocab_size, {vocab}")
    return tokenizer


def read_chat(folder: Path, date: datetime.date) -> Chat:
    settings = _convert(_optional_json(folder / "tokenizer_config.json"), _TokenizerSettings, "tokenizer")
    variables = msgspec.structs.asdict(settings)
    template = variables.pop("chat_template")
    if (folder / "chat_template.jinja").exists():
        template = (folder / "chat_template.jinja").read_text(encoding="utf-8")
    elif isinstance(template, list):
        template = next((named.template for named in template if named.name == "default"), None)
    chat = Chat(
        template=template or _NO_TEMPLATE,
        variables={name: getattr(token, "content", token) for name, token in variables.items() if token},
        date=date.isoformat(),
    )
    compile_template(chat)
    return chat


def read_stop_tokens(folder: Path, tokenizer: Tokenizer, chat: Chat) -> list[int]:
    """A checkpoint may name them in any of three places."""
    tokens = [tokenizer.token_to_id(chat.variables.get("eos_token") or "")]
    for name in ("config.json", "generation_config.json"):
        given = _convert(
            _optional_json(folder / name).get("eos_token_id"), int | list[int] | None, "eos_token_id"
        )
        tokens += given if isinstance(given, list) else [given]
    return sorted({token for token in tokens if token is not None})


def _optional_json(path: Path) -> dict[str, Any]:
    return read_json(path) if path.exists() else {}


def _convert(value: Any, kind: Any, name: str) -> Any:
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        raise BadInput(f"the checkpoint's {name} is unusable: {error}") from None
