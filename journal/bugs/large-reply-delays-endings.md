# A very large reply delays the endings of others

**Found by** an independent test of the API (model-run). **It is open.**

**How it shows.** One request for 128 choices of 1,200 tokens with 20 `logprobs` gives a reply of 256 MB. In four runs a short chat
beside it waited 2.0 to 4.5 s. In one run of 0.2.0, on a busy machine, it waited 3.8 s.

**What is known.** In the two runs that noted where, the wait came after the short chat's last token, as the large reply ended.
In one of them `/healthz` was asked throughout, and always answered within 0.7 s, so the event loop was not blocked. A reply now ends
only once its answer is stored, and the large answer is being written just then. So the disk or the store's thread is the likely
cause. That was not shown, and no test pins it.
