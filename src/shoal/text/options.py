"""What steers a reply's tokens, beyond its seed, temperature and top_p."""

import msgspec

from shoal.text.thinking import ThinkingBudget


class Options(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    top_k: int = 0
    min_p: float = 0.0
    frequency_penalty: float = 0.0
    presence_penalty: float = 0.0
    repetition_penalty: float = 1.0
    logit_bias: tuple[tuple[int, float], ...] = ()  # In order of token.
    ignore_eos: bool = False
    grammar: str = ""  # A packed `Constraint`.
    logprobs: int | None = None  # How many of the likeliest tokens to score, beside the chosen one.
    dictated: tuple[int, ...] = ()  # They follow the prompt, and are only scored. The reply comes after.
    uncalled: tuple[str, ...] = ()  # The tools that the model knows of, if it may call none.
    thinking_budget: ThinkingBudget | None = None
    stop_tokens: tuple[int, ...] = ()  # The request's. Under a grammar they count as the model's own.

    def pack(self) -> bytes:
        return b"" if self == PLAIN else msgspec.msgpack.encode(self)

    @staticmethod
    def unpack(packed: bytes) -> "Options":
        return msgspec.msgpack.decode(packed, type=Options) if packed else PLAIN


PLAIN = Options()
