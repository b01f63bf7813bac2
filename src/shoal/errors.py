"""The one error that is shown to people as a message, without a traceback."""


class BadInput(ValueError):
    """A request, file, frame or setting is unusable. The message names the cause."""
