"""Credits each piece of work exactly once.

A dispatcher numbers each device's pieces within a run of up to 10 minutes. A call is an interval, and credit
is the size of the union of a device's intervals, so recording a call twice changes nothing. A balance is
never less than what was acknowledged. The ledger's time counts the seconds in which a leader was folding, so
no wall clock can cut a claim's day short.
"""
