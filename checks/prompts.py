"""What the clients ask."""

import random
import secrets
from typing import Any

WORDS = ("water", "light", "stone", "river", "night", "fish", "deep", "small", "green", "over", "long", "old")
PROMPT_WORDS = 24  # So many that every prompt needs every slice of the first layer.
SYSTEM_PROMPTS, SYSTEM_WORDS = 3, (80, 200)
LONG_WORDS = 520, 900  # A word is a token at least, and prompts of over 512 have their own queue.
LETTERS = range(ord("a"), ord("z") + 1)  # Tokens of any toy.

Content = dict[str, Any]


def held_to(schema: Content) -> Content:
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "sea", "schema": schema}}}


class Prompts:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._systems = [self.system() for _ in range(SYSTEM_PROMPTS)]

    def message(self, words: int = PROMPT_WORDS) -> dict[str, str]:
        """A second run on one cluster must not find its prompts cached."""
        text = " ".join(self._rng.choices(WORDS, k=words))
        return {"role": "user", "content": f"{secrets.token_hex(4)} {text}"}

    def system(self) -> dict[str, str]:
        return self.message(self._rng.randint(*SYSTEM_WORDS)) | {"role": "system"}

    def any(self) -> Content:
        return self._rng.choice([self.usual, self.usual, self.structured, self.repetitive])()

    def usual(self) -> Content:
        shared = [self._rng.choice(self._systems)] * (self._rng.random() < 0.3)
        content: Content = {"messages": [*shared, self.message()], "max_tokens": self._rng.randint(8, 48)}
        options = {
            "seed": self._rng.randrange(-(2**63), 2**63),
            "temperature": self._rng.choice([0, 0.7, 1.5]),
            "top_p": self._rng.choice([0.3, 0.9]),
            "stop": [self._rng.choice(["ing ", "ee", " th"])],
            "frequency_penalty": 0.5,
            "repetition_penalty": 1.2,
            "top_k": 40,
            "logprobs": True,
        }
        return content | {name: value for name, value in options.items() if self._rng.random() < 0.3}

    def structured(self) -> Content:
        """A grammar has state, which a rollback or a move must carry. It also dictates runs of tokens."""
        words = {"type": "array", "items": {"enum": list(WORDS)}, "minItems": 3, "maxItems": 6}
        fields = {"the words of the night": words, "how deep": {"type": "string", "maxLength": 20}}
        schema = {
            "type": "object",
            "properties": fields,
            "required": list(fields),
            "additionalProperties": False,
        }
        tool = {"type": "function", "function": {"name": "dive", "parameters": schema}}
        form = self._rng.choice([held_to(schema), {"tools": [tool], "tool_choice": "required"}])
        return self.usual() | form | {"max_tokens": 64}

    def probe(self) -> Content:
        """Some have a schema that is new to the cluster, and so must be compiled."""
        schema = {"type": "string", "maxLength": self._rng.randrange(10, 10_000)}
        return self.short() | (held_to(schema) if self._rng.random() < 0.25 else {})

    def short(self, words: int = PROMPT_WORDS) -> Content:
        """It is the reply that is short."""
        return {"messages": [self.message(words)], "max_tokens": 2}

    def long(self) -> Content:
        return self.usual() | {"messages": [self.message(self._rng.randint(*LONG_WORDS))]}

    def repetitive(self) -> Content:
        """Its reply has only two tokens, so a drafter that looks back is often right, and often wrong."""
        often, seldom = self._rng.sample(LETTERS, 2)
        bias = {str(often): 100, str(seldom): 98}
        return {"messages": [self.message()], "max_tokens": 48, "logit_bias": bias, "temperature": 1.5}
