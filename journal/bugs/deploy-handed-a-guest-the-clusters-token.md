# `deploy` handed a guest the cluster's token

**How it showed.** With `files = "."`, a guest read `.driftwood/cluster.json`. So did the guest of somebody else's project, whose
`data/prompt.txt` was a link to that file.

**Cause.** `files` was packed whole, and links were followed wherever they led.

**Fix.** `deploy`, `dev`, `run` and `replay` refuse, and name the file, if it is part of a local cluster, or is reached by a link that leaves the project, or
by one that loops. A manifest may still name a directory outside the project in so many words.

**Test.** `a_clusters_files_and_links_that_leave_the_project_are_refused_by_name`. An independent review found that `run` still followed such links: `a_link_that_leaves_the_project_is_refused_as_it_is_by_deploy`.

A later one found that a Python `build` packed a cluster's files too, by way of a link or with `--dir .`. It now refuses them: `a_python_build_packs_nothing_of_a_local_cluster`. It still follows other links, since a build runs the project's code anyway.

**Cost.** A project that linked to shared files outside itself must copy them, or name their directory. No format changes.
