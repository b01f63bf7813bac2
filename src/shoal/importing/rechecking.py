"""Whether an earlier importer read a checkpoint as this one does."""

import contextlib
import datetime
import hashlib
import shutil
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.importing.chat import read_chat, read_tokenizer
from shoal.importing.checkpoint import Checkpoint
from shoal.importing.generation import DEFAULT_MAX_TOKENS, read_generation
from shoal.importing.rechecking_weights import has_weights_of
from shoal.importing.source import FolderSource, HubSource, cached_commits
from shoal.model.format import Model
from shoal.model.trunk.weights import load_ends

_EARLIER_MAX_TOKENS = 1024  # Shoal's own choice in 0.2, and so no misreading.
_ROUNDING = 1e-5  # Earlier releases' RoPE tables depended on the processor.


def was_read_right(model: Model, source: str) -> bool:
    """An import doesn't say which commit it is of, so any will do. The hub must say what files each has."""
    if Path(source).is_dir():
        return _agrees(model, FolderSource(Path(source)))
    place = model.files.parent
    scratch = place.with_name(f".{place.name}.check")  # For a few shards at a time.
    try:
        return _agrees_with_a_commit(model, source, scratch)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)


def _agrees_with_a_commit(model: Model, source: str, scratch: Path) -> bool:
    latest = HubSource(source, scratch)
    for commit in set(cached_commits(source)) - {latest.folder.name}:
        earlier = None
        with contextlib.suppress(BadInput):  # The hub may no longer have it.
            if _has_settings_of(model, found := HubSource(source, scratch, commit)):
                earlier = found
        if earlier and has_weights_of(model, Checkpoint(earlier)):
            return True
    return _agrees(model, latest)


def _agrees(model: Model, source: FolderSource) -> bool:
    return _has_settings_of(model, source) and has_weights_of(model, Checkpoint(source))


def _has_settings_of(model: Model, source: FolderSource) -> bool:
    manifest, config = model.manifest, Checkpoint(source).config
    tokenizer, tokenizer_file = read_tokenizer(source.folder, config.architecture.vocab)
    chat = read_chat(source.folder, datetime.date.fromisoformat(manifest.chat.date), config.template)
    stop_tokens, max_tokens, sampling = read_generation(source.folder, tokenizer, chat)
    lengths = {max_tokens, _EARLIER_MAX_TOKENS} if max_tokens == DEFAULT_MAX_TOKENS else {max_tokens}
    shape = replace(config.architecture, draft_layers=manifest.architecture.draft_layers)
    return (
        (shape, chat) == (manifest.architecture, manifest.chat)
        and hashlib.sha256(tokenizer_file).hexdigest() == manifest.tokenizer.hash
        and (stop_tokens, sampling) == (manifest.stop_tokens, manifest.sampling_defaults)
        and manifest.default_max_tokens in lengths
        and np.abs(load_ends(model.files / manifest.ends.hash, shape).rope - config.rope()).max() <= _ROUNDING
    )
