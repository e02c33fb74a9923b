# The coding example's shell damaged links and files

2027-01-09. Found by an independent review, made by a model as an author of agents.

| How it showed | The cause | The fix |
|---|---|---|
| `mv /tmp/x .` failed with `EXDEV` | The example made `mv` of `rename` alone. | It then copies and removes. |
| `cp -r` made relative links absolute | So does Node's `cp`, by default. | `verbatimSymlinks` |
| `sed -i` replaced the Latin-1 bytes of a file | just-bash edits text as UTF-8, and does the same natively on its own file system. | The example refuses to write U+FFFD over a file that is not UTF-8. |

Reading such a file as Latin-1 would not do, since the shell writes it back as UTF-8.

`the_coding_example_clones_searches_edits_commits_and_pushes_through_crashes` has a step for each. The cost is one more read of a file whose new text has U+FFFD.
