//go:build wasip1

package runtime

const (
	profileWaitNs = 100e6
	signalWaitNs  = 365 * 86400e9
)

var awaitsSignal bool

// The goroutines of os/signal and of the profiler wait here. The stock function spins, so the
// scheduler would never look at the network again.
//
//driftwood:replace lock_wasip1.go
func notetsleepg(n *note, ns int64) bool {
	if n == &sig.note {
		// No signal ever comes, and a timer would keep an idle program from being removed.
		awaitsSignal = true
		block()
	}
	for start := nanotime(); n.key == 0 && (ns < 0 || nanotime()-start < ns); {
		timeSleep(profileWaitNs)
	}
	return n.key != 0
}

// A program that has only a signal left to wait for is not in a deadlock. The caller holds a P, so write barriers are safe.
//
//go:yeswritebarrierrec
//driftwood:replace lock_wasip1.go
func beforeIdle(int64, int64) (*g, bool) {
	if !awaitsSignal || getg().m.p.ptr().timers.wakeTime() != 0 || netpollAnyWaiters() {
		return nil, false
	}
	netpollGenericInit()
	netpoll(signalWaitNs)
	return nil, true
}
