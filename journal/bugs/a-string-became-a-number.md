# A string between tags became a number

Found by a model-run tester of 0.4.0, with a scripted checkpoint that writes what the real models are reported to write.

**How it showed.** A tool that renames or resizes got the number 2024 as a name, and a strict one got 422. After a tool with eleven either-or rules, a later tool's `zip` of 12345 became a number too.

**Cause.** A key had one list of types, from all choices of its tool together. And all tools shared one budget of steps, past which every type was allowed, in silence.

**Fix.** If the choices differ in whether a key is a string, it is read as one until the call is whole. The call's constants, types and required keys then pick the choice. The grammar takes any text there, and a strict tool's last check judges the value.
Each tool has 2,000 steps of its own. One that needs more is tried again without the choices that only require keys, from a shared budget, and gets 400 past that. A type that is spelled `STRING` or `str` now counts too.

**Cost.** The arguments of such a tool's call are streamed at once, when it is whole. Choices that differ only in patterns are not told apart, so the reading with fewer strings wins there, as it always did. [Bounds came later](bounds-did-not-show-a-choice.md).

**Other ways, and wrong guesses.** The first version did not count the choices that each reply keeps, and gave each tool 20,000 steps. Since choices multiply, a small request could then have taken tens of megabytes. Now they count against the shared budget.
Settling the type as the value is read fails if the constant comes after it. A grammar with each choice's own types was not built: llguidance's lexer never goes back, so a string that is still possible would swallow a list.

**Tests.** `test_a_value_has_the_type_of_its_own_choice` and `test_a_value_has_its_type_whatever_other_tools_came_with_it`.
