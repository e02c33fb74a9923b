// What rewritten code calls. build/runtime.js declares it at the top of the bundle.

declare const __driftwood: Record<string, any>;
