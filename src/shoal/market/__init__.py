"""Decides which device holds which slice. Only `service` does I/O; the rest takes time as an argument.

    book, demand           prices and bottlenecks       roster, recall   losses, and returns
    placement, spread      which slices, which cell     volunteers       turns at the origin, and strangers
    allocator, downloads   who downloads, and when      rollouts         when a version takes over
    cover, packing         room for slices that prices leave without a holder

Their tuning is in `rules`.
"""
