from shoal.engine.version import Version
from shoal.model.toy import make_toy
from shoal.text.tokenizer import Text
from tests.model.grammars import grammar_of


def test_a_loaded_version_needs_none_of_its_files(tmp_path):
    model = make_toy(tmp_path / "toy", layers=1)
    tokens, version = Text(model).encode("the sea"), Version(model)
    for path in model.files.iterdir():
        path.unlink()
    version.vocabulary.check(grammar_of({"type": "string"}))
    assert version.vocabulary.text.encode("the sea") == tokens
