# A worker's service lost its time zone and its card

- **Found by:** an independent test of the clients (model-run).
- **How it showed.** The file of `--install-service` had neither `TZ` nor `CUDA_VISIBLE_DEVICES`. So `--hours` followed the system's clock, and `--device cuda` could take another card.
- **Cause.** Only the variables for proxies and authorities were copied.
- **Fix.** `TZ`, `TZDIR`, `CUDA_VISIBLE_DEVICES` and `CUDA_DEVICE_ORDER` are copied too, even if empty. Shoal's own variables already become options. A task on Windows has its account's environment, as before.
- **Test:** `test_a_service_has_its_installers_hours_and_card`.
- **Cost:** an installed service must be installed again to get them.
