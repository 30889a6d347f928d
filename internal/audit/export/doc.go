// Package export writes the output formats of an audit: JSON Lines, CSV, Parquet, and a
// directory of tiles. Package audit reads and verifies the entries, and keeps an export's cursor.
package export
