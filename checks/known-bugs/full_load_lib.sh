# These scripts need an idle machine of 32 cores and 128 GB.
folder=$(mktemp -d)
trap '[ ! -d "$folder/cluster" ] || ./fabricwise cluster down --cluster "$folder/cluster" >/dev/null; rm -rf "$folder"' EXIT

play() {
  ./fabricwise sim run "$@" --report "$folder/report.json" >"$folder/log" 2>&1
  [ -s "$folder/report.json" ] || { echo "set-up failed: $(tail -n 1 "$folder/log")" && exit 2; }
}

# at_most FIGURE LIMIT ends the script by that figure of the report.
at_most() {
  echo "expected: $1 is at most $2; got: $(jq "$1" "$folder/report.json")"
  jq -e "$1 | type == \"number\" and . <= $2" "$folder/report.json" >/dev/null
  exit
}
