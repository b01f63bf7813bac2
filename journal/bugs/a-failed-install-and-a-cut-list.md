# A failed install deleted the service, and `shoal credits` cut its list in silence

- **Found by:** an independent test of the worker (model-run).
- **The install:** from a shell with no user bus, a second `--install-service` overwrote the unit, failed, and deleted it. Any failure now puts the earlier file back and starts it. Test: `test_a_failed_install_puts_the_earlier_service_back`, with a stand-in for `systemctl`.
- **The list:** of 24 owners, 20 were shown, since the rankings' route gives no more. The command now says so. No route gives the 21st owner's total. Test: `test_a_list_that_is_cut_says_so`.
