# One `stop` ended two programs

**How it showed.** The answer to `driftwood stop p` was lost. A supervisor saw that `p` had ended, removed it, and started a new `p`.
The command then repeated its request, which stopped the new one and deleted its state.

**Cause.** The client repeats a request until its result is known, and the request held only the name. `rm`, `migrate`, `upgrade`, `fork`,
`retry`, `rotate-url` and a program's secrets had the same shape. So had `upgrade --app`, `dev` and `logs --follow`, which go on using a name that they saw earlier.

**Fix.** The client looks the id up once, and every attempt carries it as `?id=`. The leader refuses a command whose name has become another
program's, in the same step that would have begun it. A repeated `fork` whose child exists still succeeds, and so does a repeated `rm`.
The dashboard's `migrate` sends the id too.

**Test.** `a_command_that_arrives_late_leaves_the_next_program_of_that_name_alone`.

**Cost.** One more call for most of these commands; not measured. The API gains an optional parameter, and nothing that is stored changes.
