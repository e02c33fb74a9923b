// Command driftwood-s3 stands in for a provider's S3 in tests: the Versity gateway over a directory.
// It syncs nothing, so it must not hold anything that matters.
//
//	driftwood-s3 LISTEN_ADDRESS DIRECTORY
//
// Each folder in DIRECTORY is a bucket. The one account's keys come from AWS_ACCESS_KEY_ID and
// AWS_SECRET_ACCESS_KEY.
package main

import (
	"context"
	"log"
	"os"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
)

const maxConnections = 1000

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: driftwood-s3 LISTEN_ADDRESS DIRECTORY")
	}
	listen, dir := os.Args[1], os.Args[2]
	files, err := posix.New(dir, meta.XattrMeta{}, posix.PosixOpts{ForceNoObjLockFile: true})
	if err != nil {
		log.Fatalf("cannot keep objects in %s: %v", dir, err)
	}
	log.Fatal(embedgw.RunVersityGW(context.Background(), files, &embedgw.Config{
		RootUserAccess:    os.Getenv("AWS_ACCESS_KEY_ID"),
		RootUserSecret:    os.Getenv("AWS_SECRET_ACCESS_KEY"),
		Region:            "us-east-1",
		Ports:             []string{listen},
		MaxConnections:    maxConnections,
		MaxRequests:       maxConnections,
		MultipartMaxParts: 10000,
		KeepAlive:         true,
		Quiet:             true,
	}))
}
