"""How long each account's first chat waits for its first token, if its system prompt is shared and if not.

    python -m benchmarks.engine.shared_prompts MODEL_DIR

Each way has a cluster of its own, as in `drafts`. The first account pays for the prompt in both.
"""

import asyncio
import subprocess
import time
from pathlib import Path
from pydoc_data.topics import topics

import click
import openai

from benchmarks.engine.drafts import far_cluster, has_settled
from shoal.deploy.local import SHOAL
from tests.clusters import Cluster, status_when


def first_chat(cluster: Cluster, account: str, system: str) -> tuple[str, str]:
    """Its figures, and its digest."""
    options = "--url", cluster.url, "--admin-key", (cluster.folder / "admin.key").read_text().strip()
    key = subprocess.check_output([*SHOAL, "keys", "create", account, *options], text=True).strip()
    messages = [{"role": "system", "content": system}, {"role": "user", "content": f"I am {account}. Hello!"}]
    with openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=key) as client:
        model, started = client.models.list().data[0].id, time.perf_counter()
        answer = client.chat.completions.create(model=model, messages=messages, seed=1, max_tokens=1)
        took_s, usage = time.perf_counter() - started, answer.usage
    read = usage.prompt_tokens - usage.prompt_tokens_details.cached_tokens
    return f"{took_s:6.2f} s for {read:5} tokens", answer.shoal["logits_digest"]


@click.command(help=__doc__)
@click.argument("model_dir", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--characters", default=5000, help="Of the system prompt.")
def main(model_dir: Path, characters: int) -> None:
    system = topics["execmodel"][:characters]
    with (
        far_cluster(model_dir, engines=1) as private,
        far_cluster(model_dir, engines=1, shared_prompts=[system]) as shared,
    ):
        for cluster in private, shared:
            asyncio.run(status_when(cluster.url, has_settled))
        for account in "ada", "bob", "cy", "dee":
            (slow, digest), (quick, same) = (first_chat(each, account, system) for each in (private, shared))
            assert digest == same
            print(f"{account:4} private {slow}   shared {quick}")


if __name__ == "__main__":
    main()
