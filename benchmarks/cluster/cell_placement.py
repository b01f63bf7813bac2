"""How many of the cells' dispatchers change when one coordinator leaves for good, by placement rule.

    python -m benchmarks.cluster.cell_placement

Each change makes all of a cell's devices dial another process.
"""

from shoal.steward.placement import rebalance, repair, resize
from shoal.wire.cluster_map import Process


def processes(coordinators, each):
    return [Process(f"c{c}/{d}", f"c{c}", "", 0) for d in range(each) for c in range(coordinators)]


def round_robin(cells, dispatchers):
    """The alternative: a function of the members alone."""
    return [{dispatchers[(cell + turn) % len(dispatchers)].name for turn in (0, 1)} for cell in range(cells)]


def main():
    for cells, coordinators, each in ((12, 3, 4), (60, 3, 16), (60, 8, 4)):
        before, after = processes(coordinators, each), processes(coordinators - 1, each)
        pairs = zip(round_robin(cells, before), round_robin(cells, after), strict=True)
        naive = [len(new - old) for old, new in pairs]

        steps = [repair(resize([], cells, 1), before)]
        steps.append(repair(steps[0], after))
        while (moved := rebalance(steps[-1], after)) != steps[-1]:
            steps.append(moved)
        changes = sum(
            len(set(new.dispatchers) - set(old.dispatchers))
            for index in range(1, len(steps))
            for old, new in zip(steps[index - 1], steps[index], strict=True)
        )
        print(
            f"{cells} cells, {coordinators} x {each} processes: round robin {sum(naive)} changes, "
            f"{naive.count(2)} cells lose both; stepwise {changes} changes in {len(steps) - 1} steps"
        )


if __name__ == "__main__":
    main()
