package state

import (
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

// The cost of a request depends on the policy, attributes, leases and reviews, so one that is too costly now may be
// within its limit a block later. A refusal would not be final, so from Rules5 such a request is logged as a denial.

// getCostLimit returns the highest cost at which input is evaluated.
func getCostLimit(input *Input) int {
	if input.request.Kind == certificate.RequestAction && !input.request.IsFleet() {
		return MaxActionCost
	}
	return MaxInputCost
}

// costMetering is the result of metering an authentic input.
type costMetering struct {
	cost int
	// denialCause is not nil if the input is denied without an evaluation. Its charge then pays for the estimate.
	denialCause error
}

// meterInput returns an error if input cannot be ordered in d for its cost or its contents.
func (d *Directory) meterInput(input *Input) (costMetering, error) {
	metering, err := d.meterEstimate(input)
	if err != nil {
		return metering, err
	}
	err = d.meterContents(input, &metering)
	return metering, err
}

// meterEstimate is the part of meterInput that computes the charge.
func (d *Directory) meterEstimate(input *Input) (costMetering, error) {
	cost, err := d.checkCost(input)
	if err != nil && d.Rules() >= certificate.Rules5 {
		return costMetering{cost: getCostLimit(input), denialCause: err}, nil
	}
	return costMetering{cost: cost}, err
}

// meterContents is the part of meterInput that is work which the charge must cover.
func (d *Directory) meterContents(input *Input, metering *costMetering) error {
	if metering.denialCause != nil {
		return nil
	}
	err := d.checkContentCost(input)
	// The cost of a change set depends on its bytes alone, so its refusal is final.
	if errors.Is(err, ErrTooCostly) && d.Rules() >= certificate.Rules5 && input.request.Kind != certificate.RequestGovernance {
		metering.denialCause = err
		return nil
	}
	return err
}

// decideMetered is decideRequest, unless metering denies input.
func (e *executor) decideMetered(input *Input, metering costMetering) certificate.Decision {
	if metering.denialCause == nil {
		return e.decideRequest(input)
	}
	// Released programs refuse an unknown reason, and ask a dry run for the details of this one.
	e.details = append(e.details, metering.denialCause.Error())
	return deny(certificate.ReasonPolicyError)
}
