"""The engines' side: their jobs, the layers that those are of, and the messages on their way back."""
