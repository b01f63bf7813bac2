"""What strangers may make a dispatcher hold or do. These are bounds, and tune nothing."""

CONTROL_BYTES = 300_000
PIECES_A_CALL = 256
REMEMBERED_DEVICES = 100_000  # Of each kind: barred, doubted, and gone with a grant.
CALLS_OWED_TO_PROVE = 256  # A device can ask for new leases at will, and need not answer their probes.
CALLS_GIVEN_UP = 4096
FAILED_COMMITS = 60  # After so many, a device is told to keep its oldest calls and claim them later.
HELD_CLAIMS = 1_000_000  # Past so many, a device is told at once that its claim is deferred.
OLD_RUNS_A_DEVICE, OLD_RUNS_A_READ = 4, 32  # Of claims under a replaced secret, which the ledger must show.
HASHES_A_REPORT = 250_000  # The market hears of further devices in the next.
# A new leader hears of every device. It must go on leading while it takes in these reports.
DEVICES_A_REPORT, DEVICES_IN_ALL_REPORTS = 2500, 12_000
UNPLACED_S = 15.0  # For so long a device without slices may wait at a dispatcher that has no market.
SPARE_DESCRIPTORS = 500
RETRY_AFTER_S, FULL_RETRY_S = 10.0, 30.0

# Allowances, each as its most and what it gains a second. A message that nobody asked for costs a unit, and
# more for its size. Its address pays while it can, and then its connection, which has enough for an honest
# device that is held back: a worker claims 16 calls and awaits a renewal, and hangs up if it misses four.
CONNECTION_CHATTER, CHATTER_A_HEARTBEAT = (64.0, 1.0), 12.0
# When a connection has had to pay, or to pay for a claim, its renewals are so many heartbeats apart at least.
HELD_HEARTBEATS, CLAIM_HELD_HEARTBEATS = 0.5, 1.5
BLOCK_CHATTER = 4000.0, 2000.0
BLOCK_DIALS = 4096.0, 200.0
CONTROL_BYTES_A_UNIT, FRAME_BYTES_A_UNIT = 1 << 10, 32 << 10
NEW_HOLDINGS_UNITS = 10
SOCKET_FRAME_UNITS = 0.25  # A WebSocket ping, pong or small fragment.

# Unfinished frames, fragments and claims, of all connections together. Each may hold a little uncounted,
# and a multiple of its largest call, since a result is larger than its call.
UNASKED_BYTES = 256 << 20
ORDINARY_HELD_BYTES, HELD_BYTES_A_CALL_BYTE = 32 << 10, 32

BLOCK_DEVICES = 4096  # In the whole cluster.
LEAST_BLOCK_CONNECTIONS = 256  # At each dispatcher, however many there are.
