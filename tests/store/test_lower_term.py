"""A forced start, or a store that is put back, has a lower term than running clients remember."""

import pytest
from bson import ObjectId

from shoal.store.mongo import MongoStore
from tests.store.members import until
from tests.store.test_replacing import own_database, server  # noqa: F401


@pytest.mark.cluster
async def test_a_client_that_has_seen_a_later_term_reaches_the_primary(tmp_path, server):  # noqa: F811
    store = MongoStore(own_database(tmp_path, server, "terms")[0])
    store._client._topology._description._max_election_id = ObjectId("7fffffff" + "0" * 14 + "ff")
    await until(lambda: store.put_if_absent("request/1", b""))
    await store.close()
