# A second tab erased the owner and raised the data cap

An independent test of the pages (model-run) opened `/join` twice, chose 5 GB and an owner in one tab, and tapped Start in the other. The owner's total left the ledger, and the cap became 50 GB.

Start saved the tab's whole form, which had been filled once, when the page opened. Now a field is saved when it changes, and alone. The other tabs' forms follow, a waiting tab reads the choices when its turn comes, and a lending one follows the cap at once.
So a choice also outlasts a reload before any Start.

`test_a_tab_changes_only_the_choices_that_were_changed_in_it` and `test_a_choice_outlasts_a_reload_before_any_start` failed before.

An independent test of that fix (model-run) found a bug that it had caused. After Back, the browser put an old choice into the form, while Start used the saved one. The form now turns that off, and is filled whenever the page is shown.
