# Serving the whole model

## The question that one machine can't answer

One machine of 32 cores has 125 GB of memory, and so holds six of DeepSeek-V3's 58 layers of experts. **Does the whole model serve exactly, through the loss of a workers' machine and then of the leader,
and what does a token cost?** Nothing smaller has a 20 GB trunk in each of three engines, 928 slices to make keys for, or 58 real round trips in a token.

The smallest cluster that answers it, from VMs of 8 cores and 32 GiB:

| | Machines | Why no fewer |
| --- | --- | --- |
| Coordinators | 3 | The store needs three to outlive one. Each holds the trunk |
| Publisher and clients | 1 | The trunk's folder does not fit on a coordinator's disk beside its library |
| Workers | 25 | Five workers of half a layer fit in one. 116 are needed, so 24 machines, and one more to lose |

The first plan had 43 machines: two whole layers on each of 31, and eight more as the slice store. Half layers pack better, and each machine can generate slices for its neighbour.
The workers' machines start only once the keys exist, and the replies are checked on our own machine after all have been given back.
