"""How a checkpoint wants its replies sampled and ended."""

from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
from tokenizers import Tokenizer

from shoal.importing.settings import refuse_unread
from shoal.importing.source import read_json
from shoal.model.format import ChatTemplate, Index, Size
from shoal.text.tokenizer import may_be_leftover

DEFAULT_MAX_TOKENS = 32_768  # Only a reply that runs on should meet it.

Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class Generation(NamedTuple):
    stop_tokens: list[int]
    max_tokens: int
    sampling: dict[str, float]


class _Ending(msgspec.Struct):
    eos_token_id: Index | list[Index] | None = None

    def tokens(self) -> list[int | None]:
        return [*self.eos_token_id] if isinstance(self.eos_token_id, list) else [self.eos_token_id]


class _Config(_Ending):
    text_config: _Ending = msgspec.field(default_factory=_Ending)


class _Settings(_Ending):
    max_new_tokens: Size | None = None
    do_sample: bool | None = None
    temperature: Annotated[float, msgspec.Meta(ge=0, le=2)] | None = None
    top_p: Share | None = None
    top_k: Index | None = None
    min_p: Share | None = None
    repetition_penalty: Annotated[float, msgspec.Meta(gt=0)] | None = None


def read_generation(folder: Path, tokenizer: Tokenizer, chat: ChatTemplate) -> Generation:
    path = folder / "generation_config.json"
    settings = _Settings()
    if path.exists():
        settings = read_json(path, _Settings)
        refuse_unread(path.name, read_json(path, dict[str, Any]), _Settings.__struct_fields__)
    names = ("temperature", "top_p", "top_k", "min_p", "repetition_penalty")
    sampling = {name: value for name in names if (value := getattr(settings, name)) is not None}
    if settings.do_sample is False:
        sampling["temperature"] = 0.0
    config = read_json(folder / "config.json", _Config)
    # A checkpoint may name its stop tokens in any of these places. But config.json may have a leftover,
    # so where generation_config.json names some, the token of a piece of text counts only there.
    of_config = {*config.tokens(), *config.text_config.tokens()}
    if settings.eos_token_id is not None:
        of_config &= tokenizer.get_added_tokens_decoder().keys()
    named = {tokenizer.token_to_id(chat.variables.get("eos_token") or ""), *of_config, *settings.tokens()}
    stops = sorted(token for token in named if token is not None)
    characters = [token for token in stops if may_be_leftover(token, tokenizer)]
    if settings.eos_token_id is not None and characters != stops:
        stops = sorted(stops + characters)  # Twice, or a reader would take them for leftovers.
    return Generation(stops, settings.max_new_tokens or DEFAULT_MAX_TOKENS, sampling)
