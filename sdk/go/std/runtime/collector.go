//go:build wasip1

package runtime

// Fresh memory can be allocated in hardly any steps, so a slice is no bound on it.
const allocationSliceBytes = 4 << 20

var allocatedWhileMarking uintptr

// This is called for each allocation during a collection, which may need its worker in order to end.
//
//driftwood:replace malloc.go
func deductAssistCredit(size uintptr) {
	stock_deductAssistCredit(size)
	allocatedWhileMarking += size
	if gp := getg().m.curg; gp != nil && allocatedWhileMarking >= allocationSliceBytes {
		allocatedWhileMarking = 0
		gp.preempt, gp.stackguard0 = true, stackPreempt
		if getg() == gp && canPreemptM(gp.m) && isFarPastGoal() {
			gcWaitOnMark(work.cycles.Load())
		}
	}
}

// On one core, the pacer can let a goroutine allocate many times the goal before a collection ends.
// Memory never shrinks here, and a program ends at its limit, so such a goroutine has to wait.
func isFarPastGoal() bool {
	live := gcController.heapLive.Load()
	return live-live/5 > gcController.heapGoal()
}

// The collector asks this while it works in idle time. The runtime's own loops are not interrupted, so
// it must also stop for a timer.
//
//driftwood:replace proc.go
func pollWork() bool {
	when := getg().m.p.ptr().timers.wakeTime()
	return when != 0 && when <= nanotime() || stock_pollWork()
}
