"""A request's body, whatever its parameters mean. Stored ids hold a hash of this, so it never changes."""

import msgspec

from shoal.text.body import Kind

_MAY_CHANGE = {"stream", "stream_options", "model", "background"}  # In a retry.

raw_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


def canonical(body: bytes, kind: Kind) -> bytes:
    """Of a JSON object. Only its own keys are sorted, since the order within a schema changes the answer."""
    fields = {name: value for name, value in sorted(raw_fields(body).items()) if name not in _MAY_CHANGE}
    return msgspec.json.format(msgspec.json.encode([kind, fields]), indent=-1)
