# After thinking, an answer lost its first indentation

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** Of two indented lines of code, the first came without its four spaces.

**Cause.** All white space after `</think>` was dropped.

**Fix.** Only whole blank lines are. The rule is a flag of the reply's `Markup`, so stored answers are split as they were, and [an earlier id is computed as it was](../revision-10.md).

**Cost.** A model that writes one space after the mark now has it in its content.

**Tests.** `test_an_answer_keeps_its_first_indentation_after_thinking`.
