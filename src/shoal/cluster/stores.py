"""The store that a coordinator's settings describe."""

from shoal.cluster.secrets import derive
from shoal.cluster.settings import GATE, MONGOD, Settings
from shoal.store.base import Store
from shoal.store.settings import MemberAddress, MemberSettings, TlsFiles
from shoal.store.sqlite import SqliteStore

EMBEDDED_NAME = "store.sqlite"


def open_store(settings: Settings) -> Store:
    if not (settings.store_members or settings.store_uri):
        return SqliteStore(settings.dir / EMBEDDED_NAME)
    # PyMongo is slow to import, and a lone coordinator never needs it.
    from shoal.store.member import connect
    from shoal.store.mongo import MongoStore

    return MongoStore(settings.store_uri) if settings.store_uri else connect(member_settings(settings))


def member_settings(settings: Settings) -> MemberSettings:
    tls = None
    if settings.uses_tls and settings.ca_file and settings.cert_file:
        tls = TlsFiles(settings.ca_file, settings.cert_file)
    return MemberSettings(
        name=settings.name,
        dir=settings.dir / "store",
        listen=settings.listen,
        members={
            name: MemberAddress(address.host, address.first_port + MONGOD, address.first_port + GATE)
            for name, address in settings.store_members.items()
        },
        secret=derive(settings.secret_file, "store"),
        tls=tls,
        bootstrap=settings.bootstrap_file.exists(),
        embedded=settings.dir / EMBEDDED_NAME,
        cache_gb=settings.store_cache_gb,
    )
