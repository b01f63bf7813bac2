# `shoal init` replaced a site's authority

Found by a reading of the code (model-run).

**How it showed.** With `secret` missing from the site, adding a host made a new secret and authority over the old ones. A
host with a public IPv6 address listened on IPv4 alone.

**Cause.** The missing file was taken for a new site. Only the peers' address chose what to bind.

**Fix.** A site that has coordinators and no secret is refused, with the place of a copy. Either address can choose IPv6.

**Tests.** `test_a_lost_secret_founds_no_new_authority_and_a_public_ipv6_address_is_listened_on`.

**Cost.** None.
