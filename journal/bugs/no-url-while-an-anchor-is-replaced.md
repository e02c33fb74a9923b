# A program had no URL while its anchor was being replaced

**How it showed.** An independent review twice saw a program without a URL during `up --replace`.

**Cause.** An anchor whose control connection had dropped was left out at once, and a replacement drops it for some milliseconds.

**Fix.** It is left out once its port has refused a connection, or after a second.

**Test.** `an_anchor_keeps_its_urls_through_a_moment_without_a_connection_unless_its_port_refuses`.

**Cost.** The URL of an anchor that is reset and then silent is given out for one second more. No format changes.
