module wasm-build

go 1.26.0

tool wasm-build
