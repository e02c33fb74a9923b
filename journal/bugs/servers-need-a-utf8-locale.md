# A replicated cluster did not start without a UTF-8 locale, if its folder's name was not ASCII

**How it showed.** `make test` was run as an ordinary user with an empty environment. A metadata node ended as it started, since it could not find `/tmp/a cl??ster …`.

**Cause.** Java encodes the names of files as its locale says. With none, as under cron or in most containers, it has only ASCII.

**Fix.** Every JVM that Driftwood starts gets `LC_ALL=C.UTF-8`.

**Test.** `a_replicated_cluster_starts_in_a_locale_that_has_only_ascii`.

**Cost.** Such names now need that locale to exist, as it does in Debian, Ubuntu, Alpine and RHEL 8 or later. The system's messages in the servers' logs are in English.
