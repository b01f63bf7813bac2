"""Where a checkpoint's files are, and which of them `transformers` would take the weights from."""

import contextlib
import fnmatch
import hashlib
import json
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath
from typing import Any, TypeVar

import huggingface_hub
import msgspec

from shoal.errors import BadInput
from shoal.importing.tiktoken import RANKS_FILE

Parsed = TypeVar("Parsed")

_SINGLE_FILE = "model.safetensors"
_INDEX_FILE = "model.safetensors.index.json"
_SMALL_FILES = ["*.json", "*.jinja", RANKS_FILE]
_DOWNLOADS_AT_ONCE = 4
QUESTION_S = 30.0


class Index(msgspec.Struct):
    weight_map: dict[str, str]  # The shard of each tensor.
    metadata: dict[str, Any] = {}


class FolderSource:
    """A checkpoint in a folder."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.name = folder.resolve().name

    def stamp(self) -> str:
        """Changes whenever the checkpoint does."""
        return folder_stamp(self.folder)

    def has(self, name: str) -> bool:
        return (self.folder / name).is_file()

    def is_here(self, shard: str) -> bool:
        return True

    def path(self, shard: str) -> Path:
        return self.folder / shard

    def fetch(self, shards: Iterable[str]) -> None:
        """Makes sure that they are here."""

    def discard(self, shards: Iterable[str]) -> None:
        """They won't be read again."""

    def weight_files(self, chosen: str | None) -> tuple[list[str], Index]:
        """In the order of loading, and their index. `chosen` is the config's `transformers_weights`."""
        if self.has("adapter_config.json"):
            raise BadInput("the checkpoint has an adapter, in adapter_config.json: merge it, or remove it")
        candidates = [_inside(chosen)] if chosen else [_SINGLE_FILE, _INDEX_FILE]
        name = next(filter(self.has, candidates), None)
        if name is None:
            raise BadInput(f"the checkpoint has no {' or '.join(candidates)}")
        if not name.endswith(".json"):
            return [name], Index({})
        index = read_json(self.folder / name, Index)
        return sorted(map(_inside, set(index.weight_map.values()))), index


def cached_commits(name: str) -> list[str]:
    """Those of which the hub's cache has some files."""
    cache = Path(huggingface_hub.constants.HF_HUB_CACHE) / f"models--{name.replace('/', '--')}"
    return sorted(path.name for path in cache.glob("snapshots/*"))


class HubSource(FolderSource):
    """A checkpoint on Hugging Face. Shards that are not in its cache go to `scratch`, a few at a time."""

    def __init__(self, name: str, scratch: Path, commit: str | None = None) -> None:
        self.name = name
        with _asking(self.name):
            # Not `snapshot_download`: after an error, that returns whatever part the cache has.
            # Nor `list_repo_files`, which takes no time limit.
            info = huggingface_hub.model_info(name, revision=commit, timeout=QUESTION_S)
            self._commit, self._listed = commit or info.sha, {file.rfilename for file in info.siblings or []}
            self.folder = self._cache("config.json").parent
            for pattern in _SMALL_FILES:
                for file in fnmatch.filter(self._listed, pattern):
                    self._cache(file)
        self._scratch = scratch / self.folder.name  # By commit: a killed import may have left another's.

    def stamp(self) -> str:
        return f"{self.name} {self.folder.name}"

    def has(self, name: str) -> bool:
        """A checkpoint in one file comes whole, so it may as well stay in the cache."""
        if name in self._listed:
            with _asking(self.name):
                self._cache(name)
        return name in self._listed

    def _cache(self, file: str) -> Path:
        return Path(huggingface_hub.hf_hub_download(self.name, file, revision=self._commit))

    def is_here(self, shard: str) -> bool:
        return self.path(shard).is_file()

    def path(self, shard: str) -> Path:
        cached = self.folder / shard
        return cached if cached.is_file() else self._scratch / shard

    def fetch(self, shards: Iterable[str]) -> None:
        def download(shard: str) -> None:
            huggingface_hub.hf_hub_download(
                self.name, shard, revision=self.folder.name, local_dir=self._scratch
            )

        with _asking(self.name), ThreadPoolExecutor(_DOWNLOADS_AT_ONCE) as pool:
            list(pool.map(download, [shard for shard in shards if not self.is_here(shard)]))

    def discard(self, shards: Iterable[str]) -> None:
        for shard in shards:
            (self._scratch / shard).unlink(missing_ok=True)


@contextlib.contextmanager
def _asking(name: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # Its HTTP library's errors come through too, and share no base.
        cause = str(error).strip().partition("\n")[0]
        raise BadInput(f"{name} is not a folder, and Hugging Face did not supply it: {cause}") from None


def folder_stamp(folder: Path) -> str:
    """Of the files that an import may read. A change time, unlike a modification time, can't be set back."""
    paths = {path for pattern in (*_SMALL_FILES, "*.safetensors") for path in folder.glob(pattern)}
    paths.update(folder.glob("additional_chat_templates/*.jinja"))
    with contextlib.suppress(BadInput):  # The import will say what is wrong.
        chosen = read_json(folder / "config.json", dict[str, Any]).get("transformers_weights")
        paths.update(folder / shard for shard in FolderSource(folder).weight_files(chosen)[0])
    digest = hashlib.sha256()
    for path in sorted(filter(Path.is_file, paths)):
        status = path.stat()
        facts = (
            path.relative_to(folder),
            path.resolve(),
            status.st_size,
            status.st_mtime_ns,
            status.st_ctime_ns,
        )
        digest.update(repr(facts).encode())
    return digest.hexdigest()


def read_json(path: Path, kind: type[Parsed]) -> Parsed:
    try:
        return msgspec.convert(json.loads(path.read_bytes()), kind)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None


def _inside(name: object) -> str:
    if not isinstance(name, str) or name.startswith("/") or ".." in PurePosixPath(name).parts:
        raise BadInput(f"the checkpoint names a file outside its folder: {name}")
    return name
