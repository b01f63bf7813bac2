# What a request and a token cost a front

0.2.1 took 2.9 ms for a short request and 78 µs for a token under TLS. `benchmarks/front/cost.py` and `benchmarks/front/soak.py` measure these and the front's memory.
