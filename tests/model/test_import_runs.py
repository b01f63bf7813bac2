"""Imports that are killed, short of disk, fed by a hub, or asked for again."""

import asyncio
import contextlib
import datetime
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import httpx2
import huggingface_hub
import pytest
from obstore.store import S3Store

from shoal.deploy.local import SHOAL
from shoal.errors import BadInput
from shoal.importing import find_or_import, import_model, importer
from shoal.importing.calibration import calibrate
from shoal.importing.checkpoint import Checkpoint
from shoal.importing.families import Config
from shoal.model.format import Model
from shoal.model.picks import read_slice_picks
from shoal.model.slice_store import SliceStore
from tests.model.checkpoints import DEEPSEEK, edit_json, make_checkpoint
from tests.slice_stores import KEY, KEY_ID, seaweedfs

SAME = {"name": "tiny", "date": datetime.date(2030, 2, 3)}
SAME_OPTIONS = ["--name", "tiny", "--date", "2030-02-03"]
KILLED_AT_THE_THIRD_LAYER = """
import os, sys
from shoal.importing import calibration, import_model
fit = calibration.Calibration.fit
def fit_once(*given):
    calibration.Calibration.fit = lambda *_: os.kill(os.getpid(), 9)
    return fit(*given)
calibration.Calibration.fit = fit_once
import_model(*sys.argv[1:3], upload="".join(sys.argv[3:]))
"""


@pytest.fixture(scope="module")
def deepseek(tmp_path_factory):
    folder = tmp_path_factory.mktemp("deepseek")
    make_checkpoint(folder, DEEPSEEK | {"num_hidden_layers": 8}, "float32")
    return folder


@pytest.fixture
def opened(monkeypatch):
    """The parts of checkpoints that imports read."""
    parts, real_open = [], Checkpoint.open
    monkeypatch.setattr(Checkpoint, "open", lambda self, part: parts.append(part) or real_open(self, part))
    return parts


def flip_a_late_bit(folder):
    """In a weight, leaving the file's size and modification time as they were."""
    path = min(folder.glob("*.safetensors"))
    before, data = path.stat(), bytearray(path.read_bytes())
    data[-1] ^= 0x80
    path.write_bytes(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize(("meanwhile", "first_part"), [("nothing", 3), ("damage", 0), ("new weights", 0)])
def test_a_killed_import_resumes_to_the_same_version(deepseek, tmp_path, opened, meanwhile, first_part):
    source, out = shutil.copytree(deepseek, tmp_path / "source"), tmp_path / "model"
    killed = subprocess.run([sys.executable, "-c", KILLED_AT_THE_THIRD_LAYER, source, out])
    assert killed.returncode == -signal.SIGKILL
    if meanwhile == "damage":
        max((out / "files").iterdir(), key=lambda path: path.stat().st_size).write_bytes(b"")
    elif meanwhile == "new weights":
        flip_a_late_bit(source)
    resumed = import_model(source, out, **SAME)
    assert opened == list(range(first_part, 9))
    assert resumed.version == import_model(source, tmp_path / "whole", **SAME).version
    counted = read_slice_picks(resumed)
    calibrate(resumed)
    assert counted and counted == read_slice_picks(resumed)
    assert {path.name for path in out.rglob("*")} == {
        "manifest.json",
        "picks.json",
        "files",
        *resumed.manifest.files(),
    }


def test_an_import_moves_each_layer_to_a_store_and_resumes(deepseek, tmp_path, opened, monkeypatch):
    whole, out, target = import_model(deepseek, tmp_path / "whole", **SAME), tmp_path / "model", "s3://models"
    slices = whole.manifest.slices_by_hash()
    with seaweedfs(tmp_path / "store", monkeypatch) as (url, _):
        with monkeypatch.context() as patch, pytest.raises(BadInput, match=r"will resume it.*403"):
            patch.setenv("AWS_SECRET_ACCESS_KEY", "another")
            import_model(deepseek, tmp_path / "refused", upload=target)
        for loses_a_slice, first_part in (True, 2), (False, 3):
            shutil.rmtree(out, ignore_errors=True)
            killed = subprocess.run([sys.executable, "-c", KILLED_AT_THE_THIRD_LAYER, deepseek, out, target])
            assert killed.returncode == -signal.SIGKILL
            assert {slices[path.name].layer for path in out.rglob("*") if path.name in slices} == {1}
            if loses_a_slice:
                keys = {"access_key_id": KEY_ID, "secret_access_key": KEY}
                bucket = S3Store("models", client_options={"allow_http": True}, **keys)
                bucket.delete(whole.manifest.slices[0][0].hash)
            opened.clear()
            assert import_model(deepseek, out, upload=target, **SAME).version == whole.version
            assert opened == list(range(first_part, 9))
            assert {path.name for path in (out / "files").iterdir()} == whole.manifest.files().keys() - slices
            for info in slices.values():
                assert asyncio.run(SliceStore(url).read(info))[:] == whole.read(info.hash)


def test_a_refused_key_costs_no_finished_layer(deepseek, tmp_path, opened, monkeypatch):
    out, target = tmp_path / "model", "s3://models"
    with seaweedfs(tmp_path / "store", monkeypatch):
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr("shoal.importing.importer.write_picks", Mock(side_effect=KeyboardInterrupt))
            import_model(deepseek, out, upload=target)
        with monkeypatch.context() as patch, pytest.raises(BadInput, match="will resume it"):
            patch.setenv("AWS_SECRET_ACCESS_KEY", "another")
            import_model(deepseek, out, upload=target)
        opened.clear()
        import_model(deepseek, out, upload=target)
    assert not opened


@pytest.mark.parametrize("is_finished", [False, True])
def test_an_earlier_releases_wrong_theta_is_not_kept(deepseek, tmp_path, monkeypatch, is_finished):
    source, rope = shutil.copytree(deepseek, tmp_path / "source"), Config.rope
    config = source / "config.json"
    edit_json(config, rope_scaling=json.loads(config.read_text())["rope_parameters"])
    with monkeypatch.context() as earlier, contextlib.suppress(KeyboardInterrupt):
        earlier.setattr(importer, "IMPORTER_GENERATION", 0)
        earlier.setattr(Config, "rope", lambda self: rope(self._replace(rope_theta=7.0)))
        if not is_finished:
            earlier.setattr("shoal.importing.importer.write_picks", Mock(side_effect=KeyboardInterrupt))
        find_or_import(str(source), tmp_path / "old", print)
    again, fresh = (
        Model.open(find_or_import(str(source), tmp_path / name, print)) for name in ("old", "new")
    )
    assert again.manifest.files() == fresh.manifest.files()


def import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch):
    snapshot = shutil.copytree(deepseek, tmp_path / "hub" / "models--sea--tiny" / "snapshots" / Hub.COMMIT)
    config, rope = snapshot / "config.json", Config.rope
    edit_json(config, rope_scaling=json.loads(config.read_text())["rope_parameters"])
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    info = Mock(sha=Hub.COMMIT, siblings=[Mock(rfilename=each.name) for each in snapshot.iterdir()])
    monkeypatch.setattr(huggingface_hub, "model_info", Mock(return_value=info))
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", lambda _, file, **__: snapshot / file)
    with monkeypatch.context() as earlier:
        earlier.setattr(Config, "rope", lambda self: rope(self._replace(rope_theta=7.0)))
        (find_or_import("sea/tiny", tmp_path / "old", print) / "importer.stamp").unlink()


def test_a_names_wrong_theta_is_not_kept_either(deepseek, tmp_path, monkeypatch):
    import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    fresh, said = Model.open(find_or_import("sea/tiny", tmp_path / "new", print)), []
    for _ in range(2):
        again = Model.open(find_or_import("sea/tiny", tmp_path / "old", said.append))
        assert (again.manifest.files(), said) == (fresh.manifest.files(), ["Importing sea/tiny"])


def test_a_names_wrong_theta_is_not_kept_once_the_hubs_cache_is_empty(deepseek, tmp_path, monkeypatch):
    import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "empty"))
    again, fresh = (Model.open(find_or_import("sea/tiny", tmp_path / name, print)) for name in ("old", "new"))
    assert again.manifest.files() == fresh.manifest.files()


def test_the_disk_is_checked_first(deepseek, tmp_path, opened, monkeypatch):
    size_bytes = sum(import_model(deepseek, tmp_path / "whole").manifest.files().values())
    usage = shutil.disk_usage(tmp_path)
    opened.clear()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=size_bytes * 0.7))
    with pytest.raises(BadInput, match=r"needs .* GB are free"):
        import_model(deepseek, tmp_path / "model")
    assert not opened
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=size_bytes * 1.1))
    import_model(deepseek, tmp_path / "model")


def test_a_checkpoint_that_changes_during_its_import_is_refused(checkpoint, tmp_path, monkeypatch):
    monkeypatch.setattr(Checkpoint, "open", lambda _, part: part == 2 and flip_a_late_bit(checkpoint))
    with pytest.raises(BadInput, match="changed during the import"):
        import_model(checkpoint, tmp_path / "model")


def test_an_import_is_reused_until_its_checkpoint_changes(checkpoint, tmp_path, monkeypatch):
    said = []

    def version(source="checkpoint"):
        return Model.open(find_or_import(source, tmp_path / "imports", said.append)).version

    monkeypatch.chdir(tmp_path)
    seen = [version()]
    assert version() == seen[0] and len(said) == 1
    (checkpoint / "config.json").touch()
    assert version() == seen[0]
    for change in (
        lambda: flip_a_late_bit(checkpoint),
        lambda: edit_json(checkpoint / "config.json", rms_norm_eps=0.01),
        lambda: (checkpoint / "chat_template.jinja").unlink(),
    ):
        change()
        assert version() not in seen
        seen.append(version())
    flip_a_late_bit(shutil.copytree(checkpoint, tmp_path / "elsewhere" / "checkpoint"))
    monkeypatch.chdir(tmp_path / "elsewhere")
    assert version() not in seen
    assert version("../checkpoint") == seen[-1]
    assert len(list((tmp_path / "imports").iterdir())) == 1


class Hub(BaseHTTPRequestHandler):
    """As much of Hugging Face as a download needs."""

    COMMIT = "1" * 40

    def do_HEAD(self):
        self.answer()

    def do_GET(self):
        if self.path.endswith(".safetensors"):
            self.server.downloads.append((self.path, len(list(self.server.watched.rglob("*.safetensors")))))
        self.wfile.write(self.answer())

    def answer(self):
        paths = sorted(self.server.folder.iterdir())
        if "/tree/" in self.path:
            listing = [
                {"type": "file", "path": p.name, "size": p.stat().st_size, "oid": "0" * 40} for p in paths
            ]
            body = json.dumps(listing).encode()
        elif self.path.startswith("/api/"):
            siblings = [{"rfilename": path.name} for path in paths]
            body = json.dumps({"id": "sea/tiny", "sha": self.COMMIT, "siblings": siblings}).encode()
        else:
            body = (self.server.folder / self.path.rpartition("/")[2]).read_bytes()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", f'"{hashlib.sha1(body).hexdigest()}"')
        self.send_header("X-Repo-Commit", self.COMMIT)
        self.end_headers()
        return body

    def log_message(self, *_):
        pass


def test_shards_come_from_the_hub_once_each_and_a_few_at_a_time(deepseek, tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), Hub) as hub:
        hub.folder, hub.watched, hub.downloads = deepseek, tmp_path, []
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        settings = {"HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "HF_HOME": str(tmp_path / "hub")}
        command = [*SHOAL, "model", "import", "sea/tiny", tmp_path / "model", *SAME_OPTIONS]
        printed = subprocess.check_output(command, env=os.environ | settings, text=True)
        hub.shutdown()
    assert printed.strip() == import_model(deepseek, tmp_path / "local", **SAME).version
    names, held = zip(*hub.downloads, strict=True)
    assert len(set(names)) == len(names) == len(list(deepseek.glob("*.safetensors"))) >= 12
    assert max(held) <= 4 and not list(tmp_path.rglob("*.safetensors"))


class Silent(Hub):
    def do_GET(self):
        self.rfile.read()


@pytest.mark.timeout(120)
def test_a_hub_that_never_answers_is_given_up(deepseek, tmp_path):
    script = "from shoal.importing import source as s; s.QUESTION_S = 1; s.HubSource('sea/tiny', None)"
    with ThreadingHTTPServer(("127.0.0.1", 0), Silent) as hub:
        hub.folder, hub.watched, hub.downloads = deepseek, tmp_path, []
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        env = os.environ | {"HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "HF_HOME": str(tmp_path)}
        failed = subprocess.run([sys.executable, "-c", script], env=env, text=True, capture_output=True)
        hub.shutdown()
    assert "Hugging Face did not supply it: timed out" in failed.stderr


class Failing(Hub):
    def do_GET(self):
        return self.send_error(503) if self.server.is_away and "/api/" in self.path else super().do_GET()


def test_a_part_in_the_cache_is_not_taken_for_the_checkpoint_when_the_hub_fails(deepseek, tmp_path):
    whole, cache = shutil.copytree(deepseek, tmp_path / "whole"), tmp_path / "hub" / "models--sea--tiny"
    (whole / "generation_config.json").write_text('{"do_sample": true, "top_k": 7}')
    shutil.copytree(whole, cache / "snapshots" / Hub.COMMIT, ignore=lambda *_: ["generation_config.json"])
    (cache / "refs").mkdir()
    (cache / "refs" / "main").write_text(Hub.COMMIT)
    with ThreadingHTTPServer(("127.0.0.1", 0), Failing) as hub:
        hub.folder, hub.watched, hub.downloads, hub.is_away = whole, tmp_path, [], True
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        env = os.environ | {"HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "HF_HOME": str(tmp_path)}
        command = [*SHOAL, "model", "import", "sea/tiny", tmp_path / "model", *SAME_OPTIONS]
        failed = subprocess.run(command, env=env, text=True, capture_output=True)
        assert failed.returncode == 2 and "503" in failed.stderr
        hub.is_away = False
        printed = subprocess.check_output(command, env=env, text=True)
        hub.shutdown()
    assert printed.strip() == import_model(whole, tmp_path / "local", **SAME).version


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("occupant", ["the source", "another checkpoint", "a model", "an import and a note"])
def test_an_import_replaces_no_folder_of_the_users(checkpoint, tmp_path, monkeypatch, occupant):
    imports = tmp_path / "imports"
    monkeypatch.chdir(checkpoint.parent)
    if occupant == "a model":
        import_model(checkpoint, imports / "checkpoint", name="mine")
    elif occupant == "an import and a note":
        (find_or_import("checkpoint", imports, print) / "notes.txt").write_text("mine")
        flip_a_late_bit(checkpoint)
    else:
        shutil.copytree(checkpoint, imports / "checkpoint")
    if occupant == "the source":
        monkeypatch.chdir(imports)
    before, said = contents(imports / "checkpoint"), []
    found = find_or_import("checkpoint", imports, said.append)
    assert contents(imports / "checkpoint") == before
    assert Model.open(found).manifest.name == "checkpoint"
    assert find_or_import("checkpoint", imports, said.append) == found and len(said) == 1


def test_an_import_leaves_the_users_files_in_its_folder(checkpoint, tmp_path):
    own = [tmp_path / "model" / name for name in ("importing/notes.txt", "files/" + "a" * 64)]
    for path in own:
        path.parent.mkdir(parents=True)
        path.write_text("mine")
    import_model(checkpoint, tmp_path / "model")
    assert [path.read_text() for path in own] == ["mine", "mine"]


def test_a_second_import_into_one_folder_is_refused(deepseek, tmp_path, monkeypatch):
    out, real_open, seconds = tmp_path / "model", Checkpoint.open, []

    def open_part(self, part):
        if part == 3:
            command = [*SHOAL, "model", "import", deepseek, out, "--slice-mb", "0.06"]
            seconds.append(subprocess.run(command, capture_output=True, text=True))
        real_open(self, part)

    monkeypatch.setattr(Checkpoint, "open", open_part)
    first = import_model(deepseek, out)
    assert "another import" in seconds[0].stderr
    assert Model.open(out).version == first.version


def test_an_import_that_has_lost_a_file_writes_no_manifest(deepseek, tmp_path, monkeypatch):
    out, real_open = tmp_path / "model", Checkpoint.open

    def open_part(self, part):
        if part == 8:
            min((out / "files").iterdir(), key=lambda path: path.stat().st_size).unlink()
        real_open(self, part)

    monkeypatch.setattr(Checkpoint, "open", open_part)
    with pytest.raises(BadInput, match="is missing"):
        import_model(deepseek, out)
    assert not (out / "manifest.json").exists()


def test_a_download_that_breaks_off_is_named(tmp_path, monkeypatch):
    def download(*_, **__):
        raise httpx2.RemoteProtocolError("peer closed connection")

    monkeypatch.setattr(huggingface_hub, "model_info", download)
    with pytest.raises(BadInput, match="Hugging Face did not supply it: peer closed"):
        import_model("sea/tiny", tmp_path / "model")
