"""`up`, `init` and `rotate` replace a secret only by its descendant, and no replaced admin key returns."""

import itertools
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.config.secrets import Secrets, admin_key, keep, new_secret, read_secrets, refuse_outdated
from shoal.config.settings import parse_settings
from shoal.deploy.deployment import add_coordinators
from shoal.deploy.rotation import rotate
from shoal.errors import BadInput
from shoal.system.durable import write_private
from tests.deploy.test_site import contents

CHANGES = [Secrets.rotated, Secrets.with_new_admin_key]
FIRST = Secrets.unchanged("0123456789abcdef" * 4)


def up(folder, count=3):
    for each in LoopbackCluster(folder, Wishes(port=0, coordinators=count, workers=0), print).coordinators:
        each.settings.dir.mkdir(exist_ok=True)


def init(folder):
    add_coordinators(folder, [f"{new_secret()[:9]}.example" for _ in range(3)], {})


def as_of_0_2_1(secrets):
    return Secrets(secrets.founding, secrets.current, secrets.admin, secrets.retired, name=secrets.name)


def check_refused(folder, command, *named):
    before = contents(folder)
    with pytest.raises(BadInput) as refusal:
        command(folder)
    assert all(str(path) in str(refusal.value) for path in named)
    assert contents(folder) == before


@pytest.mark.parametrize("wrong", [["c0"], ["c1", "c2"]])
@pytest.mark.parametrize("command", [up, init])
def test_a_copy_that_is_no_ancestor_stops_every_command_whatever_its_number(tmp_path, command, wrong):
    command(tmp_path)
    first = read_secrets(tmp_path / "c0" / "secret")
    rotate(tmp_path, Secrets.rotated)
    paths, foreign = [tmp_path / name / "secret" for name in wrong], Secrets.unchanged(new_secret())
    for stray in foreign, foreign.rotated().rotated(), first.rotated().rotated(), first.with_new_admin_key():
        for path in paths:
            path.write_text(stray.text())
        check_refused(tmp_path, command, *paths)
        for change in CHANGES:
            check_refused(tmp_path, lambda folder, change=change: rotate(folder, change), *paths)


@pytest.mark.parametrize("changes", list(itertools.product(CHANGES, repeat=3)))
def test_descent_is_the_order_of_rotations(changes):
    line = list(itertools.accumulate(changes, lambda last, change: change(last), initial=FIRST))
    for (i, one), (j, other) in itertools.product(enumerate(line), repeat=2):
        assert one.descends_from(other) == (i >= j)
        is_plain = i == j or j == 0 or one.current != other.current
        assert as_of_0_2_1(one).descends_from(as_of_0_2_1(other)) == (i >= j and is_plain)


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("form", [replace, as_of_0_2_1])
def test_no_changed_digit_makes_an_ancestor_or_a_descendant(tmp_path, change, form):
    true, path = form(change(FIRST)), tmp_path / "secret"
    write_private(path, text := true.text())
    for digit in re.finditer(r"\d", text):
        path.write_text(text[: digit.start()] + "12"[digit[0] == "1"] + text[digit.end() :])
        try:
            read = read_secrets(path)
        except BadInput:
            continue
        assert read == true or not (read.descends_from(true) or true.descends_from(read))
        assert read.history == true.history or not true.checksum


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("change", CHANGES)
def test_all_the_old_files_together_revive_no_key(tmp_path, change, count):
    up(tmp_path, count)
    rotate(tmp_path, change)
    old = {path: path.read_text() for path in [tmp_path / "admin.key", *tmp_path.glob("c*/secret")]}
    rotate(tmp_path, change)
    for path, text in old.items():
        path.write_text(text)
    check_refused(tmp_path, lambda folder: up(folder, count), "c0/secret", "known-secrets")


@pytest.mark.parametrize("command", [up, init])
def test_a_key_from_a_rotation_that_nothing_noted_is_not_overwritten(tmp_path, command):
    command(tmp_path)
    later = as_of_0_2_1(read_secrets(tmp_path / "c0" / "secret").with_new_admin_key())
    (tmp_path / "admin.key").write_text(f"\ufeff{later.admin_key}\r\n")
    check_refused(tmp_path, command, tmp_path / "admin.key")
    for path in tmp_path.rglob("secret"):
        path.write_text(later.text())
    command(tmp_path)
    assert (tmp_path / "admin.key").read_text() == later.admin_key


def test_a_running_coordinator_never_goes_back_to_a_key_nor_does_its_next_start(tmp_path):
    settings = parse_settings({"name": "a", "dir": ".", "secret_file": "secret"}, tmp_path)
    refuse_outdated(settings, FIRST)
    keep(settings.secret_file, FIRST)
    write_private(settings.secret_file, (second := FIRST.with_new_admin_key()).text())
    assert admin_key(settings) == second.admin_key
    for wrong in FIRST, FIRST.with_new_admin_key(), Secrets.unchanged(new_secret()), FIRST:
        write_private(settings.secret_file, wrong.text())
        with pytest.raises(BadInput, match="old copy"):
            admin_key(settings)
        keep(settings.secret_file, FIRST)  # As a role that has crashed and started again.
    with pytest.raises(BadInput, match="old copy"):
        refuse_outdated(settings, FIRST)
    refuse_outdated(settings, second)


@pytest.mark.parametrize("writes", range(4))
@pytest.mark.parametrize("change", CHANGES)
def test_commands_that_are_cut_short_at_any_write_can_be_run_again(tmp_path, monkeypatch, change, writes):
    up(tmp_path)
    first, rename = read_secrets(tmp_path / "c0" / "secret"), Path.replace

    def dying(draft, path):
        if next(done) == writes:
            raise KeyboardInterrupt
        rename(draft, path)

    for command in [lambda folder: rotate(folder, change)] * 2 + [up]:
        done = itertools.count()
        with monkeypatch.context() as patch:
            patch.setattr(Path, "replace", dying)
            with pytest.raises(KeyboardInterrupt):
                command(tmp_path)
    up(tmp_path)
    rotate(tmp_path, change)
    note = tmp_path / "c1" / "data" / "known-secrets"
    note.write_text(note.read_text()[:-9])
    up(tmp_path)
    latest, *others = map(read_secrets, tmp_path.glob("c*/secret"))
    assert others == [latest] * 2 and latest.descends_from(first)
    assert (tmp_path / "admin.key").read_text() == latest.admin_key != first.admin_key


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(
    "damage",
    [
        lambda text: new_secret(),
        lambda text: text[1:],
        lambda text: text.replace('"honoured":1', '"honoured":1,"name":"0"'),
        lambda text: text.replace('"honoured":1', '"honoured":3'),
    ],
    ids=["foreign", "no longer JSON", "name", "honoured"],
)
def test_a_lone_copy_that_is_wrong_is_neither_used_nor_rotated(tmp_path, damage, change):
    up(tmp_path, 1)
    rotate(tmp_path, lambda secrets: secrets.rotated().rotated(honour_tickets=True))
    path = tmp_path / "c0" / "secret"
    path.write_text(damage(path.read_text()))
    check_refused(tmp_path, lambda folder: rotate(folder, change), path)
    check_refused(tmp_path, lambda folder: up(folder, 1), path)
