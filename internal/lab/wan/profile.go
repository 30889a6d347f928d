// Package wan emulates a wide-area network between the processes of one machine.
//
// A connection is a real TCP connection. The sender prefixes each write with
// the time at which it is due and writes it at once; the receiver holds it
// until then. So data in flight outlives its sender, the kernel's buffers give
// backpressure, and no goroutine sits between the two ends.
//
// What the processes share (the queue of each inter-site link, its byte count
// and the partitions) lives in a memory-mapped file.
package wan

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// MaxSiteCount is the largest number of sites in a profile.
const MaxSiteCount = 16

// maxDelay bounds round trips and jitter, in milliseconds.
const maxDelay = 10_000

// Site is a named site and its number of members.
type Site struct {
	Name        string
	MemberCount int
}

// Profile describes the sites and the links between them.
type Profile struct {
	// Sites is in the order of the file.
	Sites []Site
	// Delay is the one-way delay by the indexes of two sites.
	Delay [MaxSiteCount][MaxSiteCount]time.Duration
	// Jitter is the largest random addition to a one-way delay between two sites.
	Jitter time.Duration
	// BitsPerSecond caps each direction between two sites. Zero means no cap.
	BitsPerSecond float64
}

type profileFile struct {
	Sites            json.RawMessage `json:"sites"`
	IntraSiteRTT     float64         `json:"intra_site_rtt_ms"`
	RTT              [][]any         `json:"rtt_ms"`
	Jitter           float64         `json:"jitter_ms"`
	SitePairMegabits float64         `json:"site_pair_mbit_s"`
}

// LoadProfile reads the profile at path.
func LoadProfile(path string) (*Profile, error) {
	return codec.ParseTextFile("WAN profile", path, ParseProfile)
}

// ParseProfile parses a JSON profile. Every pair of sites needs a round-trip time.
func ParseProfile(data []byte) (*Profile, error) {
	var file profileFile
	if err := codec.DecodeJSON(data, &file); err != nil {
		return nil, err
	}
	sites, err := parseSites(file.Sites)
	if err != nil {
		return nil, err
	}
	if !isValidDelay(file.IntraSiteRTT) || !isValidDelay(file.Jitter) {
		return nil, fmt.Errorf("intra_site_rtt_ms is %v and jitter_ms is %v, expected 0 to %d", file.IntraSiteRTT, file.Jitter, maxDelay)
	}
	if file.SitePairMegabits != 0 && file.SitePairMegabits < 0.01 {
		return nil, fmt.Errorf("site_pair_mbit_s is %v, expected at least 0.01", file.SitePairMegabits)
	}
	profile := &Profile{Sites: sites, Jitter: convertMilliseconds(file.Jitter), BitsPerSecond: file.SitePairMegabits * 1e6}
	for i := range sites {
		profile.Delay[i][i] = convertMilliseconds(file.IntraSiteRTT / 2)
	}
	if err := profile.setRoundTrips(file.RTT); err != nil {
		return nil, err
	}
	return profile, nil
}

// parseSites reads the object token by token, because a map would lose the order.
func parseSites(data []byte) ([]Site, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, errors.New("sites must be an object from site name to member count")
	}
	var sites []Site
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		site := Site{Name: fmt.Sprint(token)}
		if err := decoder.Decode(&site.MemberCount); err != nil || site.MemberCount < 1 || site.MemberCount > maxMemberCount {
			return nil, fmt.Errorf("site %q needs a member count from 1 to %d", site.Name, maxMemberCount)
		}
		sites = append(sites, site)
	}
	if len(sites) == 0 || len(sites) > MaxSiteCount {
		return nil, fmt.Errorf("the profile has %d sites, expected 1 to %d", len(sites), MaxSiteCount)
	}
	return sites, nil
}

func (p *Profile) setRoundTrips(rows [][]any) error {
	var isSet [MaxSiteCount][MaxSiteCount]bool
	for _, row := range rows {
		if len(row) != 3 {
			return fmt.Errorf("rtt_ms row %v must be [site, site, milliseconds]", row)
		}
		first, second := findSite(p.Sites, fmt.Sprint(row[0])), findSite(p.Sites, fmt.Sprint(row[1]))
		number, _ := row[2].(json.Number)
		roundTrip, err := number.Float64()
		if first < 0 || second < 0 || first == second || err != nil || !isValidDelay(roundTrip) {
			return fmt.Errorf("rtt_ms row %v needs two different listed sites and 0 to %d milliseconds", row, maxDelay)
		}
		p.Delay[first][second] = convertMilliseconds(roundTrip / 2)
		p.Delay[second][first] = p.Delay[first][second]
		isSet[first][second], isSet[second][first] = true, true
	}
	for second := range p.Sites {
		for first := range second {
			if !isSet[first][second] {
				return fmt.Errorf("rtt_ms has no row for sites %q and %q", p.Sites[first].Name, p.Sites[second].Name)
			}
		}
	}
	return nil
}

func findSite(sites []Site, name string) int {
	return slices.IndexFunc(sites, func(site Site) bool { return site.Name == name })
}

func isValidDelay(milliseconds float64) bool { return milliseconds >= 0 && milliseconds <= maxDelay }

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
