# An import dropped a setting, and every reply differed

**Found by** independent tests of importing and of outside services (model-run).

**How it showed.** A Qwen3 checkpoint with `rope_theta` inside `rope_parameters` was imported with theta 10,000 once `rope_scaling` was added, as the manual says to.
And after one 503 from Hugging Face, an import took the three files that a tokenizer had left in the cache for the whole checkpoint. It lost the stop token and the sampling defaults.

**Cause.** The importer read only one of the two places for RoPE's settings. `snapshot_download` answers any error with what the cache has, and a file that was not there counted as one that the checkpoint lacks.

**Fix.** Both places are read and checked. A setting with two different values is refused by name, also where one has an older name, such as `num_experts`.
An import by name asks for the commit and its list of files, and fetches each listed one. Any error ends it.

**Tests.** `test_yarn_may_be_added_beside_the_newer_place_of_rope_theta` and three new refusals in `tests/model/test_import_settings.py`.
`test_a_part_in_the_cache_is_not_taken_for_the_checkpoint_when_the_hub_fails` in `tests/model/test_import_runs.py`.

**Cost.** An import by name no longer works offline, where the cache's folder can be given. A config that contradicts itself must be edited first.
