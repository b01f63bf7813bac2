"""An engine that copies nothing, so that another takes its chats over by recomputing their prefixes."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.engine import service
from shoal.engine.chat import Chat


class UnmirroredService(service.Service):
    def copy(self, chat: Chat) -> None:
        pass


if __name__ == "__main__":
    run_role("engine", partial(service.main, service_type=UnmirroredService))
