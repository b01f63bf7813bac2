"""The program of a GPU's process. It calls the methods that its parent names, until its input ends."""

import os
import pickle
import signal
import sys
from functools import cache

from shoal.errors import BadInput


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the worker's children too.
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # A driver may print.
    from shoal.model.experts.webgpu import Gpu

    gpu = cache(Gpu)
    while sys.stdin.buffer.peek(1):  # type: ignore[union-attr]
        method, arguments = pickle.load(sys.stdin.buffer)
        try:
            reply = getattr(gpu(), method)(*arguments)
        except BadInput as error:
            reply = BadInput(str(error))
        except Exception as error:  # The parent needn't import a library's own kinds.
            reply = RuntimeError(" ".join(str(error).split()) or type(error).__name__)
        pickle.dump(reply, replies)
        replies.flush()


if __name__ == "__main__":
    main()
