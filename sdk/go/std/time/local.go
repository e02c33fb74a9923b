//go:build wasip1

package time

import (
	"internal/stringslite"
	"syscall"

	// The zones are part of the module, so that they are the same on every machine and in every replay.
	_ "time/tzdata"
)

// As on Linux, $TZ is a zone's name or a file's path, and anything else means UTC.
//
//driftwood:replace zoneinfo_wasip1.go
func initLocal() {
	name, isSet := syscall.Getenv("TZ")
	if !isSet {
		stock_initLocal()
		return
	}
	name = stringslite.TrimPrefix(name, ":")
	var sources []string
	if stringslite.HasPrefix(name, "/") {
		sources = []string{""}
	}
	if zone, err := loadLocation(name, sources); err == nil {
		localLoc = *zone
	} else {
		localLoc.name = "UTC"
	}
}
