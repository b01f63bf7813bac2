# Publishes that never ended, and a `shoal up` that waited for one

**Found by** two independent tests of the operator's tools (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After Ctrl-C on the wrong folder, the right one got "not enough disk" for a day | Nothing but its age removed an offer | An offer that has been still for 5 s makes way for one that needs its room |
| An upload of over a day began again, in silence, for ever | The day counted from the first request | It counts from the last file |
| `shoal up` hung when it resumed beside a publish that lacked room | It waited for the wanted version to serve | On a resume it waits for the serving one, with budgets that fit it, and says what the other lacks |
| `shoal up` failed once its folder was renamed | It kept its model's absolute path | It looks for the model in its own folder |
| `shoal up --set port=N` listened on 8600 | `--port`'s default was written over it | It counts as `--port` |
| A download from the hub that broke off ended in a traceback | The hub's HTTP errors are no `OSError` | Any failure of a download is named |

**Tests.** `tests/origin/test_offers.py`, the last two in `tests/cluster/test_up.py`, `test_the_port_may_be_given_as_a_setting` and `test_a_download_that_breaks_off_is_named`.
