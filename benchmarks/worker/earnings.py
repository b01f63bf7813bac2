"""What a device of each kind sends, receives and earns in a day, derived from seconds of one layer.

    python -m benchmarks.worker.earnings scenarios/collective.toml --seconds 60

It takes the options of `benchmarks.dispatch.one_layer`. docs/volunteering.md has the figures.
"""

from collections import Counter

from benchmarks.dispatch import one_layer
from benchmarks.dispatch.one_layer_fleet import Emulated
from shoal.model.experts.work import HEADER
from shoal.wire import frames
from shoal.worker.traffic import on_the_wire

DAY_S, LAST_S = 86400, 20.0  # Only the end counts, when the chats are under way and the fault is over.

calls: list[tuple[float, Emulated, int, int, int]] = []


def answer_and_count(device: Emulated, frame: bytes, answer=Emulated._answer) -> None:
    world = device.world
    rows, pieces, *_ = HEADER.unpack_from(frames.unpack_call(frame)[-1])
    before_bytes = world.counts["bytes"]
    answer(device, frame)
    sizes = world.counts["bytes"] - before_bytes, world.charges.call_bytes(len(frame), rows)
    calls.append((world.now, device, pieces, *map(on_the_wire, sizes)))


def main() -> None:
    Emulated._answer = answer_and_count
    one_layer.main()
    kinds = Counter(device.profile.group.name for device in {call[1] for call in calls})
    last = [call for call in calls if call[0] > calls[-1][0] - LAST_S]
    for kind, count in sorted(kinds.items()):
        own = [call for call in last if call[1].profile.group.name == kind]
        pieces, up, down = (sum(call[at] for call in own) * DAY_S / LAST_S / count for at in (2, 3, 4))
        share = sum(call[2] for call in own) / sum(call[2] for call in last)
        each = f"{pieces:,.0f} pieces, {up / 1e9:.3g} GB up, {down / 1e9:.3g} GB down"
        print(f"{count} {kind}: {share:.2%} of the work; each a day: {each}")


if __name__ == "__main__":
    main()
