# A leftover in config.json cut replies

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** NVIDIA's copies of MiniMax have `"eos_token_id": 2`, which is a byte in that vocabulary. A reply ended there, with `stop`.

**Cause.** The import joined the stop tokens of all files.

**Fix.** If `generation_config.json` names some, a token of `config.json` counts only if it is an added token. So checkpoints without a leftover keep their hash.
A version that was imported before can't say where a stop token came from. There the ids 0 to 2, which `transformers` gives by default, are passed over if they are characters and another stop token exists. A new import lists such a token twice if it is meant.

**Cost.** On such an earlier version, ids of 0.4.0 get their stored answer or 410. The upgrade's list of jobs can't foresee that, since it has no model. A leftover with another id needs a new import.

**Other ways, and wrong guesses.** A new generation of the importer would have made `shoal up` check every import again, which stops it offline. A new field in the manifest would have changed a format for one rare case.

**Tests.** `test_stop_tokens.py`, and `test_a_character_that_an_earlier_import_took_for_a_stop_token_is_text`.
