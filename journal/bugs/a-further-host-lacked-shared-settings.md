# A further host lacked the settings that all must share

Found by an independent test of the operator's tools (model-run).

**How it showed.** In a site made with `tls=false` and `cells_per_layer=2`, `shoal init` gave further hosts TLS and one cell.

**Cause.** It wrote each host from the defaults and that call's `--set` alone.

**Fix.** A further host gets these two from the first, unless `--set` names them.

**Tests.** `test_a_further_host_gets_the_settings_that_all_must_share`.

**Cost.** None.
