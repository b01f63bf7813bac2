"""Three real coordinators on MongoDB, or one on SQLite, whose engines are `benchmarks.front.paced_engine`."""

import contextlib
import resource
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

import psutil

from shoal.config.secrets import admin_key, new_secret
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.deploy.local import LocalCoordinator, plan_cluster, wait_until_ready
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.system.durable import write_private


def child(coordinator: LocalCoordinator, word: str) -> psutil.Process:
    children = psutil.Process(coordinator.pgid).children(recursive=True)
    return next(each for each in children if any(word in part for part in each.cmdline()))


def tls_settings(folder: Path) -> dict[str, object]:
    authority, authority_key = make_authority()
    ca, certificate = folder / "ca.pem", folder / "cert.pem"
    ca.write_text(authority)
    write_private(certificate, make_certificate("coordinator", ["127.0.0.1"], authority, authority_key))
    return {"tls": True, "ca_file": str(ca), "cert_file": str(certificate)}


@contextlib.asynccontextmanager
async def three_fronts(
    tls: bool, count: int = 3, **settings: object
) -> AsyncIterator[list[LocalCoordinator]]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        folder, secret = Path(scratch), new_secret()
        make_toy(folder / "model")
        overrides = {
            "api_keys": False,
            "roles": ["front", "engine"],
            "modules": {"engine": "benchmarks.front.paced_engine"},
            "store_cache_gb": 0.25,
            **(tls_settings(folder) if tls else {}),
            **settings,
        }
        coordinators = [LocalCoordinator(each, secret) for each in plan_cluster(folder, [overrides] * count)]
        try:
            for coordinator in coordinators:
                coordinator.bootstrap()
            await wait_until_ready(coordinators)
            first = coordinators[0]
            await publish(
                folder / "model",
                first.url,
                admin_key(first.settings),
                ca=first.settings.ca_file,
                until_serving=True,
            )
            yield coordinators
        finally:
            for coordinator in coordinators:
                coordinator.kill()
