# A worker crashed without a console

- **Found by:** a trial of a Windows installer under Wine.
- **How it showed.** Under `pythonw`, `shoal worker` ended at once, and could not say why.
- **Cause.** There `sys.stdout` and `sys.stderr` are `None`. The worker's console, its display and its log all used them.
- **Fix.** The entry point of every command gives a missing stream the null device.
- **Test:** `test_a_worker_without_streams_serves_and_stops_in_order`. It closes the streams on Linux, which makes them `None` too. `pythonw` itself was not run again.
- **Cost:** such a worker's lines are lost. `shoal worker status` shows its state.
