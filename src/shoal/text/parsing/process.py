"""One process has a version's tokens. It forks one for each grammar, which forks one for each reply.

So tokens are indexed once, a grammar is compiled once, and whatever a grammar does ends only its own replies.
The kernel enforces the limits, and a parent answers for a child that ran into one. So a socket that just
closes is no grammar's doing. Each process ends when its socket closes.
"""

import contextlib
import os
import resource
import select
import signal
import socket
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import NoReturn, TypeVar
from weakref import WeakSet

import msgspec
from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper

from shoal.text.body import REPLY_REVISION
from shoal.text.constraints import Constraint
from shoal.text.parsing.messages import IDLE_S, LENGTH, OUT_OF_BOUNDS, Ask, Mask, Tokens, framed
from shoal.text.parsing.reply import Matchers, compile_reply
from shoal.text.schema.rules import Unsupported

# Times are the processor's, so a busy or frozen machine fails no reply.
COMPILE_S = 4.0
MASK_S = 0.05  # On average,
MASKS_AT_ONCE_S = 2.0  # and at most.
TOKEN_S = 0.001  # For each token of a reply that is taken up in its middle.
MEMORY_BYTES = 512 << 20
STACK_BYTES = 8 << 20
NICENESS = 5
RECURSION_LIMIT = 2000

_TOKENS_A_MASK = 256  # At most, since only a mask gives the lexer new fuel.
_STUCK = Mask(failure="it is too intricate", is_full=True)
_CRASHED = 70  # The status of a process that raised an exception.
_FAILURES = {
    -signal.SIGPROF: Mask(failure=OUT_OF_BOUNDS),
    **dict.fromkeys(
        (-signal.SIGABRT, -signal.SIGSEGV, -signal.SIGBUS, _CRASHED),
        Mask(failure=OUT_OF_BOUNDS, is_full=True),
    ),
}

T = TypeVar("T")


class _Tokens(SimpleNamespace):
    def __call__(self, text: bytes) -> list[int]:
        """llguidance tokenizes only to force tokens, which our grammars turn off."""
        return []


def main() -> None:
    os.nice(NICENESS)
    sys.setrecursionlimit(RECURSION_LIMIT)
    _limit(resource.RLIMIT_CORE, 0)
    _limit(resource.RLIMIT_STACK, STACK_BYTES)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    link = socket.socket(fileno=sys.stdin.fileno())
    _fork_for_each(link, partial(_serve_grammar, _index(_receive(link, Tokens))), _refuse_grammar)


def _index(tokens: Tokens) -> LLTokenizer:
    """Made from the spellings that replies use, so the parser sees just what the reader does."""
    if tokens.revision != REPLY_REVISION:
        sys.exit()  # These masks would make a reply that neither release's reference gives.
    spellings, ends = tokens.spellings, tokens.ends
    special = sorted({token for token, spelling in enumerate(spellings) if not spelling}.union(ends))
    for token in special:
        spellings[token] = b"<[%d]>" % token
    listed = _Tokens(tokens=spellings, special_token_ids=special, eos_token_id=ends[0], bos_token_id=None)
    return LLTokenizer(TokenizerWrapper(listed), eos_token=ends)


def _serve_grammar(tokens: LLTokenizer, link: socket.socket) -> None:
    _limit(resource.RLIMIT_DATA, MEMORY_BYTES)
    signal.setitimer(signal.ITIMER_PROF, COMPILE_S)
    try:
        serve = partial(
            _serve_reply, tokens.eos_tokens, compile_reply(Constraint.unpack(_receive(link, str)), tokens)
        )
    except Unsupported as error:
        serve = partial(_refuse, Mask(failure=str(error)[:300]))
    signal.setitimer(signal.ITIMER_PROF, 0)
    _fork_for_each(link, serve, _refuse)


def _refuse_grammar(failure: Mask, link: socket.socket) -> None:
    _fork_for_each(link, partial(_refuse, failure), _refuse)


def _refuse(failure: Mask, link: socket.socket) -> None:
    link.sendall(framed(failure))
    link.settimeout(IDLE_S)
    while link.recv(1 << 16):  # To close it with a question unread could lose the answer.
        pass


def _serve_reply(ends: list[int], matchers: Matchers, link: socket.socket) -> None:
    link.settimeout(IDLE_S)
    reply = _Path(matchers.reply)
    open_thought = _Path(matchers.open_thought) if matchers.open_thought else None
    tokens: list[int] = []
    left_s = MASKS_AT_ONCE_S
    while True:
        ask = _receive(link, Ask)
        signal.setitimer(signal.ITIMER_PROF, left_s + MASK_S * ask.masks + TOKEN_S * len(ask.tokens))
        tokens[ask.kept :] = ask.tokens
        for path in filter(None, (reply, open_thought)):
            path.go_back(ask.kept)
        for length in range(len(tokens) - ask.masks + 1, len(tokens) + 1):
            is_within = reply.reaches(tokens, length)
            # Also if it is not: a full lexer refuses any token, and only a mask shows that error.
            bits = bytearray(reply.matcher.compute_bitmask()) * is_within
            if bits and open_thought and open_thought.may_end(tokens, length):
                for end in ends:
                    bits[end // 8] |= 1 << end % 8
            link.sendall(framed(_STUCK if reply.matcher.is_error() else Mask(bytes(bits))))
        left_s = min(signal.setitimer(signal.ITIMER_PROF, 0)[0], MASKS_AT_ONCE_S)


class _Path:
    """How far a reply has gone in one grammar."""

    def __init__(self, matcher: LLMatcher) -> None:
        self.matcher, self._followed = matcher, 0
        self._has_left = False  # With the token after those that it has followed.

    def go_back(self, length: int) -> None:
        if self._followed >= length:
            self.matcher.rollback(self._followed - length)
            self._followed, self._has_left = length, False

    def reaches(self, tokens: list[int], length: int) -> bool:
        while self._followed < length and not self._has_left:
            goal = min(length, self._followed - self._followed % _TOKENS_A_MASK + _TOKENS_A_MASK)
            self._followed += self.matcher.try_consume_tokens(tokens[self._followed : goal])
            self._has_left = self._followed < goal
            if not self._followed % _TOKENS_A_MASK:
                self.matcher.compute_bitmask()
        return not self._has_left

    def may_end(self, tokens: list[int], length: int) -> bool:
        return self.reaches(tokens, length) and self.matcher.is_accepting()


def _fork_for_each(
    link: socket.socket, serve: Callable[[socket.socket], None], refuse: Callable[[Mask, socket.socket], None]
) -> None:
    """For each socket that comes over the link. It waits for all, so that none is left to a careless init."""
    children: dict[int, socket.socket] = {}
    refusing: WeakSet[socket.socket] = WeakSet()  # Once each, or a crash could repeat for ever.
    ended, bell = socket.socketpair()
    bell.setblocking(False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(bell.fileno(), warn_on_full_buffer=False)
    poll = select.poll()
    poll.register(link, select.POLLIN)
    poll.register(ended, select.POLLIN)

    def fork(work: Callable[[socket.socket], None], own: socket.socket) -> None:
        try:
            child = os.fork()
        except OSError:  # The machine has no room for a process just now.
            return own.close()
        if not child:
            signal.set_wakeup_fd(-1)
            _run(work, own, [link, ended, bell, *children.values()])
        children[child] = own

    while children or link.fileno() >= 0:
        for descriptor, _ in poll.poll():
            if descriptor == ended.fileno():
                ended.recv(1 << 16)
            elif (handed := socket.recv_fds(link, 1, 1))[1]:
                fork(serve, socket.socket(fileno=handed[1][0]))
            else:
                poll.unregister(link)
                link.close()
        while children and (gone := os.waitpid(-1, os.WNOHANG))[0]:
            own = children.pop(gone[0])
            if own not in refusing and (failure := _FAILURES.get(os.waitstatus_to_exitcode(gone[1]))):
                refusing.add(own)
                fork(partial(refuse, failure), own)
            else:
                own.close()


def _run(work: Callable[[socket.socket], None], own: socket.socket, others: list[socket.socket]) -> NoReturn:
    status = _CRASHED
    try:
        with contextlib.suppress(OSError, SystemExit):
            for other in others:
                other.close()
            own.setblocking(True)
            work(own)
        status = 0
    finally:
        os._exit(status)


def _receive(link: socket.socket, kind: type[T]) -> T:
    (size,) = LENGTH.unpack(_read(link, LENGTH.size))
    return msgspec.msgpack.decode(_read(link, size), type=kind)


def _read(link: socket.socket, size: int) -> bytearray:
    """No further, since a socket may come next."""
    data = bytearray()
    while len(data) < size:
        data += link.recv(size - len(data)) or sys.exit()
    return data


def _limit(kind: int, most: int) -> None:
    with contextlib.suppress(ValueError):  # It is lower already.
        resource.setrlimit(kind, (most, most))


if __name__ == "__main__":
    main()
