# A key for the site `north` armed the site `north/b`

**Found by.** An independent test of cd37a280.

**How it showed.** `arm` exited with 0, while the replicas refused the same key's `trip`.

**Cause.** The actuator node took the site from the text before the first slash.

**Fix.** It looks the loop up, and takes the site's id from it, as the replicas do.

**Test.** `a_key_arms_only_its_own_site_whatever_the_sites_are_named`.

**Cost.** None.
