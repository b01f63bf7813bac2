# A refusal opened an upgraded folder

A run of `shoal store upgrade` that refuses calls the store's fence off, and then takes down its folder's. If it was paused in between, another member's run could succeed. Its own member then marked the folder as upgraded, and the first run woke and took that fence down. An old release could open the folder, though the store refused it.

Looking at the fence first, as the run did, only moved the gap. So would looking at the store again afterwards, since the run can be killed there.
Now the member marks its folder only when no run holds `upgrade.lock` there. A run that begins later finds the store upgraded, and takes nothing down. A paused run holds up only its own coordinator, whose log says so.

**Test.** `test_a_run_that_is_paused_as_it_refuses_opens_no_upgraded_members_folder`.
