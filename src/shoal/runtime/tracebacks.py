"""A failure holds the frames that it passed, and they often hold it. Such a cycle keeps all their locals."""


def drop_locals(failure: BaseException | None) -> None:
    """Parts a failure from its traceback and from what led to it, once nobody is going to log those.

    The frames are left as they are: some may be those of other requests, which shared a read that failed.
    """
    while failure is not None:
        earlier = failure.__context__
        failure.__traceback__ = failure.__context__ = failure.__cause__ = None
        failure = earlier
