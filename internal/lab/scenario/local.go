package scenario

import (
	"context"

	"github.com/bulwark-council/bulwark/examples"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
)

// RunLocally runs the scenario on this machine, over the national WAN unless options has a profile.
// It replaces the member count of options, and its load apart from HistoryPath.
func (s *Scenario) RunLocally(ctx context.Context, settings Settings, options lab.Options) (*Result, error) {
	load, err := s.BuildLoad(settings)
	if err != nil {
		return nil, err
	}
	load.HistoryPath = options.HistoryPath
	options.Load, options.MemberCount, options.MeasuresPhases = load, settings.MemberCount, true
	if options.Profile == nil && !s.OmitsWAN {
		options.Profile, err = wan.ParseProfile(examples.NationalWAN)
		if err != nil {
			return nil, err
		}
	}
	summary, err := lab.Run(ctx, options)
	if err != nil {
		return nil, err
	}
	return s.buildResult(settings, 1, summary), nil
}
