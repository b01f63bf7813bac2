"""The front's side of the engines: which one gets a chat, and what happens when it is lost."""
