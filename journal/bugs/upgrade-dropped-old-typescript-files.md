# An upgrade dropped the files of a TypeScript program of 0.3.0

**Found by** an independent review of backups and releases.

**How it showed.** A program that 0.3.0 had built wrote `/tmp/notes`. After `build`, `deploy` and `upgrade`, which succeeded, the file was gone.

**Cause.** The `node:fs` of 0.3.0 keeps files in the JavaScript heap, so the host handed over an empty `/tmp`.

**Fix.** The host cannot get at them, or tell whether there are any. Such a program is refused new code, with the reason, unless `--drop-files` accepts the loss. It is known by its module's level and by the script in its bundle.

**Test.** `only_a_typescript_module_of_level_1_hides_its_files`.

**Cost.** Programs that never wrote a file need the flag too, once. An executor of 0.4.0 does not check.
