"""From a reply's constraint to the tokens that may come next, in processes that can be lost.

`pool` starts and reaches them. All else runs only inside them, since a client decides what it costs.
"""
