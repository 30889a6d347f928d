package segment

import (
	"encoding/binary"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
)

// RoutePrefix is the C2SP tlog-tiles prefix of the log on a member's API address.
const RoutePrefix = "/log/"

// LogTimeHeader accompanies a tip or a checkpoint. It holds the time of the member's last block
// plus the time since the member committed it, in RFC 3339, or UnknownLogTime.
const LogTimeHeader = "Bulwark-Log-Time"

// LogStartHeader accompanies the tip of a member that has deleted entries, and its refusal to serve those. It holds the height of the first retained block.
const LogStartHeader = "Bulwark-Log-Start"

// UnknownLogStart is the LogStartHeader on the tip of a member that lacks the segment at its start, as during a backfill.
const UnknownLogStart = "unknown"

// UnknownLogTime is the LogTimeHeader of a member that has committed no block since its start.
const UnknownLogTime = "unknown"

const (
	// TileHeight is the number of tree levels that a tile spans. It is also the lowest level whose
	// nodes an index stores. Lower ones are recomputed from the entries of one frame.
	TileHeight = 8
	// TileWidth is the number of hashes or entries in a full tile.
	TileWidth = 1 << TileHeight
	// MaxTileLevel is the highest level of a log below 2^62 entries.
	MaxTileLevel = 7
	// BundleLevel is the level by which package tlog means entries, not hashes.
	BundleLevel = -1
	// MaxLogSize keeps every index within the signed integers of package tlog.
	MaxLogSize = 1 << 62
)

// FormatTilePath returns the C2SP tlog-tiles path of tile. Package tlog uses
// the older scheme, which has the height in the path and calls entries data.
func FormatTilePath(tile tlog.Tile) string {
	return "tile/" + strings.Replace(strings.TrimPrefix(tile.Path(), "tile/8/"), "data/", "entries/", 1)
}

// ParseTilePath is the inverse of FormatTilePath.
func ParseTilePath(path string) (tlog.Tile, error) {
	tile, err := tlog.ParseTilePath("tile/8/" + strings.Replace(strings.TrimPrefix(path, "tile/"), "entries/", "data/", 1))
	if err != nil || FormatTilePath(tile) != path || tile.L > MaxTileLevel || tile.N < 0 || tile.N >= MaxLogSize/TileWidth {
		return tlog.Tile{}, fmt.Errorf("%.100q is not a tile path", path)
	}
	return tile, nil
}

// EncodeBundle returns the entry bundle of entries.
func EncodeBundle(entries [][]byte) (bundle []byte) {
	for _, entry := range entries {
		bundle = append(binary.BigEndian.AppendUint16(bundle, uint16(len(entry))), entry...)
	}
	return bundle
}

// EncodeHashTile returns the hash tile of hashes.
func EncodeHashTile(hashes []certificate.Hash) []byte {
	data := make([]byte, 0, len(hashes)*tlog.HashSize)
	for i := range hashes {
		data = append(data, hashes[i][:]...)
	}
	return data
}
