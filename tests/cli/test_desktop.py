import os
import signal
import stat
import threading

import msgspec
import psutil
import pytest
from click.testing import CliRunner

from shoal.cli.desktop import choices, keeper
from shoal.cli.desktop.__main__ import main
from shoal.cli.desktop.choices import Choices
from shoal.cli.traffic_cap import FILE_NAME as CAP_NAME
from shoal.cli.traffic_cap import keep_cap, kept_cap_bytes
from shoal.errors import BadInput
from shoal.worker import control, login_service
from shoal.worker.identity import CLUSTER_KEY_NAME, kept_cluster_keys
from tests.clusters import chat, chat_body, status_when

GOOD = Choices("https://shoal.example.org/join#key=secret", "1 MB", "50gb")


def test_the_key_of_a_link_is_kept_privately_and_for_that_cluster_alone(tmp_path):
    choices.save(tmp_path, GOOD)
    kept = choices.load(tmp_path)
    assert kept.arguments(tmp_path) == ["https://shoal.example.org", "--budget=1 MB", "--device=cpu"]
    assert stat.S_IMODE((tmp_path / CLUSTER_KEY_NAME).stat().st_mode) == 0o600
    assert kept_cap_bytes(tmp_path) == 50 * 10**9
    choices.save(tmp_path, msgspec.structs.replace(kept, monthly_traffic="None"))
    assert (kept_cluster_keys(tmp_path, None), kept_cap_bytes(tmp_path)) == (["secret"], None)
    choices.save(tmp_path, msgspec.structs.replace(kept, link="https://other.example.org"))
    assert kept_cluster_keys(tmp_path, None) == []


def test_one_clusters_authority_is_not_trusted_for_the_next(tmp_path):
    choices.save(tmp_path, Choices("https://shoal.example.org", "1MB", "50GB"))
    (tmp_path / choices.CA_NAME).write_text("the first cluster's")
    choices.save(tmp_path, Choices("https://other.example.org", "1MB", "50GB"))
    assert not any(each.startswith("--ca") for each in choices.load(tmp_path).arguments(tmp_path))


def test_an_authority_is_trusted_again_when_its_link_comes_back(tmp_path):
    links, trusted = ["https://a.example:8600", "https://a.example:8601"], tmp_path / choices.CA_NAME
    trusted.write_text(links[0])  # Before the first link, as the manual allows.
    assert not choices.save(tmp_path, Choices(links[0], "1MB", "none"))
    assert "If this link needs one" in choices.save(tmp_path, Choices(links[1], "1MB", "none"))
    trusted.write_text(links[1])
    for link in (links[1], *links, links[0]):
        assert not choices.save(tmp_path, Choices(link, "1MB", "none"))
        assert trusted.read_text() == link


@pytest.fixture(params=["terminal", "service"])
def another_lends(request, tmp_path, monkeypatch):
    """From a folder in which the window has been used before. Gives who does."""
    choices.save(tmp_path, Choices("http://127.0.0.1:1", "1MB", "50GB"))
    monkeypatch.setattr(keeper, "spawn", lambda *words, **_: pytest.fail(f"it started {words}"))
    if request.param == "terminal":
        with control.folder_lock(tmp_path):
            yield request.param
        return
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    service = login_service.systemd(["shoal", f"--dir={tmp_path}"], {})
    service.file.parent.mkdir(parents=True)
    service.file.write_bytes(service.content)
    yield request.param


def test_choices_that_would_miss_the_worker_are_refused(tmp_path, another_lends):
    before = choices.load(tmp_path)
    with pytest.raises(BadInput, match=another_lends):
        keeper.put_in_force(tmp_path, Choices("http://127.0.0.1:2", "2MB", "1GB"))
    assert choices.load(tmp_path) == before


def test_the_keeper_starts_no_second_worker_beside_it(tmp_path, another_lends):
    ended = threading.Event()
    ended.wait = lambda _: ended.set()
    keeper.keep(tmp_path, ended)
    assert ended.is_set()


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"link": "shoal.example.org"}, "must be https://"),
        ({"link": "--remove-service"}, "must be https://"),
        ({"budget": "2"}, "did you mean 2GB"),
        ({"budget": "900TB"}, "memory has room for"),
        ({"monthly_traffic": ""}, "is not a size"),
    ],
)
def test_a_bad_choice_is_named_and_changes_nothing(tmp_path, change, complaint):
    def files():
        return {file: file.read_bytes() for file in tmp_path.iterdir() if file.is_file()}

    choices.save(tmp_path, GOOD)
    before = files()
    with pytest.raises(BadInput, match=complaint):
        choices.save(
            tmp_path, msgspec.structs.replace(GOOD, **{"link": "https://other.example.org"} | change)
        )
    assert files() == before


@pytest.mark.cluster
async def test_the_keeper_outlasts_a_crash_and_follows_new_choices(tmp_path, up):
    def workers():
        children = psutil.Process().children()  # A killed one has no command until the keeper reaps it.
        found = (each for each in psutil.process_iter(["cmdline"], ad_value=[]) if each in children)
        return [each for each in found if f"--dir={folder}" in each.info["cmdline"]]

    async def serving(budget_bytes, other_than=None):
        def holds(status):
            told = control.ask(folder)
            is_new = workers() not in ([], [other_than])
            return (
                is_new
                and told
                and told.slices_bytes
                and told.budget_bytes == budget_bytes
                and not status["uncovered_slices"]
            )

        await status_when(cluster.url, holds, ready=True)
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        return control.ask(folder).device

    cluster, folder, ended = up("--workers", 0, cores=2), tmp_path / "worker", threading.Event()
    choices.save(folder, Choices(cluster.url, "1GB", "none"))
    first = threading.Thread(target=keeper.keep, args=(folder, ended, 0.1))
    first.start()
    try:
        device = await serving(10**9)
        keeper.keep(folder, ended)  # A second one returns at once.
        (worker,) = workers()
        worker.kill()
        assert await serving(10**9, worker) == device
        assert not keeper.obstacle(folder)
        choices.save(folder, Choices(cluster.url, "500MB", "none"))
        assert await serving(500 * 10**6) == device
    finally:
        ended.set()
        first.join()
    assert not workers()
    assert (folder / keeper.LOG_NAME).read_text().count(f"Device {device}") == 3


def test_the_cap_that_is_shown_is_the_one_that_the_worker_reads(tmp_path):
    choices.save(tmp_path, GOOD)
    keep_cap(tmp_path, "none")
    assert choices.load(tmp_path).monthly_traffic == "none"
    (tmp_path / CAP_NAME).unlink()
    assert choices.load(tmp_path) is None  # The worker would have no cap, so the window asks again.


def test_a_keeper_ends_the_worker_that_a_killed_one_left_with_old_choices(tmp_path):
    def waiting(folder):
        return keeper.spawn("shoal", "worker", *words, f"--dir={folder}")

    words = "http://127.0.0.1:1", "--budget=1GB", f"--identity={'0' * 64}"  # It dials nobody without that.
    choices.save(tmp_path, GOOD)
    (ended := threading.Event()).set()
    with waiting(tmp_path) as left, waiting(tmp_path / "another") as other:
        try:
            keeper.keep(tmp_path, ended)
            assert left.wait(20) == -signal.SIGKILL
            assert other.poll() is None
        finally:
            left.kill()
            other.kill()


def test_a_key_is_dropped_for_another_cluster_even_if_the_cap_is_lost(tmp_path):
    choices.save(tmp_path, GOOD)
    (tmp_path / CAP_NAME).unlink()
    choices.save(tmp_path, Choices("https://other.example.org", "1MB", "none"))
    assert kept_cluster_keys(tmp_path, None) == []


def test_the_keeper_notices_an_edited_cap(tmp_path):
    choices.save(tmp_path, GOOD)
    before = keeper._stamps(tmp_path)
    os.utime(tmp_path / CAP_NAME, ns=(1, 1))
    assert keeper._stamps(tmp_path) != before


def test_uninstalling_deletes_slices_and_none_of_the_owners_files(tmp_path):
    (drive := tmp_path / "drive").mkdir()
    (tmp_path / "slices").symlink_to(drive)
    for name in ("a" * 64 + ".slice", "holiday.jpg"):
        (drive / name).write_text("bytes")
    assert CliRunner().invoke(main, [f"--dir={tmp_path}", "delete-slices"]).exit_code == 0
    assert [file.name for file in drive.iterdir()] == ["holiday.jpg"]
