# `cp` out replaced a device, a pipe or a link with a plain file

**Found by** an independent review.

**How it showed.** A destination that was a FIFO, a null device or a link such as `/dev/stdout` became a regular file, and nothing was printed. A file of mode 0600 became 0644.

**Cause.** Each file was renamed over whatever had its name. That is right below the top of a copy, where a program chooses the names, but the top is what the user typed.

**Fix.** None yet.
