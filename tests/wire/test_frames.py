import contextlib

from hypothesis import given, settings
from hypothesis import strategies as st

from shoal.errors import BadInput
from shoal.wire import frames

seeded = settings(derandomize=True, database=None, deadline=None)
ids, blobs = st.integers(0, 2**32 - 1), st.binary(max_size=100)
tickets = st.binary(min_size=frames.TICKET_BYTES, max_size=frames.TICKET_BYTES)
hashes = st.lists(st.binary(min_size=32, max_size=32), max_size=4).map(b"".join)


@seeded
@given(ids, tickets, st.lists(ids, max_size=5), hashes, blobs, blobs, blobs)
def test_every_frame_reads_back_as_it_was_packed(number, ticket, leases, hashes, work, sums, proofs):
    call = number, frames.HEDGE, ticket, frames.pack_lease_ids(leases), work
    claim = frames.Claim(number, ticket, hashes, work, sums, proofs)
    assert frames.unpack_call(frames.pack_call(*call)) == call
    assert list(frames.unpack_lease_ids(call[3])) == leases
    assert frames.unpack_result(frames.pack_result(number, sums, proofs)) == (number, sums, proofs)
    assert frames.unpack_claim(frames.pack_claim(claim)) == claim


@seeded
@given(st.binary(max_size=20) | st.binary(min_size=50, max_size=90))
def test_any_bytes_are_read_or_refused_as_bad_input(frame):
    for read in frames.unpack_result, frames.unpack_claim:
        with contextlib.suppress(BadInput):
            assert frame.endswith(read(frame)[-1])
    with contextlib.suppress(BadInput):
        assert 4 * len(frames.unpack_lease_ids(frames.unpack_call(frame)[3])) <= len(frame)
