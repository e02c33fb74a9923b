//go:build wasip1

package net

import "time"

// The anchor owns the real socket and tunes it. These options change no byte that is sent, so they
// are accepted and ignored: the stock functions fail, and a driver may then give up its connection.

//driftwood:replace sockopt_fake.go
func setKeepAlive(fd *netFD, keepalive bool) error { return nil }

//driftwood:replace tcpsockopt_stub.go
func setKeepAliveIdle(fd *netFD, d time.Duration) error { return nil }

//driftwood:replace tcpsockopt_stub.go
func setKeepAliveInterval(fd *netFD, d time.Duration) error { return nil }

//driftwood:replace tcpsockopt_stub.go
func setKeepAliveCount(fd *netFD, n int) error { return nil }

//driftwood:replace tcpsockopt_stub.go
func setNoDelay(fd *netFD, noDelay bool) error { return nil }
