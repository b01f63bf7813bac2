# One chat with a slow template killed its front

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** GLM-5.3's first template is quadratic in a run of results. A chat with 2,000 got its 504, and 90 s later the front ended itself. As a batch's line it did so again and again. Two such chats kept all other accounts' large bodies waiting.

**Cause.** Rendering had no limit, went on after its request had ended, and one account could take both threads. The watch over threads then took one for hung.

**Fix.** A rendering may take 2 million steps: turns of loops, look-ups, calls and 64 characters of JSON. Past that the request gets 400, so a batch's line fails by itself. It also ends within 1,024 steps of its request. Each queue has three threads, of which one account may take two.

**Cost.** On one crowded core, Qwen3's published template took 45,000 steps for 2,001 messages, and 158 to 181 ms where it had taken 123 to 127. A quadratic stand-in used up the budget in 4.9 s of processor time.

**Other ways, and wrong guesses.** A limit of time would have taken a conversation on one machine and refused it on another.

**Tests.** `test_a_template_has_a_budget` and `test_rendering_ends_with_its_request`.
