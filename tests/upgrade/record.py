"""Packs a folder that `shoal up` has used, with what it answered, as a fixture for later releases.

    python tests/upgrade/record.py RELEASE/bin/python COORDINATORS FIRST_PORT OUT.tar.xz

That release's backup of the store goes beside it, as OUT.backup.
It imports nothing of Shoal, so that it runs against any release from 0.3.1 on.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

import openai

# A replica set keeps its ports. Give each fixture its own 96, below the ones that other tests search.
UP = "from shoal.config import ports; ports.SEARCHED_PORTS = range({0}, {0} + 96); import shoal.__main__"
BODY = {"messages": [{"role": "user", "content": "the deep blue sea"}], "max_tokens": 8}
CHATS = "/v1/chat/completions"
LEFT_OUT = "log", "mongod.log", "journal", "slices", "files"


def call(url, body=None, method=None, **headers):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, headers, method=method)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)


def run_jobs(url, key):
    """The body of each path that shows a finished response, a finished batch or one of its files."""
    client = openai.OpenAI(base_url=f"{url}/v1", api_key=key)
    response = client.responses.create(model="shoal", input="the sea", max_output_tokens=16, background=True)
    lines = [{"custom_id": f"line {n}", "method": "POST", "url": CHATS, "body": BODY} for n in range(2)]
    data = "".join(f"{json.dumps(line)}\n" for line in lines).encode()
    file = client.files.create(file=("lines.jsonl", data), purpose="batch")
    batch = client.batches.create(input_file_id=file.id, endpoint=CHATS, completion_window="24h")
    while {response.status, batch.status} - {"completed", "incomplete"}:
        time.sleep(0.2)
        response, batch = client.responses.retrieve(response.id), client.batches.retrieve(batch.id)
    paths = [f"/responses/{response.id}", f"/batches/{batch.id}"]
    paths += [f"/files/{id}{part}" for id in (file.id, batch.output_file_id) for part in ("", "/content")]
    return {f"/v1{path}": client.get(path, cast_to=str) for path in paths}


def end_things(url, key, admin):
    """A revoked key, bans of which one is lifted, a cancelled batch, and the paths of what was deleted."""
    revoked = call(f"{url}/v1/accounts", {"name": "mallory"}, Authorization=admin)["key"]
    call(f"{url}/v1/accounts/mallory/key", method="DELETE", Authorization=admin)
    for subject in "192.0.2.0/24", "198.51.100.7", "a" * 24:
        call(f"{url}/v1/bans", {"subject": subject}, Authorization=admin)
    call(f"{url}/v1/bans", {"subject": "198.51.100.7"}, "DELETE", Authorization=admin)
    call(f"{url}/v1/bans/names", {"subject": "rude"}, Authorization=admin)
    client = openai.OpenAI(base_url=f"{url}/v1", api_key=key)
    lines = [{"custom_id": f"line {n}", "body": BODY | {"max_tokens": 200}} for n in range(50)]
    data = "".join(f"{json.dumps(line)}\n" for line in lines).encode()
    file = client.files.create(file=("long.jsonl", data), purpose="batch")
    batch = client.batches.create(input_file_id=file.id, endpoint=CHATS, completion_window="24h")
    client.batches.cancel(batch.id)
    while client.batches.retrieve(batch.id).status != "cancelled":
        time.sleep(0.2)
    client.files.delete(file.id)
    response = client.responses.create(model="shoal", input="a secret", max_output_tokens=4, background=True)
    while client.responses.retrieve(response.id).status in ("queued", "in_progress"):
        time.sleep(0.2)
    client.responses.delete(response.id)
    return {
        "revoked": revoked,
        "bans": call(f"{url}/v1/bans", Authorization=admin),
        "cancelled": f"/v1/batches/{batch.id}",
        "deleted": [f"/v1/files/{file.id}", f"/v1/responses/{response.id}"],
    }


def use(folder):
    index = json.loads((folder / "cluster.json").read_text())
    url, admin = index["coordinators"][0]["url"], f"Bearer {(folder / 'admin.key').read_text()}"
    key = call(f"{url}/v1/accounts", {"name": "ada"}, Authorization=admin)["key"]
    headers = {
        "Authorization": f"Bearer {key}",
        "Idempotency-Key": "kept",
        "Content-Type": "application/json",
    }
    reply = call(f"{url}{CHATS}", BODY, **headers)
    jobs, ended = run_jobs(url, key), end_things(url, key, admin)
    time.sleep(4)  # For the credit to be committed.
    return {
        "at_s": time.time(),
        "jobs": jobs,
        "ended": ended,
        "body": BODY,
        "headers": headers,
        "reply": [
            reply["system_fingerprint"],
            reply["choices"][0]["message"]["content"],
            reply["shoal"]["logits_digest"],
        ],
        "credits": call(f"{url}/v1/credits")["credits"],
        "workers": [worker["id"] for worker in index["workers"]],
    }


def keep(entry):
    """The test makes the toy's files again."""
    return None if Path(entry.name).name in LEFT_OUT else entry.replace(uname="", gname="", deep=False)


def main(python, coordinators, first_port, out):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        options = "--dir", name, "--port", "0", "--workers", "3", "--coordinators", coordinators
        options += "--set", "api_keys=false"
        script = UP.format(first_port)
        with subprocess.Popen([python, "-c", script, "up", *options]) as up:
            try:
                while up.poll() is None and not (folder / "cluster.json").exists():
                    time.sleep(0.1)
                (folder / "recorded.json").write_text(json.dumps(use(folder)))
                backup = "store", "backup", out.replace(".tar.xz", ".backup")
                config = "--config", folder / "c0" / "shoal.toml"
                subprocess.run([python, "-m", "shoal", *backup, *config], check=True)
            finally:
                up.terminate()
        with tarfile.open(out, "w:xz") as archive:
            archive.add(folder, ".", filter=keep)


if __name__ == "__main__":
    main(*sys.argv[1:])
