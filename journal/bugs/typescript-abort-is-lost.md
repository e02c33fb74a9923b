# An abort was lost after a collection

**How it showed.** A signal from `AbortSignal.any` that was only a link in a chain, or only had a listener, never fired.

**Cause.** Its sources held it weakly, and nothing else held it.

**Fix.** As in the standard, a signal follows its sources' sources, and they hold it for as long as it has listeners.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `signals`.

**Cost.** As in Node.js, a signal whose listener is never removed lives until it is aborted, or as long as its sources.
