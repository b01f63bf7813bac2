# Prototypes for serving and replacing 700 GB

**Decision: slices may live in any HTTP store, devices never pass slices to each other, and a rollout gives each device one new slice first.**
All figures here are from prototypes on `8a0946a`. [The slice store](../slice-store.md), [rollouts](../expected-demand.md) and [the run of the whole model](../whole-model.md) have the product's.

## Serving it

Every coordinator needed 688 GB of disk, and made every slice's check keys itself. A change of 51 lines kept the slices in an HTTP store, and let coordinators copy keys from each other.
With it, three coordinators served two real-width layers, and fetched each slice once. A sole holder and then the leader were killed in mid-reply, and all nine replies equalled the reference.

A second script took 64 tokens through all 61 layers, generating the 654 GB of weights from a seed as it went. That took 304 s on three cores, with 13 GB of memory.
So the replies of a whole model could be checked on one machine, a layer at a time.

## Replacing it

A device's uplink limits its work, so its first slice of a new version gives that version all of its capacity, and further slices add none.
But the market let the largest devices download first. The new version stayed at 36% of demand from minute 10 to minute 105, while each GPU took 16 slices.

These runs are simulated, and scaled to the collective with an origin of 30 Gbit/s. The least that is possible, for 90% of demand, is 74 minutes and 16.5 TB (derived).

| Rules | The new version serves after, minutes | Downloaded, TB | The least share of demand carried |
| --- | --- | --- | --- |
| Those of 0.2.1 | 118 | 25.1 | 47 to 49% |
| Devices without a new slice go first, and nothing else | 17 | 3.7 | 47% |
| That, a later switch, and counting a device's whole capacity for each version | 85 | 18.2 | 77 to 79% |
| **All that, with new slices priced by expected demand,** guessed within 10% | 85 | 18.2 | 88 to 93% |
| The same, guessed within 30% | 85 to 100 | 18 to 21 | 83 to 84% |

## Why devices don't share slices

Workers only dial out, so a relay would have to send the same bytes as the origin does. Results also take 524 of the fleet's 680 Gbit/s of uplink already (derived).
A store or CDN of 120 Gbit/s cuts the rollout to 21 minutes (simulated).
