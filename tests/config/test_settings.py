import asyncio
import re
import socket
from pathlib import Path

import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.config.secrets import new_secret
from shoal.config.settings import Settings, load_settings
from shoal.deploy import local
from shoal.deploy.local import LocalCoordinator, plan_cluster
from shoal.errors import BadInput
from shoal.system.cores import check_pinnable

LEAST = 'name = "a"\ndir = "data"\nsecret_file = "secret"\n'


def load(tmp_path, text):
    (tmp_path / "shoal.toml").write_text(text)
    return load_settings(tmp_path / "shoal.toml")


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("leese_s = 3", "leese_s"),
        ("lease_s = -1", "lease_s"),
        ("lease_s = nan", "lease_s"),
        ("port = 70000", "port"),
        ("port = 8611", "first_port"),
        ('roles = ["cook"]', "cook"),
        ('listen = "here"', "listen"),
        ('listen = "0.0.0.0"', "shoal init"),
        ('trusted_proxies = ["10.0.0.0/40"]', "trusted_proxies"),
        ("prefix_table = 3", "prefix_table"),
        ('public_cert_file = "a.pem"', "public_key_file"),
        ('store_members = {a = {hots = "x"}}', "hots"),
        ('public_host = "https://a.example"', "public_host"),
        ('public_host = "a.example:8600"', "public_host"),
        ('public_host = "a.example/shoal"', "public_host"),
        ('public_host = "0.0.0.0"', "public_host"),
        ('peer_host = "[::1]"', "peer_host"),
        ('peer_host = "10.0.0.256"', "peer_host"),
        ('peer_host = "10.0.0.1/24"', "peer_host"),
        ('peer_host = "root@a.example"', "peer_host"),
        ('peer_host = "a.example "', "peer_host"),
        ('peer_host = ""', "peer_host"),
        ('store_members = {a = {host = "a:8610"}}', "store_members"),
        ('store_members = {a = {host = "a"}, b = {host = "a"}}', "store_members"),
        ('store_uri = ""', "store_uri"),
        ('front_url = ""', "front_url"),
        ('front_url = "https://a.example:86000"', "front_url"),
        ('origin_url = "https://https://a.example"', "origin_url"),
        ('slice_store = "http://a.example,b.example"', "slice_store"),
        ('drafter = "~/small"', "drafter"),
        ('ca_file = "$HOME/ca.pem"', "ca_file"),
        ('prefix_table = ""', "prefix_table"),
        ("= broken", "line 4"),
    ],
)
def test_a_bad_setting_is_refused_by_name(tmp_path, line, named):
    with pytest.raises(BadInput, match=re.escape(named)):
        load(tmp_path, LEAST + line)


@pytest.mark.parametrize("host", ["a", "shoal_a_1", "3com.example.", "192.0.2.1", "2001:db8::1"])
def test_any_name_or_address_is_a_host(tmp_path, host):
    assert load(tmp_path, LEAST + f'peer_host = "{host}"').peer_host == host


def test_a_tilde_makes_no_folder_but_data_that_is_in_one_still_opens(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for words in ["--dir=~/shoal"], ["--set", "dir=~/shoal"]:
        assert "write the full path" in CliRunner().invoke(main, ["up", "--port", "0", *words]).output
    assert not list(tmp_path.rglob("~"))
    (tmp_path / "~" / "shoal").mkdir(parents=True)
    assert load(tmp_path, LEAST.replace("data", "~/shoal")).dir == tmp_path / "~" / "shoal"


def test_off_loopback_tls_and_keys_are_on_until_each_is_turned_off(tmp_path):
    private = load(tmp_path, LEAST)
    assert (private.uses_tls, private.api_keys) == (False, True)
    public = load(tmp_path, LEAST + 'listen = "0.0.0.0"\nca_file = "ca"\ncert_file = "cert"')
    assert (public.uses_tls, public.api_keys, public.ca_file) == (True, True, tmp_path / "ca")
    plain = load(tmp_path, LEAST + 'listen = "0.0.0.0"\ntls = false')
    assert (plain.uses_tls, plain.api_keys) == (False, True)


def test_every_process_has_ports_of_its_own(tmp_path):
    settings = load(tmp_path, LEAST + "cores = 16")
    ports = [
        port_of(kind, index)
        for port_of, kinds in (
            (settings.peer_port, ("steward", "origin", "dispatcher", "engine")),
            (settings.public_port, ("origin", "dispatcher")),
        )
        for kind in kinds
        for index in range(settings.count(kind))
    ]
    assert sorted(ports) == list(settings.ports)[2:]  # After the store's two.


def test_the_guide_explains_every_setting():
    guide = (Path(__file__).parents[2] / "docs" / "settings.md").read_text()
    assert [name for name in Settings.__struct_fields__ if f"`{name}`" not in guide] == []


def refusal(*arguments):
    result = CliRunner().invoke(main, [str(argument) for argument in arguments])
    assert result.exit_code == 2
    return result.output


def test_a_coordinator_says_why_it_cannot_start(tmp_path, monkeypatch):
    first, second = (LocalCoordinator(each, new_secret()) for each in plan_cluster(tmp_path, [{}, {}]))
    with socket.create_server(("127.0.0.1", first.settings.port)):
        assert f"port {first.settings.port}" in refusal("coordinator", "--config", first.config)
    second.settings.secret_file.chmod(0o644)
    assert "chmod 600" in refusal("coordinator", "--config", second.config)
    assert "No such file" in refusal("coordinator", "--config", tmp_path / "none.toml")
    monkeypatch.setenv("PATH", "")
    assert "mongod" in refusal("coordinator", "--config", first.config)


def test_init_refuses_what_would_not_work(tmp_path):
    assert "neither a host name" in refusal("init", tmp_path, "https://a.example")
    assert "a.example" in refusal("init", tmp_path, "a.example", "a.example")
    assert "leese_s" in refusal("init", tmp_path, "a.example", "--set", "leese_s=3")
    assert list(tmp_path.iterdir()) == []
    assert CliRunner().invoke(main, ["init", str(tmp_path), "a.example"]).exit_code == 0
    assert "a.example" in refusal("init", tmp_path, "a.example")


def test_pinned_cores_go_to_dispatchers_and_then_to_engines_without_threads(tmp_path):
    text = LEAST + "dispatchers = 2\nengines = 2\npinned_cores = [5, 6, 7]\n"
    roles = [("dispatcher", 0), ("dispatcher", 1), ("engine", 0), ("engine", 1), ("front", 0)]
    assert [load(tmp_path, text).pinned_core(*role) for role in roles] == [5, 6, 7, None, None]
    assert load(tmp_path, text + "engine_threads = 2\n").pinned_core("engine", 0) is None
    with pytest.raises(BadInput, match="pinned_cores"):
        check_pinnable([100_000])


def test_local_only_outlasts_the_comments_of_its_file(tmp_path):
    config = LocalCoordinator(plan_cluster(tmp_path, [{"local_only": True}])[0], new_secret()).config
    assert load(config.parent, re.sub("#.*", "", config.read_text())).local_only


def test_the_comment_of_earlier_releases_keeps_its_guard(tmp_path):
    stored = "# While this line is here, `local_only` is true by default.\n" + LEAST
    assert load(tmp_path, stored).local_only
    assert not load(tmp_path, stored + "local_only = false").local_only


@pytest.mark.parametrize(
    "rest",
    [
        "db.example",
        "127.0.0.1,10.0.0.2:27017/?replicaSet=a",
        "127.0.0.1:tls=true@db.example/",
        "[2001:db8::1]:27017",
        "db.example/?tls=yes",  # The driver ignores it.
        "db.example/?appName=tls=true",
    ],
)
def test_a_store_elsewhere_is_not_reached_in_plain_text_by_default(tmp_path, rest):
    with pytest.raises(BadInput, match="tls=true"):
        load(tmp_path, LEAST + f'store_uri = "mongodb://{rest}"')


@pytest.mark.parametrize(
    "uri",
    [
        "mongodb://a:b@localhost:1,127.0.0.2,[::1]:3/shoal",
        "mongodb://%2Ftmp%2Fmongodb.sock",
        "mongodb+srv://db.example",
        "mongodb://db.example/?replicaSet=a&tls=true",
        "mongodb://db.example/?SSL=true",
        "mongodb://db.example/?tlsCAFile=ca.pem",
        "mongodb://db.example/?tls=false",
    ],
)
def test_a_store_may_be_local_or_encrypted_or_plain_by_choice(tmp_path, uri):
    assert load(tmp_path, LEAST + f'store_uri = "{uri}"').store_uri == uri


@pytest.mark.parametrize(
    ("listen", "host"), [("192.0.2.1", "192.0.2.1"), ("::1", "::1"), ("0.0.0.0", "127.0.0.1")]
)
def test_the_hosts_follow_the_one_address_that_is_bound(tmp_path, listen, host):
    settings = load(tmp_path, text := LEAST + f'listen = "{listen}"\ntls = false\n')
    assert settings.public_host == settings.peer_host == host
    assert load(tmp_path, text + 'public_host = "named"').public_host == "named"


async def test_a_long_wait_for_a_coordinator_says_what_it_is_for(monkeypatch):
    monkeypatch.setattr(local, "QUIET_S", 0)
    said = asyncio.Queue()
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        waiting = asyncio.create_task(local.wait_for_status([url], say=said.put_nowait))
        assert (await said.get()).startswith(f"Still waiting for {url}: Cannot connect")
        waiting.cancel()


def test_the_shipped_service_can_see_a_gpu():
    assert not re.search(
        "PrivateDevices|DevicePolicy", (Path(__file__).parents[2] / "deploy/shoal.service").read_text()
    )
