"""A whole run on one machine: three coordinators and the load, each on a network host of its own."""

import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from checks import network, payer
from checks.coordinator import SHOAL, Coordinator
from checks.faults import Saboteur
from checks.findings import CALM_CHECKS, HARM_CHECKS, LIMP_CHECKS, MODEL_CHECKS, SIBLING_CHECKS, SURGE_CHECKS
from checks.fleet import CALM_END_MS, DROUGHT_MS, FIRST_DROUGHT_MS, ROOT, debts_folder
from checks.harms import Harms
from checks.layouts import DEFAULT_MODEL, LAYOUTS, MAIN, OTHER, model_of
from checks.network import Host
from checks.records import Death, Journal, Layout, Revocation, Unsought, now_ms
from checks.surges import Surges
from checks.verdict import version_of

CHECKS = [sys.executable, "-m", "checks"]
# When the first process of these namespaces ends, the kernel ends all the others.
PRIVATE = ["unshare", "--user", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
TOY = ["--layers", "3", "--experts", "32", "--experts-per-slice", "8"]
START_S, STORE_S = 120, 90
DEVICES_OUTLAST_S = 15
ROLLOUT_S = 25  # After the last fault.
SHORTEST_FAULT_S = 2
UNLIMITED = ["--chats", "0", "--requests-per-minute", "0"]
LEAST_CALM_S = 40  # For a fault to wear off, and a spell of greed to follow.
# Dealt by turns.
FAULTS = {
    "all": ("harm", "node", "node") * 2 + ("engines",),
    "all+limps": ("harm", "limp", "node", "node") * 2 + ("engines",),
    "limps": ("node", "limp"),
    "nodes": ("node",),
    "carriers": ("carrier", "node"),
    "trunks": ("trunk", "node"),
    "fronts": ("front", "node"),
    "harms": ("harm",),
    "surges": ("herd", "restarts"),
}


def model_folders(out: Path) -> list[Path]:
    """The default model's two versions, and then any other model."""
    first, second, other = (out / "models" / name for name in ("first", "second", OTHER))
    return [first, second, other] if other.exists() else [first, second]


class Run:
    def __init__(
        self, out: Path, seed: int, lease_s: float, settings: Sequence[str], toy: Sequence[str], layout: str
    ) -> None:
        self._toy = [*TOY, *toy]
        self._out, self._seed, self._lease_s, self._settings = out, seed, lease_s, settings
        self._site, self._models = out / "site", model_folders(out)
        self._models += [out / "models" / OTHER] * (OTHER in LAYOUTS[layout])
        network.start_router()
        self._coordinators = [Coordinator(Host(index), self._site / f"c{index}") for index in range(3)]
        self._urls = [each.url for each in self._coordinators]
        self._fleet_of = dict(zip(self._urls, LAYOUTS[layout], strict=True))
        self._wanted = {name: self._models[-1 if name == OTHER else 0] for name in LAYOUTS[layout]}
        self._publishing = {name: threading.Lock() for name in self._wanted}
        self._load, self._greed = Host(9), Host(8)
        self._surge_seeds = itertools.count(1000 * seed)

    def play(
        self, seconds: float, calm_s: float, fleet: str, faults: str, crowd: int, herd: int, jobs: bool
    ) -> None:
        turns = FAULTS[faults]
        counts = [
            f"fronts={2 if 'front' in turns else 1}",
            *["carriers=2", "porters=1"] * ("carrier" in turns),
        ]
        self._found_cluster(counts + ["engines=2", "shared_trunk=true"] * ("trunk" in turns))
        common = [*self._urls, "--seed", str(self._seed), "--out", str(self._out / "record")]
        models = [f"--model={model}" for model in self._models]
        lasting = [f"--seconds={seconds + calm_s + DEVICES_OUTLAST_S}", f"--lease-s={self._lease_s}"]
        load = [f"--seconds={seconds + calm_s}", f"--crowd={crowd}", *(["--jobs"] if jobs else [])]
        homes = [f"--home={name}" for name in self._wanted if len(self._wanted) > 1]
        load += [f"--name={name}" for name in (DEFAULT_MODEL, OTHER) if OTHER in self._wanted]
        blackout_in_s = seconds + DEVICES_OUTLAST_S - CALM_END_MS / 1000 - self._lease_s
        faults_s = blackout_in_s - 8
        more_s = min(faults_s + ROLLOUT_S - seconds - calm_s, DEVICES_OUTLAST_S)
        load += ["--awaited", version_of(self._models[1]), str(max(more_s, 0))]
        recorders = [
            self._on_load_host([*CHECKS, "devices", *common, *models, *lasting, *homes, f"--fleet={fleet}"]),
            self._on_load_host([*CHECKS, "clients", *common, *load]),
            subprocess.Popen(
                [*self._greed.enter, *CHECKS, "greed", *common, f"--seconds={seconds + calm_s}"], cwd=ROOT
            ),
        ]
        with Journal(self._out / "record" / "faults.log.gz") as journal:
            if calm_s < LEAST_CALM_S:
                journal.add(Unsought(CALM_CHECKS))
            if len(self._wanted) > 1:
                names = DEFAULT_MODEL, DEFAULT_MODEL, OTHER
                journal.add(
                    Layout(self._fleet_of, dict(zip(map(version_of, self._models), names, strict=False)))
                )
                journal.add(Unsought([] if OTHER in self._wanted else MODEL_CHECKS))
            self._sabotage(journal, turns, herd, time.monotonic() + faults_s)
            if any(recorder.wait() for recorder in recorders):
                raise RuntimeError("a recorder failed")
            for line in (line for each in self._coordinators for line in each.deaths()):
                journal.add(Death(line))

    def _found_cluster(self, counts: list[str]) -> None:
        for number, model in enumerate(self._models):
            _run([*SHOAL, "model", "toy", str(model), *self._toy, "--seed", str(2 * self._seed + number)])
        settings = ['dir="data"', "cores=2", *counts, "store_cache_gb=0.25"]
        settings += [f"lease_s={self._lease_s}", f"away_s={self._lease_s}", *self._settings]
        hosts = [each.host.address for each in self._coordinators]
        _run([*SHOAL, "init", str(self._site), *hosts, *(f"--set={each}" for each in settings)])
        os.environ["SHOAL_URL"], os.environ["SHOAL_CA"] = self._urls[0], str(self._site / "ca.pem")
        os.environ["SHOAL_ADMIN_KEY"] = (self._site / "admin.key").read_text().strip()
        for each in self._coordinators:
            if (fleet := self._fleet_of[each.url]) != MAIN:
                each.set("fleet", fleet)
                each.set("served_model_name", model_of(fleet))
            each.start("--bootstrap")
        until = time.monotonic() + START_S
        while not all(map(self._knows_all_fleets, self._coordinators)):
            time.sleep(0.2)
            if time.monotonic() > until:
                raise RuntimeError(f"the cluster did not start: see the logs in {self._site}")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: _run([*SHOAL, "model", "publish", *self._order(name)]), self._wanted))
        _run([*SHOAL, "keys", "volunteers", "--credit=1", *UNLIMITED, "--tokens-per-minute=0"])
        names = "check", "stranger", "former", "greedy", payer.ACCOUNT
        with ThreadPoolExecutor() as pool:
            keys = list(pool.map(_create_key, names))
        os.environ["CHECK_API_KEYS"], os.environ["CHECK_GREEDY_KEY"] = " ".join(keys[:3]), keys[3]
        os.environ["CHECK_PAYER_KEY"] = keys[4]

    def _knows_all_fleets(self, coordinator: Coordinator) -> bool:
        """The check also runs releases whose status lists none."""
        status = coordinator.status()
        return bool(status) and len(status.get("fleets", [MAIN])) == len(self._wanted)

    def _sabotage(self, journal: Journal, turns: Sequence[str], herd: int, until: float) -> None:
        began = time.monotonic()
        self._await_store()
        saboteur = Saboteur(self._coordinators, self._load, journal, self._seed)
        harms = Harms(self._coordinators, self._models, journal, self._seed, self._await_store)
        surges = Surges(self._coordinators, journal, self._seed, self._record_surge, self._await_store)
        if "harm" not in turns:
            journal.add(Unsought(HARM_CHECKS))
        if "limp" not in turns:
            journal.add(Unsought(LIMP_CHECKS))
        if "herd" not in turns:
            journal.add(Unsought(SURGE_CHECKS))
        if "front" not in turns:
            journal.add(Unsought(SIBLING_CHECKS))
        saboteur.snapshot_disks()
        self._revoke_a_key(journal)
        saboteur.crash_a_debtor(debts_folder(self._out / "record", self._seed))
        time.sleep(max(0, began + (FIRST_DROUGHT_MS + DROUGHT_MS / 2) / 1000 - time.monotonic()))
        has_published, kinds = False, itertools.cycle(turns)
        while (left_s := until - time.monotonic()) > SHORTEST_FAULT_S:
            if not has_published and (has_published := left_s < (until - began) * 0.6):
                self._publish_second()
            match next(kinds):
                case "harm":
                    harms.strike(left_s)
                case "engines":
                    saboteur.crash_engines_in_turn()
                case "front":
                    saboteur.lose_single_fronts()
                case "carrier":
                    saboteur.harm_carriers()
                case "trunk":
                    saboteur.harm_trunks()
                case "herd":
                    surges.send_herd(herd, left_s)
                case "restarts":
                    surges.restart_in_turn(left_s)
                case "limp":
                    saboteur.limp_in_turn()
                case _:
                    victim = saboteur.strike(left_s, self._await_store)
                    if victim and [*self._fleet_of.values()].count(fleet := self._fleet_of[victim.url]) == 1:
                        self._publish(fleet)  # No other coordinator of its fleet has the model's files.
        if not has_published:  # One fault took all the rest of the time.
            self._publish_second()

    def _publish_second(self) -> None:
        for fleet in self._wanted.keys() - {OTHER}:
            self._wanted[fleet] = self._models[1]
            self._publish(fleet)

    def _publish(self, fleet: str) -> None:
        """In the background, and after any earlier publish to that fleet."""

        def publish() -> None:
            with self._publishing[fleet]:
                self._on_load_host([*CHECKS, "publish", *self._order(fleet), *self._urls]).wait()

        threading.Thread(target=publish, daemon=True).start()

    def _order(self, fleet: str) -> list[str]:
        return [str(self._wanted[fleet]), *[f"--fleet={fleet}"] * (len(self._wanted) > 1)]

    def _revoke_a_key(self, journal: Journal) -> None:
        """After the snapshots, so that every old disk has the key still good."""
        until = time.monotonic() + STORE_S
        while subprocess.run([*SHOAL, "keys", "revoke", "former"], capture_output=True).returncode:
            if time.monotonic() > until:
                raise RuntimeError("a key could not be revoked")
        journal.add(Revocation(now_ms()))

    def _await_store(self) -> None:
        for each in self._coordinators:
            config = f"--config={each.config}"
            _run([*each.host.enter, *SHOAL, "store", "status", config, f"--wait={STORE_S}"])

    def _record_surge(self, host: Host, options: list[str]) -> subprocess.Popen[bytes]:
        command = [
            *CHECKS,
            "surge",
            *options,
            f"--seed={next(self._surge_seeds)}",
            f"--out={self._out / 'record'}",
        ]
        environment = os.environ | {"CHECK_SURGE_KEY": self._surge_key}
        return subprocess.Popen([*host.enter, *command], cwd=ROOT, stdin=subprocess.PIPE, env=environment)

    @cached_property
    def _surge_key(self) -> str:
        return _create_key("surge")

    def _on_load_host(self, command: list[str]) -> subprocess.Popen[bytes]:
        return subprocess.Popen([*self._load.enter, *command], cwd=ROOT, start_new_session=True)


def _create_key(name: str) -> str:
    return _run([*SHOAL, "keys", "create", name, *UNLIMITED]).strip()


def _run(command: list[str]) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=START_S).stdout
