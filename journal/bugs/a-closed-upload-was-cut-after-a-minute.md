# A closed upload that was answered early was cut after a minute

**Found by** an independent review, by reading.

**How it showed.** A server accepted a closed request of 16 MiB at its head, and read the rest slowly. The anchor hung up after 60 s, and nothing was logged.

**Cause.** The start of the answer was the receipt, so the host forgot the request. An upload that nobody waited for then had a minute in all.

**Fix.** An early answer to a closed request is dropped, and the receipt follows the last byte. If the server stops reading, the request is logged as in doubt. No upload has a limit but its progress.

**Tests.** `a_closed_upload_that_is_answered_early_goes_on_while_it_is_read_and_is_otherwise_in_doubt`.

**Cost.** Later requests to that server wait for the whole upload.
