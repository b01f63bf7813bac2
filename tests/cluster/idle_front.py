"""The idle role under another name, by which a test tells the front from the rest."""

import runpy

runpy.run_module("tests.cluster.idle_role")
