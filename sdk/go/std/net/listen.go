//go:build wasip1

package net

import (
	"context"
	"os"
	"sync"
	"syscall"
)

//go:wasmimport driftwood listen
//go:noescape
func hostListen(fd *int32) syscall.Errno

// What the users' listener reports when it was asked for any port. Stock ports count up from 1.
const assignedPort = 49152

// The listener that gets the connections made to the program's URLs.
var users struct {
	sync.Mutex
	listener *TCPListener
}

// A user's connection names no port, so only one listener at a time can have the users. Sharing them
// out would send some to, say, a metrics server.
//
//driftwood:replace tcpsock_posix.go
func (sl *sysListener) listenTCP(ctx context.Context, laddr *TCPAddr) (*TCPListener, error) {
	users.Lock()
	defer users.Unlock()
	if first := users.listener; first != nil && isOpen(first) {
		if laddr.Port == 0 {
			// Nobody outside could know its port. The stock network connects it to this program's dials.
			return sl.stock_listenTCP(ctx, laddr)
		}
		text := "a program has one listener for its users, and that is " + first.Addr().String()
		return nil, &explainedError{text, syscall.EADDRINUSE}
	}

	var sysfd int32
	if errno := hostListen(&sysfd); errno != 0 {
		return nil, os.NewSyscallError("listen", errno)
	}
	fd, err := adoptSocket(sysfd)
	if err != nil {
		return nil, err
	}
	address := *laddr
	if address.Port == 0 {
		address.Port = assignedPort
	}
	fd.setAddr(&address, nil)
	users.listener = &TCPListener{fd: fd, lc: sl.ListenConfig}
	return users.listener, nil
}

func isOpen(listener *TCPListener) bool {
	return listener.fd.pfd.RawControl(func(uintptr) {}) == nil
}

// isInProcess reports whether a listener of the stock network has this address's port.
func isInProcess(address *TCPAddr) bool {
	_, isBound := fakePorts.Load(address.Port)
	return isBound && (address.IP.IsLoopback() || address.isWildcard())
}
