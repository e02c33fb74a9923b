// Goroutines that never wait, beside others that must run all the same. The argument names a case.
// Each prints what it prints natively. All but the time zones need preemption.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	stop          atomic.Bool
	large, copied = make([]byte, 1<<20), make([]byte, 1<<20)
)

type node struct {
	next  *node
	value int
}

// Calls nothing, and has neither a frame nor a check of its stack.
//
//go:noinline
func forEver() {
	for {
	}
}

//go:noinline
func recurse(depth int) int {
	if depth == 0 {
		return 1
	}
	return recurse(depth-1) + recurse(depth-1)
}

// Each runs until the end of the program, or until it is stopped.
var spinners = []func(){
	forEver,
	func() {
		for !stop.Load() {
		}
	},
	func() { recurse(100) },
	func() {
		depth := 100
		var closure func(int) int
		closure = func(at int) int {
			if at == depth {
				return 1
			}
			return closure(at+1) + closure(at+1)
		}
		closure(0)
	},
	func() {
		for first, second := new(node), new(node); ; first, second = second, first {
			first.next = second
		}
	},
	func() {
		for {
			copied = append(copied[:0], large...)
		}
	},
	func() {
		for bytes.IndexByte(large, 1) < 0 {
		}
	},
	func() {
		for a, b := make([]int, 1000), make([]int, 1000); reflect.DeepEqual(a, b); {
		}
	},
	func() {
		jobs := make(chan int)
		go func() {
			for range jobs {
			}
		}()
		for {
			jobs <- 1
		}
	},
	func() {
		for {
			runtime.Gosched()
		}
	},
	func() {
		for stats := new(runtime.MemStats); ; {
			runtime.ReadMemStats(stats)
		}
	},
}

// A goroutine may not be preempted inside a Pool. Loops of some lengths are there at every regular try.
func drainPool(padding int) {
	var pool sync.Pool
	for !stop.Load() {
		pool.Put(pool.Get())
		for range padding {
			stop.Load()
		}
	}
}

func spin() {
	listener, err := net.Listen("tcp", ":80")
	if err != nil {
		panic(err)
	}
	for _, spinner := range spinners {
		go spinner()
	}
	for padding := range 16 {
		go drainPool(padding)
	}
	time.Sleep(time.Millisecond)
	runtime.GC()
	fmt.Println("woken")
	user, _ := listener.Accept()
	io.Copy(user, user)
}

// The list and the sums are only in registers, and the array is on a stack that is worth shrinking.
//
//go:noinline
func walk(list *node, rounds int) (whole int, single float32, double float64) {
	var local [64]struct{ a, b, c int }
	for range rounds {
		for at := list; at != nil; at = at.next {
			whole, single, double = whole*31+at.value, single/2+float32(at.value), double+0.25
		}
		for index, entry := range local[:] {
			local[index].a = entry.a + entry.b + whole
			whole += entry.a
		}
	}
	return
}

// Swaps pointers, so that an interruption within a write barrier would lose a node.
//
//go:noinline
func shuffle(heads []*node, rounds int) (sum int) {
	for round := range rounds {
		a, b := heads[round%len(heads)], heads[round*7%len(heads)]
		a.next, b.next = b.next, a.next
		sum = sum*31 + a.next.value
	}
	return
}

//go:noinline
func deepen(depth int) byte {
	var frame [1024]byte
	if depth > 0 {
		frame[depth] = deepen(depth - 1)
	}
	return frame[depth/2]
}

func compute() {
	go func() {
		for {
			runtime.GC()
		}
	}()
	var group sync.WaitGroup
	var results [4]string
	for worker := range results {
		group.Go(func() {
			var list *node
			var heads []*node
			for value := range 1000 {
				list = &node{list, value + worker}
				heads = append(heads, &node{next: &node{value: value}})
			}
			deepen(200)
			results[worker] = fmt.Sprint(walk(list, 20_000)) + fmt.Sprint(" ", shuffle(heads, 10_000_000))
		})
	}
	group.Wait()
	fmt.Println(results)
}

// Gigabytes of garbage, in few steps.
// Marking these pointers takes long, and making garbage takes no time at all.
func litterBesidePointers() {
	var live [][]*int
	for range 400 {
		live = append(live, make([]*int, 10_000))
	}
	for range 4000 {
		large = make([]byte, 1<<19)
	}
	runtime.KeepAlive(live)
}

func litter() {
	litterBesidePointers()
	var history []string
	for range 20 {
		time.Sleep(time.Millisecond)
		for range 5000 {
			history = append(history, strings.Repeat("word ", 100))
		}
		answer := ""
		for range 12000 {
			answer += "token "
		}
		for range 200 {
			large = make([]byte, 2<<20)
		}
		history = append(history, answer)
	}
	fmt.Println(len(history))
}

func zones() {
	berlin, err := time.LoadLocation("Europe/Berlin")
	_, unknown := time.LoadLocation("Europe/Nowhere")
	morning := time.Date(2027, 7, 1, 9, 0, 0, 0, time.Local)
	fmt.Println(time.Local, morning, morning.In(berlin), err, unknown)
}

func main() {
	map[string]func(){"spin": spin, "compute": compute, "litter": litter, "zones": zones}[os.Args[1]]()
}
