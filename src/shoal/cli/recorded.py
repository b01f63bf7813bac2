"""A line of `shoal reference --check`: a request, and what of its response the reference must give too."""

import msgspec

from shoal.text.markup import TextPart


class _Function(msgspec.Struct):
    name: str
    arguments: str


class _Call(msgspec.Struct):
    function: _Function


class _Message(msgspec.Struct):
    content: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[_Call] | None = None


class _Choice(msgspec.Struct):
    finish_reason: str
    message: _Message = msgspec.field(default_factory=_Message)
    text: str = ""

    def parts(self) -> list[TextPart]:
        parts = [
            TextPart("reasoning", self.message.reasoning_content or ""),
            TextPart("content", (self.message.content or "") + self.text),
        ]
        for call in self.message.tool_calls or ():
            parts += TextPart("call", call.function.name), TextPart("arguments", call.function.arguments)
        return parts


class _Receipt(msgspec.Struct):
    seed: int
    logits_digest: str
    logits_digests: list[str] = []


class Response(msgspec.Struct):
    system_fingerprint: str
    choices: list[_Choice]
    shoal: _Receipt

    def difference(self, expected: "Response") -> str | None:
        if [each.parts() for each in self.choices] != [each.parts() for each in expected.choices]:
            return "text"
        if [each.finish_reason for each in self.choices] != [each.finish_reason for each in expected.choices]:
            return "finish reason"
        return None if self.shoal == expected.shoal else "seed or digest"


class Record(msgspec.Struct):
    request: msgspec.Raw
    response: Response
