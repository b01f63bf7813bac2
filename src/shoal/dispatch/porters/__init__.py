"""Child processes that hold a dispatcher's links to engines, and do their TLS and TCP.

A porter decides nothing. It passes each link's messages on in order, with their vectors in shared rings.
`porter` is its side of the pipe, `remote` the dispatcher's, and `staff` starts and ends them.
"""
