# A team saw other teams' programs in `nodes`

**How it showed.** An independent review read it in the code, and a test then showed it. `GET /v1/nodes` gave a token for one app each executor's whole
`Vitals`. Those have the ids and sizes of the largest programs, the ids of the programs that are being downloaded, and the checkpoint store's own words for a refusal.
The same answer had each machine's price, though `capacity` withholds their sum from such a token.

**Cause.** The filter passed `NodeView` whole, under the comment "these name no app". But `Vitals` is a message for the leader, and whoever adds a field
to it has no reason to think of tokens. The test of every route looked for another app's name, and its executors reported blank vitals.

**Fix.** The filter names fields. For a limited token it builds new `Vitals` from seven totals, so a later field stays blank until it is named. Every other answer
that a lesser token can get is taken apart by a pattern with no `..`, so a later field does not compile until it is named.

| Passed whole before | What was found |
|---|---|
| `NodeView` | The above. Its counts of programs and connections, and its memory, are a machine's totals and still pass. |
| `RevisionView`, `IssuedTicket`, `StreamView` | Nothing. Each is about one app, which the leader checks. |
| `Capacity` | Nothing. No limited token gets it. |
| `Folder` | It still passes whole, since it is a joining machine's own certificate. It now takes the role `join` or `admin` here too. |
| Tokens, keys, the audit log, and what replays and backups read | They still pass whole, and only to a grant that may do everything. |

**Not chosen.** A list of keys to keep in the JSON would reach every depth. But a forgotten field would then vanish in silence, and break the typed clients
of teams alone, whom few tests play. The patterns stop at the fields of an answer and of its `History` and `Machine`: a field that is added deeper, as to a `Lineage`, still passes with its program.

**Test.** `a_team_is_told_how_full_an_executor_is_and_not_whose_programs_fill_it`.
