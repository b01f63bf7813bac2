"""Files as people save them give the clean one's result, and a refusal is short whatever it quotes."""

import gzip
import json

import pytest

from shoal.config.secrets import read_private
from shoal.config.settings import load_settings
from shoal.errors import BadInput
from shoal.lab.scenario import load_scenario
from shoal.text.fields import decode_body
from tests.cli.test_mistakes import SMOKE, shoal
from tests.model.checkpoints import COMMON, QWEN
from tests.model.test_tools import toy  # noqa: F401

BODY = {"messages": [{"role": "user", "content": 'é🐟 "}]\\'}], "seed": 1, "max_tokens": 2}
LINE = json.dumps(BODY, ensure_ascii=False)
ENCODINGS = ["utf-8", "utf-8-sig", "utf-16", "utf-16-be", "utf-32"]


@pytest.mark.parametrize("encoding", ENCODINGS)
async def test_the_reference_reads_requests_in_any_layout(toy, encoding):  # noqa: F811
    layouts = [LINE, *(json.dumps(BODY, indent=each) for each in (0, 2, "\t")), LINE.replace(', "s', ',\n"s')]
    saved = "\n".join(layouts).replace("\n", "\r\n").encode(encoding)
    results = [await shoal("reference", toy.files.parent, input=each) for each in (LINE, saved)]
    (clean,), read = (
        [json.loads(line)["shoal"]["logits_digest"] for line in each.stdout.splitlines()] for each in results
    )
    assert read == [clean] * len(layouts)


@pytest.mark.parametrize(
    ("saved", "cause"),
    [
        (f'{LINE}\n{{"a": "'.encode() + b'\xe9"}', "line 2 is not text in UTF-8 or UTF-16"),
        (gzip.compress(LINE.encode(), mtime=0), "line 1 is not text"),
        (
            f"\n{LINE[:-1]}\n{LINE}".encode(),
            "line 2: the body is not a JSON object: Input data was truncated",
        ),
        (json.dumps([BODY], indent=2).encode(), "got `array`"),
        (b"{\n" + b'"a": 1,\n' * 200_000, "line 1: the body is larger"),
    ],
    ids=range(5),
)
async def test_the_reference_names_what_else_it_was_given(toy, saved, cause):  # noqa: F811
    result = await shoal("reference", toy.files.parent, input=saved)
    assert result.exit_code == 2 and cause in result.stderr


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_settings_scenarios_and_keys_are_read_in_any_of_them(tmp_path, encoding):
    path = tmp_path / "file.toml"
    path.write_text('name = "a"\ndir = "données"\nsecret_file = "secret"\n', encoding)
    assert load_settings(path).dir == tmp_path / "données"
    path.write_text(SMOKE.read_text(), encoding)
    assert load_scenario(path) == load_scenario(SMOKE)
    path.write_text("key\r\n", encoding)
    path.chmod(0o600)
    assert read_private(path) == "key"


@pytest.mark.parametrize(("encoding", "cause"), [("utf-16", "UTF-16"), ("utf-8-sig", "byte order mark")])
def test_a_body_in_another_encoding_is_told_so(encoding, cause):
    with pytest.raises(BadInput, match=cause):
        decode_body(LINE.encode(encoding))


async def test_a_refusal_quotes_only_the_ends_of_a_long_input(tmp_path):
    config = COMMON | QWEN | {"transformers_weights": "../" * 9999}
    (tmp_path / "config.json").write_text(json.dumps(config))
    result = await shoal("model", "import", tmp_path, tmp_path / "model")
    assert "outside its folder" in result.stderr and len(result.stderr) < 1000
