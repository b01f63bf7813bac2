"""The role that runs this coordinator's member of the replicated store."""

from shoal.cluster.stores import member_settings
from shoal.process.role import run_role
from shoal.store.replicas.member import run_member

if __name__ == "__main__":
    run_role("store", lambda role: run_member(member_settings(role.settings)))
