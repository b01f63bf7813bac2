"""The chat load: sessions that play a scenario's `[[chats]]`, their records, and the audit of those."""
