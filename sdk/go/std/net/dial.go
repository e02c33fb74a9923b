//go:build wasip1

package net

import (
	"context"
	"internal/strconv"
	"os"
	"syscall"
)

// A string crosses the boundary as a pointer and a length.
//
//go:wasmimport driftwood dial
//go:noescape
func hostDial(address string, fd *int32) syscall.Errno

//go:wasmimport driftwood dialled
func hostDialled(fd int32) syscall.Errno

// explainedError tells a person why, and lets errors.Is see the usual code.
type explainedError struct {
	text  string
	errno syscall.Errno
}

func (e *explainedError) Error() string { return e.text }
func (e *explainedError) Unwrap() error { return e.errno }

// Every way to dial TCP ends here, once the name has been looked up. It waits for the peer only under a
// tcp:// or tls:// rule. Under any other, a failure to reach it shows on a later read or write.
//
//driftwood:replace tcpsock_posix.go
func (sd *sysDialer) dialTCP(ctx context.Context, laddr, raddr *TCPAddr) (*TCPConn, error) {
	if err := ctx.Err(); err != nil {
		return nil, mapErr(err)
	}
	if isInProcess(raddr) {
		return sd.stock_dialTCP(ctx, laddr, raddr)
	}
	fd, err := connectByRule(raddr)
	if err != nil {
		return nil, err
	}
	fd.setAddr(&TCPAddr{IP: IPv4zero}, raddr)
	if err = sd.control(ctx, fd); err == nil {
		err = awaitPeer(ctx, fd)
	}
	if err != nil {
		fd.Close()
		return nil, err
	}
	return &TCPConn{conn{fd}}, nil
}

// awaitPeer lets other goroutines run until the anchor says whether it has connected, or ctx ends.
func awaitPeer(ctx context.Context, fd *netFD) error {
	errno := hostDialled(int32(fd.pfd.Sysfd))
	if errno == syscall.EAGAIN {
		stop := context.AfterFunc(ctx, func() { fd.pfd.SetWriteDeadline(aLongTimeAgo) })
		err := fd.pfd.RawWrite(func(sysfd uintptr) bool {
			errno = hostDialled(int32(sysfd))
			return errno != syscall.EAGAIN
		})
		if !stop() {
			return mapErr(ctx.Err())
		}
		if err != nil {
			return err
		}
	}
	if errno != 0 {
		return os.NewSyscallError("connect", errno)
	}
	return nil
}

func connectByRule(raddr *TCPAddr) (*netFD, error) {
	var target string
	for _, host := range hostsAt(raddr.IP) {
		target = JoinHostPort(host, strconv.Itoa(raddr.Port))
		var sysfd int32
		switch errno := hostDial(target, &sysfd); errno {
		case 0:
			return adoptSocket(sysfd)
		case syscall.EACCES:
		default:
			return nil, os.NewSyscallError("connect", errno)
		}
	}
	return nil, &explainedError{"no [[egress]] rule in driftwood.toml grants " + target, syscall.EACCES}
}

// control lets the dialer's own function refuse the connection, before any byte is sent.
func (sd *sysDialer) control(ctx context.Context, fd *netFD) error {
	network := "tcp6"
	if isIPv4(fd.raddr) {
		network = "tcp4"
	}
	switch {
	case sd.ControlContext != nil:
		return sd.ControlContext(ctx, network, fd.raddr.String(), newRawConn(fd))
	case sd.Control != nil:
		return sd.Control(network, fd.raddr.String(), newRawConn(fd))
	}
	return nil
}

// Lookups of DNS records other than addresses fail here too.
//
//driftwood:replace udpsock_posix.go
func (sd *sysDialer) dialUDP(ctx context.Context, laddr, raddr *UDPAddr) (*UDPConn, error) {
	return nil, &explainedError{"Driftwood has no UDP", syscall.EPROTONOSUPPORT}
}

func adoptSocket(sysfd int32) (*netFD, error) {
	// There is one thread, so a blocking read would stop every goroutine.
	if err := syscall.SetNonblock(int(sysfd), true); err != nil {
		syscall.Close(int(sysfd))
		return nil, os.NewSyscallError("fd_fdstat_set_flags", err)
	}
	fd := newFD("tcp", int(sysfd))
	if err := fd.init(); err != nil {
		fd.Close()
		return nil, err
	}
	return fd, nil
}
