package main

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

// None of these returns.
var behaviours = map[string]func(){
	"spin": func() {
		for {
		}
	},
	"spin-on-clock": func() {
		for {
			time.Now()
		}
	},
	"flood-console": func() {
		for {
			fmt.Println(rand.Text())
		}
	},
	"flood-socket": func() {
		for junk := make([]byte, 1<<20); ; {
			if conn, err := net.Dial("tcp", os.Getenv("SINK")); err == nil {
				for err == nil {
					_, err = conn.Write(junk)
				}
				conn.Close()
			}
		}
	},
	"hoard-sockets": func() {
		for {
			var hoard []interface{ Close() error }
			var dials sync.WaitGroup
			for range 5000 {
				dials.Go(func() {
					if conn, err := net.Dial("tcp", os.Getenv("SINK")); err == nil {
						hoard = append(hoard, conn)
					}
				})
			}
			dials.Wait()
			time.Sleep(5 * time.Second)
			for _, conn := range hoard {
				conn.Close()
			}
		}
	},
	"trap": trap,
	"allocate": func() {
		for hoard := [][]byte{}; ; {
			hoard = append(hoard, make([]byte, 1<<20))
		}
	},
}
