"""Leases, results and credit under random faults. For more seeds than the tests play:

python -m tests.promises.simulation FIRST_SEED LAST_SEED
"""

import math
import sys
from collections import Counter
from dataclasses import replace
from unittest.mock import patch

from shoal.dispatch import tables
from shoal.dispatch.planning.policy import Policy
from shoal.engine.version import Version
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy
from shoal.model.experts.work import BOTH, HEADER, SUMS
from shoal.wire import frames
from shoal.worker.line import MAX_CALLS_IN_HAND
from tests.engine.drafters import Oracle
from tests.engine.test_memory import pages_bytes
from tests.promises.invariants import check_tables, is_empty
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig
from tests.promises.station import RULES
from tests.promises.toys import SLICES, shaped_toy, toy
from tests.promises.wires import LEASE_S, NEAR_S, NEXT_DOOR_S
from tests.store.fakes import Delay, away, direct

FAULTS = 44
LONGEST_FAULT_S = 1.5 * LEASE_S
IMPATIENT = replace(RULES, proofs_timeout_s=1.0, call_timeout_s=4.0)  # So that faults outlast these too.
LONGEST_STANDSTILL_S = 10.0
CHECKED_SHARE = 0.1  # Of the ticks.

# So that tables grow and shrink all the time, and a slot is soon used again.
cramped = patch.object(tables, "LEAST_SLOTS", 2)


class Simulation:
    calm_since = math.inf  # From then on, a dispatcher and an honest holder of each slice work.

    @cramped
    def __init__(self, seed, policy=None, drafter=None, models=None, **engine):
        policy = policy or (Policy if seed % 3 else WholeProofPolicy)
        engine |= {"quick_prompt_tokens": 10, "quick_saving_s": 0.0}  # So faults strike both kinds of prompt.
        self.rig = rig = Rig(3, policy, seed, models, drafter, IMPATIENT if seed % 4 > 1 else RULES, **engine)
        self.rng, self.cancelled, self.met, self.honest, self.liars = rig.rng, [], Counter(), [], []
        self._sizes, self._seated, rig.after_tick = {}, {}, self.check
        for model in rig.models:
            # On odd seeds, holders next door share rows with others, and race them.
            half_s, liar_s = (NEXT_DOOR_S, NEXT_DOOR_S) if seed % 2 else (0.005, NEAR_S)
            self.honest += [rig.device(delay_s=0.002, model=model), rig.device([0, 1], half_s, model)]
            self.honest += rig.phones(model=model)
            self.liars += [rig.device(model=model), rig.device(delay_s=liar_s, model=model)]
            self.liars.append(rig.device(self.rng.sample(range(SLICES), 2), model=model))

    @cramped
    def play(self, ends_with_revocation=False):
        """The rig itself checks the fence. Returns how many pieces met each fate, and what else was met."""
        rig, rng = self.rig, self.rng
        faults = [
            getattr(self, name) for name in dir(self) if name.startswith("fault_") and getattr(self, name)
        ]
        rig.warm_up()
        for _ in range(FAULTS):
            self.start_chat()
            rig.run(rng.expovariate(30))
            rng.choice(faults)()
            rig.run(rng.expovariate(3))
        rig.run(LONGEST_FAULT_S + 2)
        if ends_with_revocation:  # Not always, since it could free what the other faults left stuck.
            self.revoke_under_a_whole_row()
            rig.run(LONGEST_FAULT_S + 2)
        self.calm_since = min(self.calm_since, rig.now)
        rig.finish(*(reply for reply in rig.replies if reply not in self.cancelled))
        for reply in self.cancelled:
            reply.assert_exact_so_far()
        rig.settle()
        assert not rig.engine.load().chats
        for station in rig.stations.values():
            assert not any(map(station.barred_s, self.honest))
            assert not station.bundles
            check_tables(station.dispatcher)
            self.await_empty_tables(station)
            self.met += station.pieces_by_fate()
        if rig.policy is Policy:
            works = (work for device in rig.devices for work in device.works)
            self.met["brought proofs"] = sum(HEADER.unpack_from(work)[3] == BOTH for work in works)
        kept_drafts = rig.engine.metrics()["drafts_kept_total"]
        return self.met + Counter(rollbacks=rig.rollbacks, drafts=kept_drafts)

    def assert_chats_advance(self):
        for reply in self.rig.replies:
            if not reply.done and reply not in self.cancelled:
                since = max(self.calm_since, reply.began_at, *reply.heard_at[-1:])
                assert self.rig.now < since + LONGEST_STANDSTILL_S, "a chat stands still"

    def check(self, station):
        self.assert_chats_advance()
        if self.rng.random() < CHECKED_SHARE:
            check_tables(station.dispatcher)
            its = station.dispatcher._tables
            for table in its.rows, its.calls, its.sums:
                before, self._sizes[table] = self._sizes.get(table, table.size), table.size
                self.met["growth"] += table.size > before
                self.met["shrinking"] += table.size < before
            for device in station.dispatcher._lease_manager.devices.values():
                self.met["reused seats"] += self._seated.get((station, device.seat), device) is not device
                self._seated[station, device.seat] = device

    def await_empty_tables(self, station):
        """A sum whose proofs never came may stay, though its device has claimed it elsewhere."""
        until = self.rig.now + self.rig.rules.proofs_timeout_s + 1
        while not is_empty(station.dispatcher):
            assert self.rig.now < until, "a slot is never freed"
            self.rig.run(0.5)

    def start_chat(self):
        rng = self.rng
        earlier = rng.choice(self.rig.replies) if self.rig.replies else None
        if earlier and rng.random() < 0.2:
            self.rig.chat(earlier.prompt, earlier.max_tokens, earlier.seed, model=earlier.model)
        else:
            prefix = earlier.prompt + earlier.tokens if earlier and rng.random() < 0.4 else []
            prompt = prefix + rng.choices(range(100), k=rng.randint(1, 20))
            self.rig.chat(prompt, rng.randint(1, 12), model=rng.choice(self.rig.models))

    def later(self, action, *arguments):
        self.rig.after(self.rng.choice([0.05, 1, LONGEST_FAULT_S]) * self.rng.random(), action, *arguments)

    def any_station(self):
        return self.rig.stations[self.rng.choice(self.rig.names)]

    def any_device(self):
        return self.rng.choice(self.rig.devices)

    def fault_crash(self):
        station = self.any_station()
        self.met += station.pieces_by_fate()
        self.rig.restart(station.name)
        self.rig.assert_acknowledged_is_durable()

    def fault_pause_dispatcher(self):
        station = self.any_station()
        station.pause()
        self.later(station.wake)

    def fault_cut_engines_link(self):
        station = self.any_station()
        station.detach()
        station.attach()

    def fault_pause_device(self):
        device = self.any_device()
        device.pause()
        self.later(device.wake)

    def fault_reorder_results(self):
        def let_go():
            self.rng.shuffle(device.withheld)
            device.let_go()

        device = self.any_device()
        device.withholds = lambda wants: self.rng.random() < 0.5
        self.later(let_go)

    def fault_duplicate(self):
        device = self.any_device()
        for frame in device.sent[-50:]:
            for wire in device.wires.values():
                if frame[0] == frames.RESULT:
                    wire.post(frame)
                elif frame[0] == frames.CLAIM:
                    wire.post(frames.pack_claim(frames.unpack_claim(frame)._replace(id=0)))

    def fault_hang_up(self):
        self.rng.choice(list(self.any_device().wires.values())).close()

    def fault_redial_in_a_crowd(self):
        for wire in self.any_station().wires:
            if self.rng.random() < 0.7:
                wire.close()

    def fault_decline(self):
        line = self.rng.choice(list(self.any_device().wires.values())).listener
        line._in_hand += MAX_CALLS_IN_HAND
        self.later(lambda: setattr(line, "_in_hand", line._in_hand - MAX_CALLS_IN_HAND))

    def fault_retire_pools(self):
        station = self.any_station()
        station.act(station.follow, self.rng.sample(self.rig.models, len(self.rig.models) - 1))
        self.later(station.act, station.follow, self.rig.models)

    def fault_revoke(self, device=None):
        def restore():
            device.slots = [(held.layer, name) for name, held in device.slice_cache.slices.items()]
            self.rig.grant(device)

        device = device or self.any_device()
        device.slots = device.slots[::2]
        self.rig.grant(device)
        self.later(restore)

    def fault_revoke_with_results_on_their_way(self):
        device = self.any_device()
        device.withholds = lambda wants: True
        self.rig.run(0.1, lambda: device.withheld)
        self.fault_revoke(device)
        device.let_go()

    def revoke_under_a_whole_row(self):
        """The random faults may never strike a device while its result is on the way."""
        for device in self.rig.devices:
            device.withholds = lambda wants: True
        prompt = self.rng.choices(range(100), k=20)  # A repeated one may need no device.
        self.rig.chat(prompt, model=self.rig.models[0])
        self.rig.run(0.1)
        for device in self.rig.devices:
            if device.withheld:
                self.fault_revoke(device)
            device.let_go()

    def fault_lie(self):
        liar, bit = self.rng.choice(self.liars), self.rng.getrandbits(20)
        lies = [
            self.lie_in_sums(liar, 1),
            self.lie_in_sums(liar, -(1 << 50)),
            lambda work, sums, proofs: (sums and flip_bit(sums, bit), proofs),
            lambda work, sums, proofs: (sums, flip_bit(proofs, bit)),
        ]
        liar.lie = self.rng.choice(lies)
        self.later(setattr, liar, "lie", None)

    def fault_new_liar(self):
        """The nearest of all, so that it gets sums and the engine runs ahead on them."""
        liar = self.rig.device(delay_s=0.6 * NEAR_S, model=self.rng.choice(self.rig.models))
        self.rig.after(0.3, setattr, liar, "lie", self.lie_in_sums(liar, 1))

    def lie_in_sums(self, liar, amount):
        return add_to_sums(
            amount, kinds=(SUMS, BOTH), hidden=next(iter(liar.slice_cache.slices.values())).hidden
        )

    def fault_store(self):
        store, delay = self.any_station().store, Delay()
        store.network = self.rng.choice([away, delay])
        self.later(setattr, store, "network", direct)
        self.later(delay.land)

    def fault_cancel(self):
        reply = self.rig.replies[-1]
        self.cancelled.append(reply)
        reply.stop_on(self.rig.engine, self.rig.now)


class ChainSimulation(Simulation):
    """Enough chats reply at once that the faults strike chains of drafts. Some of those come late."""

    def __init__(self, seed):
        def defer(offer):
            self.rig.after(self.rng.expovariate(200), offer)

        super().__init__(seed, Policy, Oracle(0.8, 0.8, defer, seed=seed))

    def start_chat(self):
        super().start_chat()
        for _ in range(8 - self.rig.engine.load().chats):
            self.rig.chat([self.rng.randrange(100)], self.rng.randint(10, 40), self.rng.getrandbits(32))

    def fault_stall_primary(self):
        self.rig.station.pause()
        self.rig.after(self.rng.uniform(0.3, 0.7), self.rig.station.wake)

    def fault_pause_most_devices(self):
        for device in self.rig.devices:
            if self.rng.random() < 0.8:
                device.pause()
                self.rig.after(self.rng.uniform(0.5, 2), device.wake)


class ShapesSimulation(Simulation):
    """Two versions at once, with 1 to 64 picks a row and up to 256 slices a layer."""

    SHAPES = (4, 1, 1, 16), (24, 2, 9, 48), (64, 16, 64, 32), (256, 1, 8, 64)

    def __init__(self, seed):
        pair = seed % 4, (seed + 1 + seed // 4 % 3) % 4
        super().__init__(seed, Policy, models=[shaped_toy(*self.SHAPES[at]) for at in pair])


class PublishingSimulation(Simulation):
    """Versions of other widths come and retire, while long chats crowd a small memory.

    One holder of each version is spared, and no dispatcher stays away, so chats must advance all the time.
    """

    KV_PAGES = 6
    fault_pause_dispatcher = fault_retire_pools = fault_redial_in_a_crowd = fault_crash = None

    def __init__(self, seed):
        models = [toy(), shaped_toy(*ShapesSimulation.SHAPES[0]), toy(1)]
        super().__init__(seed, Policy, models=models, kv_bytes=pages_bytes(self.KV_PAGES), promised_tokens=16)
        self.spared = [self.rig.device(delay_s=0.002, model=model) for model in models]
        self.serving, self.loaded, self.calm_since = models[0], set(models), self.rig.now

    def any_device(self):
        return self.rng.choice([device for device in self.rig.devices if device not in self.spared])

    def start_chat(self):
        rig, rng = self.rig, self.rng
        running = [reply for reply in rig.replies if not reply.done and reply not in self.cancelled]
        self.met["full memory"] += rig.engine.load().lacks_memory
        if rng.random() < 0.2:
            self.serving = rng.choice(rig.models)
        needed = {self.serving, *(reply.model for reply in running)}
        rig.engine.follow({model.version for model in needed}, rig.cells, 1, rig.now)
        for model in needed - self.loaded:
            rig.engine.add_version(Version(model, 1, ()))
            self.met["publishes"] += 1
        self.loaded = needed
        for _ in range(5 - len(running)):
            prompt = rng.choices(range(100), k=rng.choice([3, 60, 130]))
            rig.chat(prompt, rng.choice([5, 20, 90]), model=self.serving)


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        for simulation in Simulation, ChainSimulation, ShapesSimulation, PublishingSimulation:
            print(number, dict(simulation(number).play()), flush=True)
