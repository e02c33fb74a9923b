#!/usr/bin/env bash
# node.sh WEED DIR HOST RACK FIRST_HOST: one machine of a SeaweedFS store with two synced copies.
#
# Each machine has a volume server, a filer and an S3 gateway on port 8333, and the first has the
# master. That flatters it: a real cluster needs three masters, and a replicated filer index.
set -euo pipefail
weed=$1 dir=$2 host=$3 rack=$4 first=$5
mkdir -p "$dir"/{master,volumes,filer} && cd "$dir"
trap 'kill $(jobs -p)' EXIT
if [ "$host" = "$first" ]; then
  # Small volumes and frequent vacuums, so that space comes back within about a minute.
  "$weed" master -ip="$host" -ip.bind=0.0.0.0 -port=5333 -port.grpc=15333 -mdir=master -peers=none \
    -telemetry=false -defaultReplication=010 -volumeSizeLimitMB=256 -vacuumIntervalSeconds=30 &
fi
master=$first:5333.15333
"$weed" volume -ip="$host" -ip.bind=0.0.0.0 -port=5080 -dir=volumes -max=200 -rack="$rack" -master="$master" &
"$weed" filer -ip="$host" -ip.bind=0.0.0.0 -port=5888 -defaultStoreDir=filer -master="$master" \
  -maxMB=8 -s3 -s3.port=8333 -s3.port.grpc=15334 -s3.port.iceberg=0 -s3.port.lance=0 &
if [ "$host" = "$first" ]; then
  until echo 's3.bucket.create -name driftwood
fs.configure -locationPrefix=/buckets/ -fsync -replication=010 -apply' |
    "$weed" shell -master="$master" -filer="$host:5888" | grep fsync; do sleep 1; done
fi
wait
