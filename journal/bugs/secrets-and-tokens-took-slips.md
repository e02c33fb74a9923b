# Slips in the input of secrets and tokens

**Found by** an independent review.

**How it showed.** `PUT /v1/secrets/K` with an empty body replaced a working key. A key file with a byte order mark was refused for a line break. `--host a.test,b.test` became one host that matches nothing. `POST /v1/tokens` with `"apps": []` made a token for all apps. A manifest with CRLF gave its multi-line strings `\r\n`.

**Cause.** Only the command line checked for an empty value, one message stood for every byte that a header cannot hold, a host's pattern allowed a comma, and an empty list of apps stood for all.

**Fix.** The leader refuses a value that is empty or only spaces, and names a character that a header cannot hold. The command strips a byte order mark. A host with a comma is refused, but a stored one still loads.
An empty `apps` is refused, and a manifest's line ends are made plain before it is parsed.

**Test.** `a_value_that_no_server_could_want_is_refused_with_its_cause`, `text_that_would_match_nothing_is_refused`, `an_empty_list_of_apps_does_not_stand_for_all` and `a_manifests_line_ends_are_no_part_of_its_strings`. The byte order mark has none.

**Cost.** The command line of 0.5.0 sends an empty `apps`, so it cannot make a token for all apps in a newer cluster.
