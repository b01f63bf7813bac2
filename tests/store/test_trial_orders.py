"""A trial has the live admin key. An order changes only the cluster that it is for."""

import asyncio
import contextlib

import msgspec
import pytest
from aiohttp import test_utils, web
from click.testing import CliRunner

from shoal.cli import ban
from shoal.cluster import stores
from shoal.config.secrets import Secrets
from shoal.front.accounts.admin import AdminRoutes
from shoal.system.durable import write_private
from shoal.wire.messages import Directory
from tests.store.test_identity import used_store
from tests.store.test_orders import accounts, is_banned
from tests.store.test_restores import restored_copy

SECRET = "s" * 32
ADMIN_KEY = Secrets.unchanged(SECRET).admin_key


@contextlib.asynccontextmanager
async def front(folder, is_trial):
    async def directory(request):
        return web.json_response(msgspec.to_builtins(Directory([], [], [] if is_trial else None)))

    store, _ = await used_store(folder)
    store, app = await restored_copy(store, folder, is_trial), web.Application()
    app.add_routes(AdminRoutes(store, accounts(store, folder), None, lambda: ADMIN_KEY, folder).routes())
    app.router.add_get("/v1/directory", directory)
    async with test_utils.TestServer(app) as server:
        yield store, server.port


async def bans(*options):
    done = await asyncio.to_thread(CliRunner().invoke, ban.command, ["add", "192.0.2.1", *options])
    return done.exit_code == 0


def settings_with(folder, port, line):
    write_private(folder / "secret", SECRET)
    common = f'name = "b"\ndir = "b"\nsecret_file = "secret"\nport = {port}\nfirst_port = 9000\n'
    (folder / "b.toml").write_text(common + line)
    return "--config", str(folder / "b.toml")


@pytest.mark.parametrize("is_for_trial", [False, True])
@pytest.mark.parametrize("reaches_trial", [False, True])
async def test_an_order_by_url_changes_only_the_cluster_that_it_is_for(tmp_path, is_for_trial, reaches_trial):
    async with front(tmp_path, reaches_trial) as (store, port):
        options = "--url", f"http://127.0.0.1:{port}", "--admin-key", ADMIN_KEY, *["--trial"] * is_for_trial
        assert await bans(*options) == await is_banned(store) == (is_for_trial == reaches_trial)


@pytest.mark.parametrize("is_for_trial", [False, True])
@pytest.mark.parametrize("reaches_trial", [False, True])
async def test_settings_with_an_unused_folder_go_by_their_store_uri(
    tmp_path, monkeypatch, is_for_trial, reaches_trial
):
    async with front(tmp_path, reaches_trial) as (store, port):
        own = await restored_copy(store, tmp_path / "own", is_for_trial)
        monkeypatch.setattr(stores, "open_store", lambda settings: own)
        options = settings_with(tmp_path, port, 'store_uri = "mongodb://127.0.0.1"')
        assert await bans(*options) == await is_banned(store) == (is_for_trial == reaches_trial)


@pytest.mark.parametrize("has_run_a_member", [False, True])
async def test_a_members_folder_that_never_served_changes_no_live_cluster(tmp_path, has_run_a_member):
    if has_run_a_member:
        (tmp_path / "b" / "store").mkdir(parents=True)
    members = "".join(
        f'store_members.{name} = {{host = "127.0.0.1", first_port = {port}}}\n'
        for name, port in (("b", 9000), ("c", 9050))
    )
    async with front(tmp_path, is_trial=False) as (store, port):
        assert (
            await bans(*settings_with(tmp_path, port, members)) == await is_banned(store) != has_run_a_member
        )
