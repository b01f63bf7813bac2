# Compact proofs

Under chats of real length the fleet's uplinks are full, and four fifths of a row's bytes are proofs. A proof's values have about 19 bits,
of which the model needs six. [The manual](../docs/compact-proofs.md) has the protocol that sends only those.
