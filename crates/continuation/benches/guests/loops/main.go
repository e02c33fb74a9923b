// Tight loops and recursion, where a test in each iteration costs the most.
package main

import (
	"crypto/sha256"
	"slices"
)

//go:wasmimport bench next_round
func nextRound(checksum uint32) uint32

func fibonacci(n uint32) uint32 {
	if n < 2 {
		return n
	}
	return fibonacci(n-1) + fibonacci(n-2)
}

func main() {
	text, numbers, vector := make([]byte, 200_000), make([]uint32, 20_000), make([]float32, 1536)
	for checksum := uint32(0); nextRound(checksum) != 0; {
		for i := range numbers {
			checksum = checksum*1664525 + 1013904223
			numbers[i], vector[i%len(vector)] = checksum, float32(checksum%100)
		}
		slices.Sort(numbers)
		for range 1000 {
			var product float32
			for _, x := range vector {
				product += x * x
			}
			checksum += uint32(product)
		}
		checksum += numbers[100] + fibonacci(27) + uint32(sha256.Sum256(text)[0])
	}
}
