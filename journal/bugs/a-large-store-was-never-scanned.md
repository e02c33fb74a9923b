# A large store was never scanned

**How it showed.** With a million programs and a store of files, the leader logged `a background job failed job=ScanStore` again and again. Nothing else was wrong, and `status` was green.
The scan is what deletes objects that a failed cleanup or a zombie has left behind.

**Cause,** found by reading. Every call to a store of files has 5 s. The search for unfinished uploads was one such call, and walked every program's directory.
A failure brought the next scan forward to 30 s later, and the abandoned walk went on meanwhile.

Store nodes had the same fault. Their listing takes 64 requests, and gives no name until it has all, so one timeout covered them together.

**Fix.** The search reads 1,024 names in each call. A listing on store nodes gets the timeout once for each request. A longer timeout for all calls was rejected, since it is also how a disk that hangs is noticed.

**What is left.** A scan still holds every key in the leader's memory for a moment.
