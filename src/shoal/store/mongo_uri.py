"""When a `store_uri` may be used without TLS: if it says so, or if its servers are all on this machine."""

import re
from urllib.parse import unquote

from shoal.system.addresses import is_loopback

PLAIN_TEXT = (
    "`store_uri` would send the store to another machine unencrypted: "
    "add the option `tls=true` to it, or on a private network `tls=false`"
)
_TLS_OPTION = r"(?i:tls|ssl)=(true|false)|(?i:tlsCAFile|tlsCertificateKeyFile)=.+"  # A file turns it on.


def is_silent_on_tls(uri: str) -> bool:
    """`mongodb+srv` implies it."""
    options = re.split("[&;]", uri.partition("?")[2])
    return uri.startswith("mongodb://") and not any(re.fullmatch(_TLS_OPTION, each) for each in options)


def is_local(host: str) -> bool:
    return unquote(host).endswith(".sock") or is_loopback(host.strip("[]").lower())


def is_plain_by_default(uri: str) -> bool:
    """As far as its own hosts show. Its replica set may list more."""
    hosts = uri.removeprefix("mongodb://").partition("?")[0].rpartition("@")[2].partition("/")[0].split(",")
    return is_silent_on_tls(uri) and not all(is_local(re.sub(r":\d+$", "", each)) for each in hosts)
