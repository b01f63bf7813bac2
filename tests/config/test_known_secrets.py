"""Which secrets a coordinator's folder holds it to."""

import pytest

from shoal.config.secrets import Secrets, refuse_outdated
from shoal.config.settings import parse_settings
from shoal.errors import BadInput
from shoal.store.identity import StoreIdentity, Witness


@pytest.mark.parametrize("is_new", [True, False])
async def test_a_secret_binds_a_folder_only_once_it_has_served_under_it(tmp_path, is_new):
    settings = parse_settings({"name": "a", "dir": ".", "secret_file": "secret"}, tmp_path)
    first = Secrets.unchanged("a" * 32)
    stray, latest = first.rotated(), first.rotated()
    if not is_new:
        refuse_outdated(settings, first)
        await Witness(settings.dir).save(StoreIdentity("store", beats={"a": 1}))
    for secrets in stray, stray, latest:
        refuse_outdated(settings, secrets)
    await Witness(settings.dir).save(StoreIdentity("store", beats={"a": 2}))
    for _ in range(2):
        for secrets in stray, first:
            with pytest.raises(BadInput, match="old copy"):
                refuse_outdated(settings, secrets)
        refuse_outdated(settings, latest)
