# Files had no permissions, or no time of change

2027-01-09. Found by independent reviews, made by models.

| How it showed | The cause | The fix |
|---|---|---|
| All in an archive that Python made had mode 000. `chmod` silently did nothing, in Go too. | WASI has no permissions, though the host kept them for `node:fs`. | Python calls the same interface as `node:fs`. Go uses two additions to WASI 0.1. All three have a umask. |
| Python could unpack no tar | It believed that it was root, and had no `chown`. | `chown` succeeds and changes nothing, in all three. |
| Python could not zip a file of its project | Those were dated 1970. | Python sees 2 January 1980. |
| `git status` missed an edit that kept its length and time | `ctime` and `birthtime` were copies of `mtime`. | The host keeps both. |
| `cp` turned a directory of mode 700 into 755 | Its messages had no mode for a directory. | They have one. |

The first version of `chown` refused other owners, which seemed more honest. But `tarfile` swallows that error, and then skips the file's permissions and times as well.

[Files as on Linux](../files-as-on-linux.md) says how the host's part stays clear of old journals.

## Tests and cost

The three tests in `languages/files`, `permissions_and_times_of_change_begin_at_level_3_and_the_journal_before_it_replays`, and `a_private_directory_stays_private_and_its_owner_can_fill_it`.

Times of change, Go's permissions and those of `cp`'s directories wait for format level 3. Each `stat` in Python runs a function of the SDK and one more call to the host, and in `node:fs` two more.
A write to a file may dirty one more page, which 256 files share. `cp` asks once more for each directory that it copies out.
