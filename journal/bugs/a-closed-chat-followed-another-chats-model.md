# A closed chat followed another chat's choice of model

**Found by** model-run testers of 0.4.0, in Chromium. After choosing an open model in a new chat, going on with a `:closed` one sent its whole history to the open fleet. The reverse called an open chat private, and the menu could show another model than the one that wrote.

**Cause.** The page kept one choice for all chats and tabs, and read it at each send.

**Fix.** The model is in the chat's record, and is read in the transaction that adds a turn. A chat of an earlier release goes by its last turn. The record also notes if any of it was ever sent to a model that is not closed, since an edit or a retry removes the turn that would tell.
Each reply shows the name that the cluster gave with it. The page sends nothing to a model that is no longer listed, since a cluster of one fleet answers any name.

**A fault of the fix.** A model-run tester typed under a closed model, and then chose an open one in another tab, or reloaded. The draft was stored, and its model was not. A draft now keeps its closed model, until its own tab's menu is changed. A tab that had long been open also had a stale list, so the page now asks for the list before a message's first send.

**Tests.** `tests/browser/test_chat_choices.py`.
