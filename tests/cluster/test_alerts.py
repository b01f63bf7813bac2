"""The alerts fire when they should, and the metrics that they read exist and are explained."""

import asyncio
import contextlib
import json
import re
import shutil
import subprocess
from pathlib import Path

import aiohttp
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from shoal.config import settings
from shoal.front.status.figures import Figures
from shoal.process import metric_help
from tests.cluster.sites import HOSTS, Site
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body

ROOT = Path(__file__).parents[2]
RULES_FILE = ROOT / "deploy" / "alerts.yml"
RULES = {rule["alert"]: rule for rule in msgspec.yaml.decode(RULES_FILE.read_bytes())["groups"][0]["rules"]}
CLUSTER, A, B = {"job": "shoal"}, {"job": "shoal", "instance": "a"}, {"job": "shoal", "instance": "b"}
FRONT, ENGINE, STEWARD, ORIGIN = (
    A | {"process": f"a/{kind}-0"} for kind in ("front", "engine", "steward", "origin")
)


def series(name, labels):
    return name + "{" + ",".join(f'{key}="{value}"' for key, value in labels.items()) + "}"


def at_both(name, values):
    return {series(name, labels): values for labels in (A, B)}


# A sample a minute. Each has a short lapse, as in a restart, and the engine has seven busy threads of ten.
LAPSE = "1x19 0 1x10"
WELL = {
    **at_both("up", LAPSE),
    **at_both("shoal_cluster_has_leader", LAPSE),
    **at_both("shoal_cluster_uncovered_slices", "0x19 5 0x10"),
    series("shoal_ready", FRONT): LAPSE,
    series("shoal_store_answers", STEWARD): LAPSE,
    series("shoal_coordinators", STEWARD): "1 3x18 2 3x10",
    series("shoal_cpu_seconds_total", FRONT): "0+40x19 0+40x11",
    series("shoal_cpu_seconds_total", ENGINE): "0+420x31",
    series("shoal_busy_share", ENGINE): "0.7x31",
    series("shoal_certificate_seconds_left", ORIGIN): "2000000-60x31",
    series("shoal_missing_disk_bytes", ORIGIN): "0x31",
}
FAILS = "1x10 0x20"
# What changes, and each alert that must then fire, with its labels and its summary.
CASES = {
    "well": ({}, []),
    "one down": ({series("up", A): FAILS}, [("CoordinatorDown", A, "a can't be scraped.")]),
    "none scraped": (at_both("up", "1x10 stale"), [("AllDown", CLUSTER, None)]),
    "one cut off": ({series("shoal_cluster_has_leader", A): FAILS}, []),
    "no leader": (at_both("shoal_cluster_has_leader", FAILS), [("NoLeader", CLUSTER, None)]),
    "unready": (
        {series("shoal_ready", FRONT): FAILS},
        [("FrontNotReady", FRONT, "a/front-0 can't answer. Its /readyz says why.")],
    ),
    "no store": (
        {series("shoal_store_answers", STEWARD): FAILS},
        [
            (
                "StoreAway",
                STEWARD,
                "The store does not answer a/steward-0. Requests are refused, and credit waits.",
            )
        ],
    ),
    "uncovered": (
        at_both("shoal_cluster_uncovered_slices", "0x10 5x20"),
        [
            (
                "SlicesUncovered",
                CLUSTER,
                "5 slices have no holder, and chats wait for them. See `shoal status`.",
            )
        ],
    ),
    "one left": (
        {series("shoal_coordinators", STEWARD): "3x10 2x20"},
        [("CoordinatorLeft", CLUSTER, "A coordinator has stayed away, and 2 are left.")],
    ),
    "full": (
        {series("shoal_cpu_seconds_total", FRONT): "0+58x31", series("shoal_busy_share", ENGINE): "0.95x31"},
        [
            ("ProcessFull", each, f"{each['process']} uses all the CPU that it can.")
            for each in (FRONT, ENGINE)
        ],
    ),
    "old certificate": (
        {series("shoal_certificate_seconds_left", ORIGIN): "900000-60x31"},
        [("CertificateExpires", ORIGIN, "A certificate of a has under 12 days left. Renew it.")],
    ),
    "no disk": (
        {series("shoal_missing_disk_bytes", ORIGIN): "2000000000x31"},
        [("DiskShort", ORIGIN, "a needs 2GB more disk to copy the model.")],
    ),
}


def promtool(*arguments):
    program = shutil.which("promtool") or ROOT / ".tools/prometheus/usr/bin/promtool"
    done = subprocess.run([program, *arguments], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_rules_are_valid_and_each_is_documented_and_has_a_case():
    promtool("check", "rules", "--lint-fatal", RULES_FILE)
    assert set(re.findall(r"`(Shoal[A-Z]\w+)`", (ROOT / "docs/operating.md").read_text())) == set(RULES)
    assert {f"Shoal{name}" for _, alerts in CASES.values() for name, *_ in alerts} == set(RULES)


@pytest.mark.parametrize("case", CASES)
def test_just_these_alerts_fire(tmp_path, case):
    changes, alerts = CASES[case]
    expected = {name: [] for name in RULES}
    for name, labels, summary in alerts:
        rule = RULES[f"Shoal{name}"]
        annotations = {"summary": summary} if summary else rule["annotations"]
        expected[rule["alert"]].append(
            {"exp_labels": labels | rule["labels"], "exp_annotations": annotations}
        )
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in (WELL | changes).items()],
        "alert_rule_test": [
            {"eval_time": "20m", "alertname": name, "exp_alerts": each} for name, each in expected.items()
        ],
    }
    (tmp_path / "case.yml").write_text(json.dumps({"rule_files": [str(RULES_FILE)], "tests": [test]}))
    promtool("test", "rules", tmp_path / "case.yml")


def test_figures_that_only_a_busy_cluster_has_are_explained_too():
    numbers = {field.name for field in msgspec.structs.fields(Figures) if "str" not in str(field.type)}
    assert numbers == set(metric_help.OF_CHATS)


@pytest.mark.cluster
async def test_a_cluster_has_the_rules_metrics_and_explains_every_one(tmp_path):
    with Cluster(tmp_path, "--workers", 2, cores=2, shared_trunk=True) as cluster:
        await chat(cluster.url, chat_body(1))
        async with aiohttp.ClientSession() as session, session.get(f"{cluster.url}/metrics") as response:
            text = await response.text()
    helps = {family.name: family.documentation for family in text_string_to_metric_families(text)}
    unexplained = [name for name, words in helps.items() if len(words.split()) < 5 or not words.endswith(".")]
    assert not unexplained, f"add them to {metric_help.__name__}"

    shown = {*re.findall(r"# HELP (\w+)", text), "shoal_certificate_seconds_left"}  # That one needs TLS.
    assert set(re.findall(r"shoal_\w+", RULES_FILE.read_text())) <= shown
    assert {f"shoal_{name}" for name in metric_help.OF_PROCESSES} <= shown
    assert {f"shoal_cluster_{name}" for name in metric_help.OF_CLUSTER} <= shown


@pytest.mark.cluster
async def test_a_coordinator_without_a_front_can_be_scraped(tmp_path):
    with Site(tmp_path) as site:
        site.init(HOSTS[0], more=['roles=["engine", "dispatcher"]'])
        site.run("c0", "coordinator", "--config", site.configs[0], "--bootstrap")
        origin, text = f"https://{HOSTS[0]}:{site.port + 1 + settings.ORIGIN}", None
        async with asyncio.timeout(TIMEOUT_S), site.session() as session:
            while text is None or "shoal_cluster_has_leader 0" in text:
                await asyncio.sleep(0.2)
                with contextlib.suppress(aiohttp.ClientError):
                    text = await (await session.get(f"{origin}/metrics")).text()
    assert 'shoal_cpu_seconds_total{process="c0/' in text
