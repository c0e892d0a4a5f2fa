# Site names were not validated

An independent follow-up test found it. `--site north,south` commanded two other sites.

**Cause.** Any text was accepted.

**Fix.** A name has 1 to 64 characters, and no comma or control character. An `id`, and the configuration in a
recording, may still have any text.

**Test.** `a_site_name_that_dispatch_cannot_address_is_refused_except_in_a_recording`.

**Cost.** Such a site must be renamed.
