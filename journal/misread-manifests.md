# Manifests that were silently misread

An independent review wrote 37 manifests by hand. Five forms were accepted, and meant something other than their author did.

| Written | Meant at 0.3.0 |
|---|---|
| `allow = []` | Any request, with the rule's secret. |
| `${secret.X}` in `[env]` or `--env` | That text. |
| `memory` below `[env]` | A variable. |
| `$secret.X` or `{{secret.X}}` in a header | That text, sent to the server. |

Looking for their kin found secrets in `args` and in `allow`, `retry` below `[egress.headers]` or `[env]`, and one header twice in different cases. The stray `retry = "never"` is the worst
of these: the rule stays idempotent.

**`allow = []` is refused, and not made to mean "nothing".** An absent list was stored as an empty one, in apps, specs, checkpoints and journals. Giving it a new meaning takes a new
type in all four, to express a rule that allows nothing, which is the same as no rule. So the manifest's text is parsed a second time, into types where absent and empty differ.

**The checks run only on text that is being deployed or started.** A stored app is never parsed again, and an upgrade does not check the variables that a program already has.

**Filling secrets into variables** was not considered for long. They would be in the heap and in checkpoints, which is what secrets exist to prevent.

One test of spelling serves headers, variables and arguments: `secret.` or `secrets.`, in any case, after a `$` or a `{`. A bare `secret.X` is left alone, since `secret.example.com` is a host.
A variable may still be called `memory` if the setting is given too. Both tests were too wide, and [a review](review-of-lifecycle.md) narrowed them.

`--checkpoint-after-ms` had the same fault in another place: it was only ever a minimum with the default, so 300000 meant 40000. It now sets the age. The limits that bound a failover, which
are those of drafts and of a program whose standby gets none, are still only lowered by it.
