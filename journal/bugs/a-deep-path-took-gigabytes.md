# One deep path in an upload took gigabytes

**Found by** an independent review.

**How it showed.** A module of 6 MB named one file three million folders deep. It was deployed, and took 2 GB of the leader and of every executor.

**Cause.** A folder takes two bytes of a path and over 600 of memory, and nothing limited them. Since overlays, the leader built that tree in its own process, outside the compiler's limits and its queue.

**Fix.** The confined compiler checks each upload before anything else looks into it. It refuses a path of over 4,095 bytes, and more than 250,000 files or 50,000 folders. A limit on one path would not do, since many paths can each be deep. Stored modules are not checked again, so all still open.
The leader only counts the upload's own list of files before it splits that up. Encoding and hashing an overlay have left the API's threads.

The same reading found that any number of bodies of 1 GiB could be held at once, and that a controller which did not lead took one from any token, for any route. They now [share a pool](../pools-and-shares.md).

**Tests.** `files_are_refused_for_a_long_path_or_for_their_number_and_a_folder_counts_once`, `an_upload_with_an_absurd_path_is_refused` and `a_token_with_uploads_that_never_end_is_refused_more_and_keeps_nobody_else_waiting`.

**Cost.** Each deploy starts one or two more short processes.
