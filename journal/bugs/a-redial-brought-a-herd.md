# After a redial, a device's downloads counted for nothing

**Found by** an independent test of this release's market fixes (model-run). No release had it.

**How it showed.** A dispatcher restarted, and half a minute later a slice lost its holders. Eleven devices fetched it at once from an origin
with room for one, while the status said "no holder". Without the restart, and in 0.2.0, two did.

**Cause.** The [clock against devices that mark time](a-stranger-held-a-place-by-starting-again.md) takes a slice that awaits its proof as the furthest
that the device has come. Only a grant's first proof cleared that mark, so after a second one no download could pass it.

**Fix.** Every proof clears it.

**Test.** `test_a_download_counts_as_supply_though_its_device_has_had_to_prove_its_slices_again`.

**Cost.** None.
