# The pages failed behind a proxy, and said too little

**Found by** independent tests of the join page (model-run).

**How it showed.** Behind a proxy that ends TLS, a tab stopped at once. A path in `front_url` broke both pages. The join page dropped its warning of unconfirmed
credit on a reload, told a banned device "Connecting" and that its key was wrong, and never showed that a name was blanked.

**Cause.** A browser throws for a ws:// URL in an https:// page, and the tab took that as final. All paths began at the host's root. The notices were never written.

**Fix.** Such a URL counts as unreachable, so the relay is tried. Paths are relative to the page. The page reads its saved receipts when it opens, says
"Turned away" with the reason, and shows its public name and owner. A banned device's key is refused as such.

**Tests.** `tests/browser/test_protocol.py`, `tests/browser/test_join_page.py` and `tests/front/accounts/test_volunteer_keys.py`.

**Cost.** None.

## The docs' `pip install` failed

The same tests followed the docs on a system Python, where `pip install` failed. The steps for a worker and for a coordinator now make a virtual environment first.
`test_nothing_is_installed_into_a_system_python` in `tests/test_docs.py` holds every block of commands in the manual to that.
