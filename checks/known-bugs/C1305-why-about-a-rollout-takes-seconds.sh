#!/bin/bash
# On the six-router FRR lab, why about a moment of the rollout takes seconds, where P29 allows one.
# Needs root and what `lab frr` needs. Exit 1: bug, 0: fixed, 2: could not run.
set -u
D=$(mktemp -d); export FABRICWISE_CLUSTER=$D/cluster
trap './fabricwise cluster down >/dev/null 2>&1; rm -rf "$D"' EXIT
./fabricwise lab frr --seed 16 --keep >/dev/null 2>&1 || exit 2
began=$(./fabricwise why 17 903 --json | jq -er .loss.began) || exit 2
for after in 0.001 0.01 0.1 0.5 1; do
  SECONDS=0
  ./fabricwise why 17 903 --until "$(date -u -d "$began + $after seconds" +%FT%T.%6NZ)" >/dev/null
  echo "why about $after s after the loss began took $SECONDS s"
  [ "$SECONDS" -lt 3 ] || exit 1
done
