# A Python build left out a folder in silence

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** `config/` had a `cluster.json` of the author's, and programs lacked the whole folder.

**Cause.** Any folder with that file was taken for a local cluster, by the build and by `dev`'s watcher.

**Fix.** The build also looks for a cluster's keys, and names each folder or module that it leaves out. The watcher reads the file.

**Tests.** `languages/python/project_files.py`, and the test in `project/sources.rs`.

**Cost.** None.
