# A word that ended like a tool's name failed a reply

Found by a model-run tester of the fixes of revision 10, before any release had them.

**How it showed.** With GLM and a tool `ls`, "the closing tools </tool_call> tag" got 422, where 0.4.0 gave 200.

**Cause.** When GLM drops a call's opening tag, the name is glued to the words before it. So any word that ended with a name counted, and in the other formats too, where a name has marks on both sides.

**Fix.** Those formats need the very name. For GLM, a name of small letters that directly follows a letter is the end of a word.

**Cost.** `checkls</tool_call>`, a call with no arguments, no opening tag and no space or stop before it, comes as words. It can't be told from "tools".

**Test.** `test_a_word_that_ends_like_a_tools_name_is_no_call`.
