"""OpenAI's completion objects and stream chunks."""

from dataclasses import dataclass
from typing import Any, NamedTuple

from shoal.model.text.request import Kind
from shoal.model.text.tokenizer import FinishReason

Json = dict[str, Any]


class Usage(NamedTuple):
    prompt_tokens: int
    completion_tokens: int
    cached_tokens: int = 0

    def to_json(self) -> Json:
        return {
            "prompt_tokens": self.prompt_tokens,
            "completion_tokens": self.completion_tokens,
            "total_tokens": self.prompt_tokens + self.completion_tokens,
            "prompt_tokens_details": {"cached_tokens": self.cached_tokens},
        }


@dataclass(frozen=True, kw_only=True)
class Completion:
    """Builds the objects of one answer.

    Either `whole`, or a stream of `first_chunk`, any number of `chunk`, `last_chunk` and, if the
    request asks for it, `usage_chunk`.
    """

    kind: Kind
    request_id: str
    created: int  # Unix time.
    model_name: str
    version: str
    seed: int
    include_usage: bool = False  # Then every chunk has `usage`, which is null until the last.

    def whole(self, text: str, finish_reason: FinishReason, digest: bytes, usage: Usage) -> Json:
        message = {"role": "assistant", "content": text, "refusal": None}
        choice = self._choice({"message": message}, text, finish_reason)
        return self._object("chat.completion", [choice], usage=usage.to_json(), shoal=self._receipt(digest))

    def first_chunk(self) -> Json:
        return self._chunk([self._choice({"delta": {"role": "assistant", "content": ""}}, "", None)])

    def chunk(self, text: str) -> Json:
        return self._chunk([self._choice({"delta": {"content": text}}, text, None)])

    def last_chunk(self, finish_reason: FinishReason, digest: bytes) -> Json:
        return self._chunk([self._choice({"delta": {}}, "", finish_reason)], shoal=self._receipt(digest))

    def usage_chunk(self, usage: Usage) -> Json:
        return self._chunk([], usage=usage.to_json())

    def _receipt(self, digest: bytes) -> Json:
        return {"request_id": self.request_id, "seed": self.seed, "logits_digest": digest.hex()}

    def _choice(self, chat_content: Json, text: str, finish_reason: FinishReason | None) -> Json:
        content = chat_content if self.kind == "chat" else {"text": text}
        return {"index": 0, **content, "logprobs": None, "finish_reason": finish_reason}

    def _chunk(self, choices: list[Json], **more: Json) -> Json:
        usage = {"usage": None} if self.include_usage else {}
        return self._object("chat.completion.chunk", choices, **usage | more)

    def _object(self, chat_object: str, choices: list[Json], **more: Json | None) -> Json:
        is_chat = self.kind == "chat"
        return {
            "id": f"{'chatcmpl' if is_chat else 'cmpl'}-{self.request_id}",
            "object": chat_object if is_chat else "text_completion",
            "created": self.created,
            "model": self.model_name,
            "system_fingerprint": self.version,
            "choices": choices,
            **more,
        }
