# Thread pools without threads

2027-01-01

Frameworks call tools and blocking clients through `ThreadPoolExecutor`, and a program has one thread.

The obvious stand-in runs the job inside `submit`, and a prototype did. But LangGraph's blocking `stream` submits a job that waits on a semaphore, and only
then the job that releases it. Run at once, the first never returns.

So jobs are queued, and run when their submitter waits. Futures, queues, events and semaphores all wait through `threading.Condition`, so one
replacement covers them, and a job that waits runs the others on top of its own stack. The event loop, `time.sleep`, `accept` and the program's end run the queue too,
for jobs that nobody waits for. A wait with no timeout and no job left can never end, so it raises.

`threading.Thread` is not queued like this. Most threads loop for ever, as exporters of traces do, and one of those would never give the stack back. That would
take switching stacks inside the interpreter.
