"""The store that a coordinator's settings describe."""

from shoal.cluster.secrets import derive
from shoal.cluster.settings import GATE, MONGOD, Settings
from shoal.durable import sync
from shoal.errors import BadInput
from shoal.store import founding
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


def take_bootstrap(settings: Settings, flag: bool) -> None:
    """At each start. The file counts as the flag, and for this start alone, whatever becomes of it."""
    asked = flag or settings.bootstrap_file.exists()
    settings.bootstrap_file.unlink(missing_ok=True)
    sync(settings.dir)
    if asked and settings.count("store"):
        founding.allow(member_settings(settings))
    embedded = settings.dir / EMBEDDED_NAME
    is_lost = not embedded.exists() and any(settings.library_dir.glob("files/*"))
    if is_lost and not (asked or settings.store_members or settings.store_uri):
        raise BadInput(
            f"{embedded} is gone, with the credit, keys and request ids in it. "
            "Restore a backup, or make a new store with `shoal coordinator --bootstrap`"
        )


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
        embedded=settings.dir / EMBEDDED_NAME,
        cache_gb=settings.store_cache_gb,
    )
