#!/usr/bin/env bash
# Builds the program against a checkout's public packages. Usage: build.sh CHECKOUT OUTPUT_FILE
set -euo pipefail
checkout=$(cd "$1" && pwd)
output_file=$(realpath -m "$2")
source_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cp "$(dirname "$0")"/*.go "$checkout/go.sum" "$build_directory"
cd "$build_directory"
sed -i '/^\/\/go:build ignore$/d' ./*.go
sed 's#^module .*#module history#' "$checkout/go.mod" >go.mod
go mod edit -require github.com/bulwark-council/bulwark@v0.0.0 -replace "github.com/bulwark-council/bulwark=$checkout"
GOWORK=off go build -buildvcs=false -o "$output_file" .

# OUTPUT_FILE-agent is bulwark-lab with the fault "mutation". The overlay leaves the checkout unchanged.
package=$checkout/internal/lab/byzantine
sed -e 's#^\tb.key = .*#&\n\tmemberPath = directory.Path#' \
  -e '/) FilterOutgoing(/a if fault := b.findFault("mutation"); fault != nil { return b.filterMutation(to, message, fault.Count) }' \
  -e '/) FilterIncoming(/a if b.findFault("mutation") != nil { recordFrame(message) }' "$package/byzantine.go" >hooks.txt
sed 's#Sign(b.key,#Sign(loadLatestKey(),#' "$package/equivocation.go" >equivocation.txt
echo "{\"Replace\": {\"$package/equivocation.go\": \"$PWD/equivocation.txt\", \"$package/byzantine.go\": \"$PWD/hooks.txt\", \"$package/mutation.go\": \"$source_directory/mutation.go.txt\"}}" >overlay.json
go build -C "$checkout" -overlay "$PWD/overlay.json" -o "$output_file-agent" ./cmd/bulwark-lab
