# `shoal up` waited without a word, and the service hid the GPU

**Found by** a model-run tester of 0.4.0, and the service's fault by a reader.

**Cause.** With only `listen` set, `public_host` and `peer_host` stayed at 127.0.0.1, where nothing listened. The wait for the status hid every error. The unit's `PrivateDevices` left it no `/dev/nvidia*`.

**Fix.** Both hosts follow `listen` if that is one address. Each wait of `shoal up` for a front says after 30 s what it last saw, and again whenever its time has doubled. The unit has no `PrivateDevices`.

**Options that lost.** Refusing the pair would stop a coordinator behind a proxy that works today. A list of allowed devices is read when the unit starts, so it misses a driver that loads later.

**Cost.** The service sees the devices that its user may open. It has still never run with a GPU.

**Tests.** The last three in `tests/config/test_settings.py`.
