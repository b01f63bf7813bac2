"""Runs chats through everything but the experts."""
