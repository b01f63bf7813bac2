"""One service from several fleets: which of them a request is for, and its way there."""
