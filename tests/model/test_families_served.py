"""Tiny quantized checkpoints of the large families, from their folders to calls through a cluster."""

import json
import re
import subprocess
from functools import partial

import openai
import pytest
from tokenizers import Tokenizer

from shoal.api.request import parse_request
from shoal.deploy.local import SHOAL
from shoal.importing import import_model
from shoal.text.request import resolve
from shoal.text.tokenizer import Text
from tests.clusters import Cluster
from tests.model import test_kimi, test_parameters
from tests.model.checkpoints import FAMILIES, SPARSE_FAMILIES, make_checkpoint
from tests.model.test_four_bits import INT4, NVFP4, store_in_four_bits
from tests.model.test_fp8 import store_as
from tests.model.test_tagged_calls import FORMS

ARGUMENTS = {"s": '"a"\n7', "n": 65}


def body(most, strict=True):
    parameters = {"properties": {"s": {"type": "string"}, "n": {"type": "integer", "maximum": most}}}
    tools = [{"type": "function", "function": {"name": "f", "parameters": parameters, "strict": strict}}]
    sampling = {"seed": 1, "temperature": 0, "max_tokens": 200}
    return {"model": "any", "messages": [{"role": "user", "content": "Go."}], "tools": tools, **sampling}


def make_with(settings, template, folder, marks=()):
    peer, _ = make_checkpoint(folder, settings | {"max_position_embeddings": 2048})
    (folder / "chat_template.jinja").write_text(template)
    tokenizer = Tokenizer.from_file(str(folder / "tokenizer.json"))
    tokenizer.add_special_tokens(list(marks))
    tokenizer.save(str(folder / "tokenizer.json"))
    return peer


# Without its instructions, which would make the teaching ten times as long.
SHORT_DSML = re.sub("## Tools.*?<functions>", "", FORMS["deepseek"].template, flags=re.DOTALL)
GLM_MARKS = [f"<{slash}{tag}>" for slash in ("", "/") for tag in ("tool_call", "arg_key", "arg_value")]
# Each is made, stored, and taught a reply. Those with an indexer choose among some of a prompt's positions.
SERVED = {
    "qwen3-coder": (
        partial(make_with, FAMILIES["qwen with yarn"], test_parameters.CODER),
        partial(store_as, "compressed channels"),
        test_parameters.call(**ARGUMENTS),
    ),
    "kimi-k2": (
        test_kimi.make_kimi,
        partial(store_as, "blocks"),
        test_kimi.BEGIN + test_kimi.call("f:0", json.dumps(ARGUMENTS)) + test_kimi.END,
    ),
    "deepseek-v3.2": (
        partial(make_with, SPARSE_FAMILIES["deepseek"] | {"index_topk": 224}, SHORT_DSML, marks=["｜DSML｜"]),
        partial(store_as, "blocks"),
        FORMS["deepseek"](**ARGUMENTS),
    ),
    "glm-5": (
        partial(
            make_with,
            SPARSE_FAMILIES["glm that reuses choices"] | {"index_topk": 192},
            FORMS["glm-5"].template,
            marks=GLM_MARKS,
        ),
        partial(store_in_four_bits, settings=INT4),
        FORMS["glm-5"](**ARGUMENTS),
    ),
    "glm-4.5": (
        partial(make_with, FAMILIES["glm with biases and norms"], FORMS["glm-4.5"].template, marks=GLM_MARKS),
        partial(store_in_four_bits, settings=NVFP4),
        FORMS["glm-4.5"](**ARGUMENTS),
    ),
    "minimax-m2": (
        partial(make_with, FAMILIES["minimax"], FORMS["minimax"].template),
        partial(store_as, "blocks"),
        FORMS["minimax"](**ARGUMENTS),
    ),
}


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
@pytest.mark.parametrize(("make", "store", "reply"), SERVED.values(), ids=SERVED)
def test_its_call_is_streamed_as_the_reference_gives_it(tmp_path, make, store, reply):
    peer = make(folder := tmp_path / "checkpoint")
    teach(peer, import_model(folder, tmp_path / "untaught"), reply)
    config = (folder / "config.json").read_bytes()
    peer.save_pretrained(folder)
    (folder / "config.json").write_bytes(config)
    store(folder)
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
