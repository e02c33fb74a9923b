# A key that was published for encrypting verified logins

**Found by** an independent review of teams.

**How it showed.** A JWT was accepted though the `jwks` gave its key `key_ops: ["encrypt"]`. The anchor looked at `use`, which says the same thing in another way, and not at this.

**The fix.** A key that lists operations must list `verify` or `sign`. The second is wrong for a public key, but refusing it would lock out the users of a provider that copies it from the private one.

**Test.** `a_key_that_is_published_for_another_purpose_verifies_nothing`.
