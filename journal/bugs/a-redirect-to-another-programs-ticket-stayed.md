# A redirect to another program's ticket stayed with the first

**Found by** an independent review.

**How it showed.** A lobby answered 303 to Alice's ticket URL. The anchor put the lobby's credential in front, and the lobby answered in her place, or the user got a 403.

**Cause.** At a secret URL only another secret URL was left alone, and under a name only the program's own prefix.

**Fix.** Either way, a URL keeps its path if that begins with a valid credential, or names a program and has a ticket or a JWT in its query. Any other value of `ticket` may be the program's own, and does not count. Such a URL now also gets `https` if its user came that way.

**Tests.** `a_redirect_that_has_another_programs_credential_leads_to_that_program`.

**Cost.** None.
