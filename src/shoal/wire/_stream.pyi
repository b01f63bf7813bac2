from collections.abc import Callable
from typing import Any

RAW: int  # In place of a frame's first byte: the payload goes as it is, after whatever TLS has to say.

# News, each with its value:
HEAD: int  # The HTTP head that comes before all frames.
HELD: int  # The size of the frame that has begun. A small one's end is not told.
TLS_SPOKE: int  # None. A record had no data, so TLS may have an answer to write.
MALFORMED: int  # None.
TOO_LONG: int  # None.
ENDED: int  # None, or TLS's error.

class Stream:
    is_blocked: bool  # Set once a write has left a rest. Until it is cleared, nothing more is sent.
    is_deaf: bool  # Set after MALFORMED, TOO_LONG or ENDED. What is then read is dropped, but for its end.
    came_at: float  # The Unix time of the last packet that was read, with SO_TIMESTAMP. Or else 0.

    def __init__(
        self, file: int, is_client: bool, most_frame_bytes: int, mask_seed: int, /, *tls: Callable[..., Any]
    ) -> None:
        """`tls` is empty, or `write` of the incoming BIO, the session's `read` and `write`, and `read` of
        the outgoing BIO.
        """
    def read(self) -> list[bytes | tuple[int, Any]]:
        """Whole binary messages; other frames, each with its first byte; and news."""
    def write(self, first_byte: int, payload: bytes, /) -> bytearray | None:
        """Returns what the socket did not take."""
