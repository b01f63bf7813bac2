# Two requests raced for an account's last chat, and both lost

Found by the developers, who had listed it as a known issue.

**How it showed.** Both could get 429, though a chat was free.

**Cause.** A front counts a request and then checks the total. Two that did so together both stepped back.

**Fix.** One that steps back looks again. The later of the two then finds the chat free.

**Test.** `test_of_two_that_race_for_the_last_chat_the_later_to_step_back_gets_it`.

**Cost.** None.
