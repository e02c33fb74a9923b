# TypeScript's modules gave wrong bytes

**How it showed.** `StringDecoder` made "104,105" of a `Uint8Array`. `fs` and `zlib` took a `Float32Array` for its numbers, and
`fs` a stream for its name. `TextEncoderStream` broke a divided surrogate pair. `createGunzip` stopped after one member, and
`DecompressionStream` ended cleanly on half a file.

**Cause.** The packages behind these modules expect Buffers and check little. The engine's decompressor does not check for its
end.

**Fix.** Each entry point converts what Node.js accepts, and throws on the rest. One codec serves `zlib`, the web's streams and
`fetch`. Comparing with Node.js found more of the kind, in `stream/consumers` and in Buffer's `hex`, which are fixed too.

The same comparison found, and this fixes: `digest(null)`, an HMAC key's `encoding`, `fill` with a typed array, `path.format`
without a dot, zlib's `flush` option, headers in a list or ending in the byte 0xa0, and a `fetch` that ignored `integrity`.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `data`, `text` and `compression`.

**Cost.** Not measured.
