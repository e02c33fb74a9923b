//go:build wasip1

package rand

//go:wasmimport wasi_snapshot_preview1 random_get
//go:noescape
func hostRandom(out *uint64, size uint32) uint32

// The runtime's generator lives in memory, so a fork would draw the same numbers as its parent.
func hostUint64() (drawn uint64) {
	hostRandom(&drawn, 8)
	return drawn
}

//driftwood:replace rand.go
func (*runtimeSource) Int63() int64 {
	return int64(hostUint64() & rngMask)
}

//driftwood:replace rand.go
func (*runtimeSource) Uint64() uint64 {
	return hostUint64()
}
