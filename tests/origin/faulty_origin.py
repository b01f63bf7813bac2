"""An origin whose machine computes wrong check keys, if it is the second coordinator's."""

from shoal.model.experts import proof
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import view_tensors
from shoal.origin import service
from shoal.process.role import run_role

make_keys = Checker.make_keys


def make_wrong_keys(checker, loaded):
    keys = bytearray(make_keys(checker, loaded))
    wrong = view_tensors(keys)["gate_up_keys"]
    wrong[:] = (wrong + 1) % proof.P
    return bytes(keys)


async def main(role):
    if role.settings.name == "c1":
        Checker.make_keys = make_wrong_keys
    await service.main(role)


if __name__ == "__main__":
    run_role("origin", main)
