# An upgrade poured a variable into a second copy of its module

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** A package was in `src/`, which main.py put on `sys.path`. The dry run and the upgrade said that `src.shop.memory.notes` was carried, and it was gone. With the import at the top of main.py, the build advised adding `shop` to requirements.txt.

**Cause.** The new code imported the file by its path, though it was loaded as `shop.memory`. The build looked for the project's modules only beside main.py.

**Fix.** A file that is loaded is never imported again, and one that is not is imported by the name that it had in the old code. Either name will do in the manifest. A file that has run twice refuses. If a project mentions `sys.path`, the build looks in its folders for what no library provides.

**Tests.** `a_package_in_a_folder_on_the_path_runs_once`, and `languages/python/project_files.py`.

**Cost.** None.
