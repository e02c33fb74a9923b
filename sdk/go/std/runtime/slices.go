//go:build wasip1

// Time slices. Natively a monitor thread polls the network and preempts a goroutine every 10 ms.
// WebAssembly has no threads or signals, so here that happens after a number of steps, which is the
// same in every replay. Driftwood makes the module count them: see crates/continuation/src/go/slices.rs.

package runtime

import "internal/abi"

const (
	// About 10 ms of ordinary code.
	sliceSteps = 4 << 20
	// How soon to try again at the latest, if the goroutine could not be preempted.
	retryStepsMax = 8 << 10
)

// beginSlice has asyncPreempt called once the program has taken so many more steps.
func beginSlice(steps int64)

func init() { beginSlice(sliceSteps) }

var retryDraw uint32

// retrySoon varies the distance. With a fixed one, a loop can meet every deadline at the same place,
// such as inside sync.Pool, where it may not be preempted.
//
//go:nosplit
func retrySoon() {
	retryDraw = retryDraw*1664525 + 1013904223
	beginSlice(1 + int64(retryDraw>>16)%retryStepsMax)
}

// A program that waits now and then never reaches the end of a slice.
//
//driftwood:replace netpoll_wasip1.go
func netpoll(delay int64) (gList, int32) {
	if isScheduler := getg().m.curg == nil; isScheduler {
		beginSlice(sliceSteps)
	}
	return stock_netpoll(delay)
}

// The stock function can leave room for one event too few, and the next poll then ends the program.
// That cannot allocate, so the room is made here.
//
//driftwood:replace netpoll_wasip1.go
func netpollarm(pd *pollDesc, mode int) {
	for cap(evts) <= len(subs) {
		evts = make([]event, 0, 2*len(subs))
	}
	stock_netpollarm(pd, mode)
}

// sliceEnded is called by asyncPreempt. At pc is either the top of a loop, or the start of a function.
// It must not grow the stack, because the registers that asyncPreempt holds may point into it.
//
//go:nosplit
func sliceEnded(pc uintptr) {
	gp := getg()
	if gp != gp.m.curg || !canPreemptM(gp.m) {
		retrySoon()
		return
	}
	canStop := false
	systemstack(func() {
		requestPreemption(gp)
		canStop = canStopAt(pc)
	})
	if canStop {
		beginSlice(sliceSteps)
		asyncPreempt2()
	}
}

// requestPreemption makes gp give way at its next call, to goroutines that the network has woken too.
func requestPreemption(gp *g) {
	if gp.preempt {
		// It has ignored the request for a whole slice, so look for a loop to stop it in.
		retrySoon()
	} else if beginSlice(sliceSteps); netpollinited() && netpollAnyWaiters() {
		woken, delta := stock_netpoll(0)
		injectglist(&woken)
		netpollAdjustWaiters(delta)
	} else {
		// A program can be checkpointed at any host call.
		sched_yield()
	}
	gp.preempt, gp.stackguard0 = true, stackPreempt
}

// canStopAt is isAsyncSafePoint, for program counters that each stand for many instructions. The
// top of a loop is safe, unless no part of its function is.
func canStopAt(pc uintptr) bool {
	f := findfunc(pc)
	if !f.valid() || pc == f.entry() || f.flag&abi.FuncFlagAsm != 0 {
		return false
	}
	switch funcpkgpath(f) {
	case "runtime", "reflect":
		return false
	}
	// The table ends with the function, and has no entry at all if everything is safe.
	start := pcdatastart(f, abi.PCDATA_UnsafePoint)
	if f.npcdata <= abi.PCDATA_UnsafePoint || start == 0 {
		return true
	}
	table, end, point := f.datap.pctab[start:], f.entry(), int32(abi.UnsafePointSafe)
	for more := true; more; {
		table, more = step(table, &end, &point, end == f.entry())
		if more && end > pc && point == abi.UnsafePointSafe {
			return true
		}
	}
	return false
}
