"""A budget for thinking. Once it is spent, the thought is closed for the model, which then answers."""

from collections.abc import Callable, Sequence
from typing import Annotated

import msgspec

from shoal.text.fields import Json, RequestError, check_nested, convert
from shoal.text.markup import END_THINK, THINK

# For a template that does not read the effort. Higher ones have no budget.
EFFORT_BUDGETS = {"minimal": 256, "low": 1024, "medium": 8192}
_BUDGET = "thinking_token_budget"  # vLLM's name.
_CLOSING_TOKENS = 64  # Enough to open a thought, finish a character and close the thought, byte by byte.

BudgetTokens = Annotated[int, msgspec.Meta(ge=0, le=2**31)]


class ThinkingBudget(msgspec.Struct, frozen=True, array_like=True):
    tokens: int
    has_begun: bool  # The prompt ends in the thought.
    closing: tuple[int, ...]

    def forced(self, reply: Sequence[int], spell: Callable[[int], bytes]) -> int | None:
        """The next token, if that is not the model's to choose."""
        if not self.tokens <= len(reply) < self.tokens + _CLOSING_TOKENS:
            return None
        text = b"".join(map(spell, reply)).decode(errors="replace")
        if END_THINK in text or not (self.has_begun or text.lstrip().startswith(THINK)):
            return None
        if text.endswith("\ufffd") and len(reply) < self.tokens + _CLOSING_TOKENS // 2:
            return None  # It is amid a character.
        counts = range(min(len(reply), len(self.closing) - 1) + 1)
        return self.closing[max(n for n in counts if tuple(reply[len(reply) - n :]) == self.closing[:n])]


def with_plain_names(given: Json) -> Json:
    """A chat's body, in which Qwen's, OpenRouter's and Anthropic's ways to ask for thinking have one name."""
    body = {name: value for name, value in given.items() if value is not None}
    reasoning, thinking = (convert(name, body.pop(name, {}), Json) for name in ("reasoning", "thinking"))
    check_nested("reasoning", reasoning, ("effort", "max_tokens"))
    check_nested("thinking", thinking, ("type", "budget_tokens"))
    if thinking:
        if thinking.get("type") not in ("enabled", "disabled"):
            raise RequestError("'thinking.type' must be enabled or disabled", "thinking")
        variables = dict(convert("chat_template_kwargs", body.get("chat_template_kwargs", {}), Json))
        _merge(variables, "enable_thinking", "thinking.type", thinking["type"] == "enabled")
        body["chat_template_kwargs"] = variables
    _merge(body, "reasoning_effort", "reasoning.effort", reasoning.get("effort"))
    for name, budget in [
        ("thinking_budget", body.pop("thinking_budget", None)),
        ("reasoning.max_tokens", reasoning.get("max_tokens")),
        ("thinking.budget_tokens", thinking.get("budget_tokens")),
    ]:
        _merge(body, _BUDGET, name, convert(name, budget, BudgetTokens | None))
    return body


def _merge(body: Json, name: str, other_name: str, value: object) -> None:
    if value is not None and body.setdefault(name, value) != value:
        raise RequestError(f"'{other_name}' and '{name}' differ: give only one", other_name)
