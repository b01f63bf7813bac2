"""An engine without a drafter, so that each pass yields one token.

It saves rejected drafts' rows, but lookup was 1.01 to 1.12 times as fast (journal/drafters.md).
Run it to measure a drafter, or on a fleet that is short of CPU and shows a loss from lookup.
"""

from functools import partial

from shoal.engine import service
from shoal.process.role import run_role

if __name__ == "__main__":
    run_role("engine", partial(service.main, drafter=lambda role: None))
