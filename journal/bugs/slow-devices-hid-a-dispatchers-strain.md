# Slow devices hid a dispatcher's strain

**Found by** a model-run test of the main job on 60 VMs, at `6f68052a`.

## How it showed

A dispatcher lost half of its CPU, and so did the machine that emulated its devices. Its frames lay unread for 250 ms, and it made up to 20 calls a bundle. Yet `shoal_strain` was often 0, so no rule against overload acted.

## Cause

Frames count as late by their wait over an idle row's time, and no wait counts for over 50 ms. Once the devices seemed to need 100 ms for a row, no wait could be long enough.
A starved process never seems to fill its core either. The run has no record of that row's time, so the cause is from reading.

## Fix

For this rule, a row counts as taking 25 ms at most. Its gain was not timed by itself.

**Test.** `tests/dispatch/test_starved.py`: `test_frames_that_lie_unread_strain_a_dispatcher_however_slow_its_devices_seem`.
