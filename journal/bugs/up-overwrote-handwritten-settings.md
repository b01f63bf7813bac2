# `shoal up` overwrote handwritten settings

Found by an independent test of the operator's tools (model-run). The second part was found by reading.

**How it showed.** In a folder with the user's own `c0/shoal.toml`, `shoal up` wrote over that file and over `admin.key`.
And after `shoal up --model B` had failed to publish, later runs took B for the cluster's model, and so could not repair the one that served.

**Cause.** Any `c0/shoal.toml` was taken for a first run that was cut short. The choice of model was saved before the publish.

**Fix.** `shoal up` leaves a mark before it writes settings. Without that or `choices.json`, any coordinator's settings or secret
make it refuse. A new model is saved once it is published.

**Tests.** In `tests/cli/test_up_folder.py`.

**Cost.** A folder whose very first run was cut short under an earlier release is refused too. It holds no data.
