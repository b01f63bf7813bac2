# Mistakes that went unreported

**Found by** trying the commands as a new operator would (model-run).

| How it showed | Fix | Not taken |
| --- | --- | --- |
| A MongoDB 7 behind `store_uri` served chats. Only a restore needs version 8, so it would have failed on the worst day | Every call to an older primary fails, and names the cause. A real 7.0.34 was refused, and `shoal up` said why | Asking once at the start: a coordinator must start while its store is away |
| Coordinators could differ in `slice_store`. A publish then sends only the trunk, so one without the setting would wait for slices that no peer has | Heartbeats carry the setting. The status groups coordinators by it, and a new version is refused while there are several groups. The address stays out of the public status, since a CDN may hide it | Refusing to start or to join: a running cluster moves to a store by a rolling restart, in which they must differ |
| `--up-mbit nan` was taken. NaN fails no comparison, so it passes Click's ranges. Ten options parsed it, and some refused it later | One type for all options with fractions. A test walks every command and every setting. Settings were safe already, as msgspec's bounds refuse NaN | |
| `shoal bench` reported a broken promise when it could not read the ledger, since it took no balances for empty ones | The two credit fields are `null`, and the run fails with status 2. Another broken promise still gives 3 | Ending without a report, which would hide a wrong answer of the same run |
