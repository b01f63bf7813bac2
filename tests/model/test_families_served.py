"""Tiny FP8 checkpoints of Qwen3-Coder and Kimi K2, from their folders to calls through a cluster."""

import json
import subprocess

import openai
import pytest

from shoal.api.request import parse_request
from shoal.deploy.local import SHOAL
from shoal.model.importing import import_model
from shoal.model.text.request import resolve
from shoal.model.text.tokenizer import Text
from tests.clusters import Cluster
from tests.model import test_kimi, test_parameters
from tests.model.checkpoints import FAMILIES, make_checkpoint
from tests.model.test_fp8 import store_as

ARGUMENTS = {"s": '"a"\n7', "n": 65}


def body(most, strict=True):
    parameters = {"properties": {"s": {"type": "string"}, "n": {"type": "integer", "maximum": most}}}
    tools = [{"type": "function", "function": {"name": "f", "parameters": parameters, "strict": strict}}]
    sampling = {"seed": 1, "temperature": 0, "max_tokens": 200}
    return {"model": "any", "messages": [{"role": "user", "content": "Go."}], "tools": tools, **sampling}


def make_coder(folder):
    peer, _ = make_checkpoint(folder, FAMILIES["qwen with yarn"])
    (folder / "chat_template.jinja").write_text(test_parameters.CODER)
    return peer


def teach(peer, model, reply):
    """Random weights would never finish a call, so they learn this one by heart."""
    import torch

    text, optimizer = Text(model), torch.optim.Adam(peer.parameters(), 3e-3)
    wanted = [*text.encode_rendered(reply), model.manifest.stop_tokens[-1]]
    for most in [99, 50] * 25:
        prompt = resolve(parse_request(json.dumps(body(most)).encode(), "chat"), text, model).prompt
        peer(
            torch.tensor([prompt + wanted]), labels=torch.tensor([[-100] * len(prompt) + wanted])
        ).loss.backward()
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("make", "layout", "reply"),
    [
        (make_coder, "compressed channels", test_parameters.call(**ARGUMENTS)),
        (
            test_kimi.make_kimi,
            "blocks",
            test_kimi.BEGIN + test_kimi.call("f:0", json.dumps(ARGUMENTS)) + test_kimi.END,
        ),
    ],
    ids=["qwen3-coder", "kimi-k2"],
)
def test_its_call_is_streamed_as_the_reference_gives_it(tmp_path, make, layout, reply):
    peer = make(folder := tmp_path / "checkpoint")
    teach(peer, import_model(folder, tmp_path / "untaught"), reply)
    config = (folder / "config.json").read_bytes()
    peer.save_pretrained(folder)
    (folder / "config.json").write_bytes(config)
    store_as(layout, folder)
    with Cluster(tmp_path / "up", "--model", folder, "--workers", 2) as cluster:
        completions = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="none").chat.completions
        chunks = list(completions.create(**body(99), stream=True))
        whole = completions.create(**body(99))
        with pytest.raises(openai.UnprocessableEntityError, match="'n' in its call of 'f'"):
            completions.create(**body(50))
        (unchecked,) = completions.create(**body(50, strict=False)).choices[0].message.tool_calls
    assert unchecked.function.arguments == json.dumps(ARGUMENTS)
    pieces = [call.function.arguments for each in chunks for call in each.choices[0].delta.tool_calls or []]
    assert (
        "".join(pieces) == whole.choices[0].message.tool_calls[0].function.arguments == json.dumps(ARGUMENTS)
    )
    record = json.dumps({"request": body(99), "response": whole.to_dict()})
    subprocess.run([*SHOAL, "reference", "--check", cluster.model_dir], input=record.encode(), check=True)
