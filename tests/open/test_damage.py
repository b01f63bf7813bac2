"""Open bugs of damaged records."""

import pytest

from shoal.store.base import StoreAway
from tests.repair.rig import Site
from tests.store.test_replacing import server  # noqa: F401


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="MongoDB keeps each key once")
def test_an_id_whose_key_is_damaged_in_mongodb_does_not_look_unused(tmp_path, server):  # noqa: F811
    (site := Site(tmp_path, server)).put({"request/2": b"bound"})
    site.records.insert_one(site.records.find_one_and_delete({"_id": "request/2"}) | {"_id": "request/6"})
    with pytest.raises(StoreAway):
        site.use(lambda store: store.get("request/2"))
