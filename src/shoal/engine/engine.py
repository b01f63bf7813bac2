"""An engine's chats: starting, joining, resuming and ending them. It does no I/O."""

from collections.abc import Callable

from shoal.engine import mirror
from shoal.engine.admission import Admission
from shoal.engine.chat import Chat, Listener
from shoal.engine.prefixes import Prefixes
from shoal.engine.routes import Routes
from shoal.engine.scheduler import Scheduler, tell
from shoal.engine.sequence import Sequence
from shoal.model.format import Manifest
from shoal.model.trunk.forward import Trunk
from shoal.wire.chat_messages import Failed, Load, Start, Started

SPARE_TOKENS = 128
# A front that only stalled is soon back, so its chats outlast its link by a little.
UNHEARD_S = 2.0


class Engine:
    def __init__(self, kv_bytes: int, on_end: Callable[[Chat], None] = lambda chat: None) -> None:
        self.models: dict[str, tuple[Manifest, Trunk]] = {}
        self.routes, self.prefixes, self.admission = Routes(), Prefixes(kv_bytes), Admission()
        self.scheduler = Scheduler(self.routes, self.prefixes, self._end)
        self.chats: dict[bytes, Chat] = {}
        self.listening: dict[Listener, Chat] = {}
        self.recomputed_tokens = 0  # Whose KV was not here when a reply under way moved here.
        self._on_end = on_end

    def start(self, request: Start, listener: Listener, now: float) -> None:
        send, stream = listener
        if request.key not in self.chats and request.version not in self.models:
            send(Failed(stream, "version"))
            return
        try:
            chat = self.chats.get(request.key) or self._open(request)
        except MemoryError:
            send(Failed(stream, "full"))
            return
        chat.listeners[listener], chat.unheard_since = len(request.reply), None
        self.listening[listener] = chat
        send(Started(stream, min(chat.sequence.cached_tokens, chat.sequence.prompt_tokens)))
        tell(chat)
        self.scheduler.release(chat, now)

    def stop(self, listener: Listener, now: float, at_once: bool = True) -> None:
        if chat := self.listening.pop(listener, None):
            del chat.listeners[listener]
            if not chat.listeners:
                chat.unheard_since = now
                if at_once:
                    self._end(chat, now)

    def retire(self, versions: set[str], now: float) -> None:
        """Keeps only these versions. A chat on another cannot go on here."""
        self.models = {version: model for version, model in self.models.items() if version in versions}
        for chat in [chat for chat in self.chats.values() if chat.sequence.version not in versions]:
            for send, stream in chat.listeners:
                send(Failed(stream, "version"))
            self._end(chat, now)
        self.prefixes.expire(versions, now)

    def review(self, now: float) -> None:
        """A few times a second."""
        for chat in list(self.chats.values()):
            if chat.unheard_since is not None and now - chat.unheard_since > UNHEARD_S:
                self._end(chat, now)
        self.prefixes.expire(None, now)
        self.scheduler.cadence.review()
        experts = self.scheduler.experts
        experts.offer_stuck()
        routes = [self.routes.best(layer) for layer in {cell.layer for cell in self.routes.cells.values()}]
        cells = [peer.cells[cell] for peer, cell in filter(None, routes) if cell in peer.cells]
        self.admission.observe(len(self.chats), experts.replies, experts.replies_s, cells)
        self.scheduler.convoys.review(cells, self._replying(), now)
        experts.replies, experts.replies_s = 0, 0.0

    def load(self) -> Load:
        replying = self._replying()
        memory_share = self.prefixes.running_bytes / self.prefixes.budget_bytes
        room = self.admission.room(replying, len(self.chats) - replying, memory_share) if self.models else 0
        return Load(len(self.chats), room, sorted({chat.sequence.version for chat in self.chats.values()}))

    def _replying(self) -> int:
        return sum(bool(chat.sequence.digests) for chat in self.chats.values())

    def _open(self, request: Start) -> Chat:
        """Goes on from the front's tokens or from an earlier attempt here, whichever got further."""
        manifest, trunk = self.models[request.version]
        sequence = Sequence(request.key, request.account, request.version, request.prompt, trunk)
        if earlier := self.prefixes.by_key.get(request.key):
            sequence.tokens, sequence.digests = list(earlier.tokens), list(earlier.digests)
        if len(request.reply) > len(sequence.digests):
            # Only the digest at a reply's end is ever shown, and the end is not among these.
            for token in request.reply[len(sequence.digests) :]:
                sequence.extend(token, b"")
            sequence.digests[-1] = request.digest
        source = self.prefixes.open(sequence, min(request.max_tokens - len(sequence.digests), SPARE_TOKENS))
        mirror.inherit(sequence, source)
        if sequence.digests:
            self.recomputed_tokens += len(sequence.tokens) - 1 - sequence.checked
        chat = self.chats[request.key] = Chat(request, sequence, manifest)
        return chat

    def _end(self, chat: Chat, now: float) -> None:
        del self.chats[chat.sequence.key]
        for listener in chat.listeners:
            del self.listening[listener]
        self.scheduler.stop(chat)
        self.prefixes.release(chat.sequence, now)
        self._on_end(chat)
