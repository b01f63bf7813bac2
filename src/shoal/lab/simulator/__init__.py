"""Plays a scenario's fleet and events against the real market, in virtual time and without chats."""
