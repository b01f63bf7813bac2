"""hivemind's half of hivemind_peer.py, which runs this file with hivemind's own Python.

Both commands print their results on standard output, and go on until they are killed.
"""

import argparse
import asyncio
import itertools
import json
import threading
import time

import hivemind
import psutil
import torch
from hivemind.compression import serialize_torch_tensor
from hivemind.moe import Server, get_experts
from hivemind.moe.client.expert import expert_forward
from hivemind.moe.client.remote_expert_worker import RemoteExpertWorker

NO_OUTSIDE = {"nat_port_map": False, "auto_nat": False, "use_relay": False}
HANDLERS = 2


def serve(plan: dict) -> None:
    server = Server.create(
        expert_uids=plan["experts"],
        hidden_dim=plan["hidden"],
        optim_cls=None,
        num_handlers=HANDLERS,
        initial_peers=plan["peers"],
        start=True,
        **NO_OUTSIDE,
    )
    print(json.dumps(str(server.dht.get_visible_maddrs()[0])), flush=True)


def cpu_s() -> dict[str, float]:
    """Of this process, and of its DHT process and p2pd together."""
    helpers = psutil.Process().children(recursive=True)
    return {"caller": time.process_time(), "helpers": sum(sum(each.cpu_times()[:2]) for each in helpers)}


async def measure(experts: list, plan: dict, rows: int, in_flight: int) -> dict:
    """Through `expert_forward`, which is cheaper than the public `RemoteExpert`."""
    inputs = torch.randn(rows, plan["hidden"])
    targets = itertools.cycle([(expert.uid, expert.stub) for expert in experts])
    answered, sending = 0, True

    async def call() -> None:
        nonlocal answered
        while sending:
            uid, stub = next(targets)
            (outputs,) = await expert_forward(uid, [inputs], [serialize_torch_tensor(inputs)], stub)
            assert outputs.shape == inputs.shape
            answered += 1

    calling = asyncio.gather(*(call() for _ in range(in_flight)))
    await asyncio.sleep(plan["warm_up_s"])
    answered, before = 0, cpu_s()
    await asyncio.sleep(plan["seconds"])
    sample = {"rows": rows * answered, "cpu_s": {name: now - before[name] for name, now in cpu_s().items()}}
    sending = False
    await calling
    return sample


def call(plan: dict) -> None:
    dht = hivemind.DHT(initial_peers=plan["peers"], client_mode=True, start=True, **NO_OUTSIDE)
    while None in (experts := get_experts(dht, plan["experts"])):
        time.sleep(0.5)
    samples = [RemoteExpertWorker.run_coroutine(measure(experts, plan, *load)) for load in plan["loads"]]
    print(json.dumps(samples), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["serve", "call"])
    parser.add_argument("plan", type=json.loads)
    options = parser.parse_args()
    {"serve": serve, "call": call}[options.command](options.plan)
    threading.Event().wait()
