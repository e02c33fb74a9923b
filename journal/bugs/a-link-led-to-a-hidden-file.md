# A build packed a hidden file if a link led to it

2027-01-09. Found by an independent test of the clients, made by a model.

**How it showed.** A Python build leaves out `.env`, but with a link `prompt.txt -> .env` every program could read it.

**Cause.** [The check of links](python-build-followed-links-out.md) asked only whether the target is in the project. That of the manifest's `files` had the same hole.

**Fix.** Both refuse a link whose target is hidden, or is in a hidden directory of the project. `files` still packs all that is in the directory that it names, and follows pnpm's links into `node_modules/.pnpm`.

**Tests.** `a_python_build_follows_only_links_that_stay_in_the_project`, `a_clusters_files_and_links_that_leave_the_project_are_refused_by_name`.

**Cost.** Whoever meant such a link must copy the file.
