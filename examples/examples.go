// Package examples embeds the files of this directory that the lab's scenarios use.
package examples

import "embed"

// FaultSchedules holds faults/NAME.json for each schedule.
//
//go:embed faults/*.json
var FaultSchedules embed.FS

// NationalWAN is the WAN profile of five sites.
//
//go:embed national-wan.json
var NationalWAN []byte
