# The effort `none` thought hardest, and a model that never thinks refused `disabled`

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** GLM-5.3's kind of template took `none` for its greatest effort, with status 200. Qwen3-Instruct's first template names the marks of thinking only to tidy earlier replies, and refused `thinking: disabled`.

**Cause.** A template that read the effort was trusted to know every word. One that named the marks, and had no switch, was taken to think always.

**Fix.** A template knows an effort if its prompt differs from that for a made-up word. An unknown `minimal`, `low` or `medium` gets its budget, and `none` gets 400 if the prompt opens a thought.
If it opens none, thinking may be turned off, with a budget of 0 in case the model begins a thought itself. R1's templates look the same and its model always thinks, so they still give 400.

**Other ways, and wrong guesses.** Noting at the import whether a model thinks would have changed hashes, and left earlier imports wrong.

**Tests.** Three tests of efforts and of `disabled` in `test_turns.py`.
