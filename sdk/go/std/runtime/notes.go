//go:build wasip1

package runtime

const (
	profileWaitNs = 100e6
	// No signal ever comes. The timer only keeps a wait for one from being called a deadlock.
	signalWaitNs = 365 * 86400e9
)

// The goroutines of os/signal and of the profiler wait here. The stock function spins, so the
// scheduler would never look at the network again.
//
//driftwood:replace lock_wasip1.go
func notetsleepg(n *note, ns int64) bool {
	step := int64(profileWaitNs)
	if n == &sig.note {
		step = signalWaitNs
	}
	for start := nanotime(); n.key == 0 && (ns < 0 || nanotime()-start < ns); {
		timeSleep(step)
	}
	return n.key != 0
}
