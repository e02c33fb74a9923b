//go:build wasip1

package http

import (
	"net"
	"unsafe"
)

//go:wasmimport wasi_snapshot_preview1 poll_oneoff
//go:noescape
func pollOneoff(subscriptions, events unsafe.Pointer, count uint32, ready unsafe.Pointer) uint32

// The host delivers a request that is written and closed, unless the program has looked for its
// answer in between. A timeout may leave no time for that, so this looks.
//
//driftwood:replace transport.go
func (pc *persistConn) cancelRequest(err error) {
	if socket, isSocket := pc.conn.(*net.TCPConn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(lookForAnswer)
		}
	}
	pc.stock_cancelRequest(err)
}

// lookForAnswer polls, since a read would take a byte that another goroutine may be about to pass on.
func lookForAnswer(fd uintptr) {
	const clock, read, monotonic = 0, 1, 1
	// Each has a kind, and then a descriptor, or a clock and a time of zero.
	subscriptions := [2][6]uint64{{1: read, 2: uint64(fd)}, {1: clock, 2: monotonic}}
	var events [2][4]uint64
	var ready uint32
	pollOneoff(unsafe.Pointer(&subscriptions), unsafe.Pointer(&events), 2, unsafe.Pointer(&ready))
}
