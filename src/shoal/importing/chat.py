"""A checkpoint's tokenizer and chat template, as `transformers` would load them."""

import datetime
from importlib import resources
from pathlib import Path
from typing import Any

import msgspec
from tokenizers import AddedToken, Tokenizer, decoders

from shoal.errors import BadInput
from shoal.importing.source import read_json
from shoal.importing.tiktoken import KIMI_CLASS, RANKS_FILE, read_tiktoken
from shoal.model.format import ChatTemplate
from shoal.system.texts import read_text
from shoal.text.template import compile_template
from shoal.text.tokenizer import load_tokenizer

_NO_TEMPLATE = "{{ raise_exception('the checkpoint has none, so use /v1/completions') }}"
_ALWAYS_DEFINED: dict[str, str | None] = {"tools": None, "documents": None}


class _Token(msgspec.Struct):
    content: str
    special: bool = False
    single_word: bool = False
    lstrip: bool = False
    rstrip: bool = False
    normalized: bool = False

    def added(self) -> AddedToken:
        return AddedToken(**msgspec.structs.asdict(self))


class _NamedTemplate(msgspec.Struct):
    name: str
    template: str


class _Settings(msgspec.Struct):
    chat_template: str | list[_NamedTemplate] | dict[str, str] | None = None
    added_tokens_decoder: dict[str, _Token] | None = None
    auto_map: Any = None


def read_tokenizer(folder: Path, vocab: int) -> tuple[Tokenizer, bytes]:
    """With its file, which gains the tokens that only tokenizer_config.json lists."""
    path = folder / "tokenizer.json"
    is_converted = not path.exists() and (folder / RANKS_FILE).exists()
    tokenizer = _kimi_tokenizer(folder) if is_converted else load_tokenizer(path)
    known = {token.content for token in tokenizer.get_added_tokens_decoder().values()}
    missing = [token for token in _listed_tokens(folder) if token.content not in known]
    tokenizer.add_tokens([token.added() for token in missing])
    if not isinstance(tokenizer.decoder, decoders.ByteLevel):
        raise BadInput("the tokenizer's decoder is not supported: it must be ByteLevel")
    if tokenizer.encode("").ids:
        raise BadInput("the tokenizer's post_processor is not supported: it adds tokens")
    for token in tokenizer.get_added_tokens_decoder().values():
        if token.special and (token.lstrip or token.rstrip or token.single_word):
            raise BadInput(f"lstrip, rstrip and single_word are not supported, and {token.content} has one")
    if max(tokenizer.get_vocab().values()) >= vocab:
        raise BadInput(f"the tokenizer has more tokens than the checkpoint's vocab_size, {vocab}")
    return tokenizer, tokenizer.to_str().encode() if missing or is_converted else path.read_bytes()


def _kimi_tokenizer(folder: Path) -> Tokenizer:
    settings = _settings(folder)
    if KIMI_CLASS not in str(settings.auto_map):
        raise BadInput(f"the checkpoint needs a tokenizer.json, since its {RANKS_FILE} is not Kimi's")
    named = {index: token.added() for index, token in (settings.added_tokens_decoder or {}).items()}
    return read_tiktoken(folder / RANKS_FILE, named)


def read_chat(folder: Path, date: datetime.date, own_file: str = "") -> ChatTemplate:
    """`own_file` names a template of this package, in case the checkpoint has none."""
    templates = _templates(folder)
    own = resources.files(__package__).joinpath(own_file).read_text(encoding="utf-8") if own_file else ""
    template = templates.get("default") or own or _NO_TEMPLATE
    if "tool_use" in templates:
        template = _either("tools is not none", templates["tool_use"], template)
    chat = ChatTemplate(
        template=template, variables=_ALWAYS_DEFINED | _named_tokens(folder), date=date.isoformat()
    )
    compile_template(chat)
    return chat


def _either(condition: str, template: str, otherwise: str) -> str:
    """Jinja drops a template's last newline, and the one after a tag. The comments keep its last spaces."""
    first, second = (text.removesuffix("\n") for text in (template, otherwise))
    return f"{{% if {condition} %}}\n{first}{{#+ #}}{{% else %}}\n{second}{{#+ #}}{{% endif %}}"


def _templates(folder: Path) -> dict[str, str]:
    """By name. Any template in a file of its own replaces all of the settings' templates."""
    paths = {path.stem: path for path in folder.glob("additional_chat_templates/*.jinja")}
    if (folder / "chat_template.jinja").exists():
        paths.setdefault("default", folder / "chat_template.jinja")
    if paths:
        return {name: _read_text(path) for name, path in paths.items()}
    given = _settings(folder).chat_template
    if isinstance(given, list):
        return {named.name: named.template for named in given}
    return {"default": given} if isinstance(given, str) else given or {}


def _read_text(path: Path) -> str:
    try:
        return read_text(path)
    except (OSError, UnicodeError) as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None


def _token_settings(folder: Path) -> dict[str, Any]:
    """special_tokens_map.json counts only in the older layout, and there it wins."""
    settings = _optional_json(folder / "tokenizer_config.json")
    if "added_tokens_decoder" not in settings:
        settings |= _optional_json(folder / "special_tokens_map.json")
    return settings


def _named_tokens(folder: Path) -> dict[str, str]:
    """Such as `eos_token`."""
    settings = _token_settings(folder)
    named = {name: token for name, token in settings.items() if name.endswith("_token")}
    if isinstance(extra := settings.get("extra_special_tokens"), dict):
        named |= extra
    return {name: content for name, token in named.items() if (content := _content(token))}


def _listed_tokens(folder: Path) -> list[_Token]:
    """In the order in which they get their ids."""
    by_id = _settings(folder).added_tokens_decoder or {}
    settings = _token_settings(folder)
    extra = settings.get("extra_special_tokens") or settings.get("additional_special_tokens")
    special = [*_named_tokens(folder).values(), *map(_content, extra if isinstance(extra, list) else [])]
    listed = [by_id[index] for index in sorted(by_id, key=lambda index: (len(index), index))]
    return listed + [_Token(content, special=True) for content in special if content]


def _content(token: object) -> str:
    content = token.get("content") if isinstance(token, dict) else token
    return content if isinstance(content, str) else ""


def _settings(folder: Path) -> _Settings:
    path = folder / "tokenizer_config.json"
    return read_json(path, _Settings) if path.exists() else _Settings()


def _optional_json(path: Path) -> dict[str, Any]:
    return read_json(path, dict[str, Any]) if path.exists() else {}
