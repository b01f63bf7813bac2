"""Carriers are a dispatcher's child processes. They hold devices' sockets, and do TLS, tickets and checks.

They decide nothing. The dispatcher still sees every device, and alone leases, plans, hedges, fences and
credits. To it, a carrier that dies or hangs is only some connections that end or are late.
journal/carriers.md has the figures.
"""
