#!/usr/bin/env bash
# build.sh OUTPUT: SeaweedFS 4.53, with every write to the filer's index synced.
set -euo pipefail
module=github.com/seaweedfs/seaweedfs@v0.0.0-20261109003541-7506e5f91cd6
output=$(realpath "$1") source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
go mod download $module
cp -r --no-preserve=mode "$(go env GOMODCACHE)/$module/." "$source"
# Its S3 gateway does not ask for this. Volumes and their indexes obey `fs.configure -fsync`.
sed -i 's/if filer.SyncWrite(ctx) {/if true {/' "$source/weed/filer/leveldb2/leveldb2_store.go"
CGO_ENABLED=0 go build -C "$source" -ldflags='-s -w' -o "$output" ./weed
