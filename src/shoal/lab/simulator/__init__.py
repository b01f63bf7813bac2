"""Plays a scenario's fleet and events against the real market, in virtual time and without chats.

A step is half a second. Each open chat asks for a token every 33 ms a layer, and the fullest slice slows them
all. Downloads share the origin fairly, and a herd returns over 5 s. `replay` does nothing. `lies = 1` makes
strangers who fail every check, and `slow_rate = 1` with waits over 30 s makes lease hoarders.
"""
