"""Leases, results and credit under random faults. For more seeds than the tests play:

python -m tests.promises.simulation FIRST_SEED LAST_SEED
"""

import sys
from collections import Counter

from shoal.dispatch.planning.policy import Policy
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy
from shoal.wire import frames
from tests.engine.drafters import Oracle
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig
from tests.promises.toys import SLICES
from tests.promises.wires import LEASE_S
from tests.store.fakes import Delay, away, direct

FAULTS = 30
LONGEST_FAULT_S = 1.5 * LEASE_S


class Simulation:
    def __init__(self, seed, policy=None, drafter=None):
        self.rig = rig = Rig(3, policy or (Policy if seed % 3 else WholeProofPolicy), seed, drafter=drafter)
        self.rng, self.cancelled, self.pieces = rig.rng, [], Counter()
        self.honest = [rig.device(delay_s=0.002), rig.device([0, 1], 0.005), *rig.phones()]
        self.liars = [rig.device(), rig.device(), rig.device(self.rng.sample(range(SLICES), 2))]

    def play(self):
        """The rig itself checks the fence on every result. Returns how many pieces met each fate."""
        rig, rng = self.rig, self.rng
        faults = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        rig.warm_up()
        for _ in range(FAULTS):
            self.start_chat()
            rig.run(rng.expovariate(30))
            rng.choice(faults)()
            rig.run(rng.expovariate(3))
        rig.run(LONGEST_FAULT_S + 2)
        rig.finish(*(reply for reply in rig.replies if reply not in self.cancelled))
        for reply in self.cancelled:
            reply.assert_exact_so_far()
        rig.settle()
        assert not rig.engine.load().chats
        for station in rig.stations.values():
            assert not any(map(station.barred_s, self.honest))
            assert not station.jobs
            self.pieces += station.pieces_by_fate()
        kept_drafts = rig.engine.metrics()["drafts_kept_total"]
        return self.pieces + Counter(rollbacks=rig.rollbacks, drafts=kept_drafts)

    def start_chat(self):
        rng = self.rng
        earlier = rng.choice(self.rig.replies) if self.rig.replies else None
        if earlier and rng.random() < 0.2:
            self.rig.chat(earlier.prompt, earlier.max_tokens, earlier.seed)
        else:
            prefix = earlier.prompt + earlier.tokens if earlier and rng.random() < 0.4 else []
            self.rig.chat(prefix + rng.choices(range(100), k=rng.randint(1, 20)), rng.randint(1, 12))

    def later(self, action, *arguments):
        self.rig.after(self.rng.choice([0.05, 1, LONGEST_FAULT_S]) * self.rng.random(), action, *arguments)

    def any_station(self):
        return self.rig.stations[self.rng.choice(self.rig.names)]

    def any_device(self):
        return self.rng.choice(self.rig.devices)

    def fault_crash(self):
        station = self.any_station()
        self.pieces += station.pieces_by_fate()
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

    def fault_revoke(self):
        def restore():
            device.slots = [(held.layer, name) for name, held in device.shelf.slices.items()]
            self.rig.grant(device)

        device = self.any_device()
        device.slots = device.slots[::2]
        self.rig.grant(device)
        self.later(restore)

    def fault_lie(self):
        liar, bit = self.rng.choice(self.liars), self.rng.getrandbits(20)
        lies = [
            add_to_sums(1),
            add_to_sums(-(1 << 50)),
            lambda work, sums, proofs: (sums and flip_bit(sums, bit), proofs),
            lambda work, sums, proofs: (sums, flip_bit(proofs, bit)),
        ]
        liar.lie = self.rng.choice(lies)
        self.later(setattr, liar, "lie", None)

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


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        for simulation in Simulation, ChainSimulation:
            print(number, dict(simulation(number).play()), flush=True)
