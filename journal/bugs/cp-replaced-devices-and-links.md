# `cp` out replaced a device, a pipe or a link with a plain file

**Found by** an independent review.

**How it showed.** A destination that was a FIFO, a null device or a link such as `/dev/stdout` became a regular file, and nothing was printed. A file of mode 0600 became 0644.

**Cause.** Each file was renamed over whatever had its name. That is right below the top of a copy, where a program chooses the names, but the top is what the user typed.

**Fix.** If the path that the user typed exists and is neither a directory nor a regular file, the copy is gathered in a temporary file and then written into it. It cannot be streamed, since a file that the program changes is begun again.
A regular file that is replaced passes its permissions on. Below the top, links are still replaced and never followed.

**Test.** `what_the_user_names_keeps_its_kind_and_its_permissions`.
