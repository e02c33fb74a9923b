# A rewritten path reached the state handler

**Found by** an independent review, among the limits that `SECURITY.md` listed. What follows is from reading the code, and was not run on 0.5.0.

**How it showed.** A Go program took its route from the query. A user's `PUT` thus reached `/.driftwood/state`, and replaced the program's state. The anchor withheld only the answer.

**Cause.** The handler could not tell the host's request from a user's. The anchor can refuse a path, but not what a program makes of a request.

**Fix.** The host's requests have `Driftwood-State: 1`, which anchors remove from everybody else's. The Go SDK's `ServeMux` answers 404 for that path without it, so handlers that follow the template need no change. The SDKs for Python and TypeScript answer in front of the program's router, and never had the bug.

**Test.** `a_program_that_rewrites_paths_lets_no_user_replace_its_state`.

## The fix was not in the binary

The SDK's new file was missing from the list of those that are compiled into `driftwood`, so no program that `driftwood build` made had the guard. Go builds without it, and the test's guest is built from the repository. We noticed while adding another file.
`every_file_that_go_lays_over_its_library_is_in_the_binary` now holds the list to the folder, and failed before.

## What is left

A program that serves the path with another router must check the header itself, since the SDK cannot get between that router and its handler. One that 0.5.0 built is safe once it is built again.
