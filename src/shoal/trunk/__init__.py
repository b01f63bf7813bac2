"""The process that runs a wide trunk for all engines of its coordinator."""
