package policy

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// The periods that apply when no satisfied permit sets one.
const (
	DefaultValidity     = 15 * time.Minute
	DefaultReviewPeriod = 24 * time.Hour
)

const (
	maxQuotaLimit = 1000
	// noteAnnotation, alone or followed by an underscore and any name, is reserved for readers.
	noteAnnotation = "note"
)

// Operation is a set of the lease and freeze operations that an approval performs.
type Operation uint8

// The operations, each with its annotation.
const (
	AcquireLease Operation = 1 << iota // @lease("acquire")
	ReleaseLease                       // @lease("release")
	BreakLease                         // @lease("break")
	StartFreeze                        // @freeze("start")
	EndFreeze                          // @freeze("end")
)

var (
	operationsByAnnotation = map[[2]string]Operation{
		{"lease", "acquire"}: AcquireLease, {"lease", "release"}: ReleaseLease, {"lease", "break"}: BreakLease,
		{"freeze", "start"}: StartFreeze, {"freeze", "end"}: EndFreeze,
	}
	quotaPattern    = regexp.MustCompile(`^(\d{1,4}) per (\S+)(?: by (principal|parent|resource|resource\.\w+))?$`)
	reviewerPattern = regexp.MustCompile(`^\s*(\d{1,2}) +(\S+)\s*$`)
	// A misspelt obligation would be ignored, and the permit would approve too much.
	nearMissPattern = regexp.MustCompile(`(?i)^(review(er)?s?|review_?(period|timeout|deadline)|quotas?|leases?|freezes?|break_?glass|validity|valid_?for)$`)
	// obligationStems are the names that a misspelling resembles, in lower case and without underscores.
	obligationStems = []string{"reviewers", "reviewer", "reviewperiod", "validity", "quota", "lease", "freeze", "breakglass"}
)

// obligations are the annotations of one permit. Zero fields are not set.
type obligations struct {
	validitySeconds, reviewSeconds uint32
	maxDelaySeconds                uint32
	requirements                   []certificate.Requirement
	quota                          quotaRule
	operation                      Operation
	isBreakGlass                   bool
	passkeyLimit                   int
	attempts                       uint8
}

// hasObligations reports whether the permit has one of the limits or effects from before Rules5. See rule.isRestriction.
func (o *obligations) hasObligations() bool {
	return o.validitySeconds > 0 || o.reviewSeconds > 0 || len(o.requirements) > 0 || o.quota.limit > 0 || o.operation != 0
}

type quotaRule struct {
	limit   int
	seconds uint32
	groupBy string
}

func (s *Set) parseAnnotations(compiled *rule, annotations []ast.AnnotationType) error {
	for _, annotation := range annotations {
		name, value := string(annotation.Key), string(annotation.Value)
		isObligation, err := compiled.parseObligation(s.rulesVersion, name, value)
		switch {
		case err != nil:
			return fmt.Errorf("@%s(%.80q): %w", name, value, err)
		case isObligation && compiled.isForbid:
			return fmt.Errorf("@%s applies only to a permit", name)
		case isObligation, isDescriptive(name):
		case nearMissPattern.MatchString(name):
			return newUnknownAnnotationError(name)
		default:
			s.warnings = append(s.warnings, describeIgnoredAnnotation(compiled.id, name))
			if s.rulesVersion >= certificate.Rules5 || isMisspelledObligation(name) {
				s.refuseInstallation(compiled.id, newUnknownAnnotationError(name))
			}
		}
	}
	if compiled.quota.limit > 0 && (certificate.ValidateName("ID", compiled.id) != nil || compiled.id == fmt.Sprintf("policy%d", compiled.number)) {
		return errors.New("@quota needs an @id of letters, digits and \"-._\", under which use is counted across policy changes")
	}
	return nil
}

func isDescriptive(annotation string) bool {
	return annotation == "id" || annotation == "description" || annotation == noteAnnotation || strings.HasPrefix(annotation, noteAnnotation+"_")
}

func newUnknownAnnotationError(name string) error {
	return fmt.Errorf("@%.80s is unknown, expected @reviewers, @review_period, @validity, @quota, @lease, @freeze, @break_glass, @passkeys, @max_delay or @attempts; "+
		"if it is only a note for readers, rename it to @%s_%.80[1]s", name, noteAnnotation)
}

func describeIgnoredAnnotation(policyID, name string) string {
	return fmt.Sprintf("policy %.80q: the annotation @%s has no effect", policyID, name)
}

// isMisspelledObligation reports whether name is within one edit of an obligation, apart from case and underscores.
func isMisspelledObligation(name string) bool {
	name = strings.ToLower(strings.ReplaceAll(name, "_", ""))
	return slices.ContainsFunc(obligationStems, func(stem string) bool { return isOneEditApart(name, stem) })
}

// parseObligation sets the field of the annotation name, and reports whether that is an obligation under rules.
func (o *obligations) parseObligation(rules certificate.RulesVersion, name, value string) (isObligation bool, err error) {
	switch {
	case name == passkeysAnnotation && rules >= certificate.Rules5:
		o.passkeyLimit, err = parsePasskeyLimit(value)
	case name == maxDelayAnnotation && rules >= certificate.Rules5:
		o.maxDelaySeconds, err = parseSeconds(value, maxMaxDelay)
	case name == attemptsAnnotation && rules >= certificate.Rules5:
		o.attempts, err = parseAttempts(value)
	default:
		return o.parseFirstObligation(name, value)
	}
	return true, err
}

// parseFirstObligation is parseObligation for the annotations of every rules version.
func (o *obligations) parseFirstObligation(name, value string) (isObligation bool, err error) {
	switch name {
	case "validity":
		o.validitySeconds, err = parseSeconds(value, certificate.MaxValidity)
	case "review_period":
		o.reviewSeconds, err = parseSeconds(value, certificate.MaxReviewPeriod)
	case "reviewers":
		o.requirements, err = parseRequirements(value)
	case "quota":
		o.quota, err = parseQuota(value)
	case "lease", "freeze":
		operation, ok := operationsByAnnotation[[2]string{name, value}]
		if !ok {
			return true, errors.New(`expected @lease with "acquire", "release" or "break", or @freeze with "start" or "end"`)
		}
		o.operation |= operation
	case "break_glass":
		if value != "" && value != "true" {
			return true, errors.New(`expected "true"`)
		}
		o.isBreakGlass = true
	default:
		return false, nil
	}
	return true, err
}

// ParseDuration is time.ParseDuration, and also accepts whole days, such as "7d".
func ParseDuration(text string) (time.Duration, error) {
	digits, isDays := strings.CutSuffix(text, "d")
	if !isDays {
		return time.ParseDuration(text)
	}
	days, err := strconv.ParseUint(digits, 10, 16)
	return time.Duration(days) * 24 * time.Hour, err
}

func parseSeconds(text string, limit time.Duration) (uint32, error) {
	duration, err := ParseDuration(text)
	if err != nil || duration < time.Second || duration > limit || duration%time.Second != 0 {
		return 0, fmt.Errorf(`expected a duration such as "90s", "15m", "4h" or "7d", in whole seconds from 1s to %dd`, limit/(24*time.Hour))
	}
	return uint32(duration / time.Second), nil
}

func parseRequirements(text string) (requirements []certificate.Requirement, err error) {
	for item := range strings.SplitSeq(text, ",") {
		match := reviewerPattern.FindStringSubmatch(item)
		if match == nil {
			return nil, errors.New(`expected counts and roles, such as "2 engineer" or "1 engineer, 1 manager"`)
		}
		count, _ := strconv.Atoi(match[1]) // the pattern allows only digits
		if err := certificate.ValidateName("role", match[2]); err != nil {
			return nil, err
		}
		if count == 0 || slices.ContainsFunc(requirements, func(r certificate.Requirement) bool { return r.Role == match[2] }) {
			return nil, fmt.Errorf("role %q must appear once, with a count of at least 1", match[2])
		}
		requirements = mergeRequirement(requirements, certificate.Requirement{Role: match[2], Count: uint8(count)})
	}
	return requirements, checkReviewerCount(requirements)
}

// mergeRequirement keeps requirements sorted, with the highest count for each role.
func mergeRequirement(requirements []certificate.Requirement, added certificate.Requirement) []certificate.Requirement {
	i, found := slices.BinarySearchFunc(requirements, added, func(a, b certificate.Requirement) int { return cmp.Compare(a.Role, b.Role) })
	if !found {
		return slices.Insert(requirements, i, added)
	}
	requirements[i].Count = max(requirements[i].Count, added.Count)
	return requirements
}

// CountReviewers returns the number of distinct reviewers that requirements ask for.
func CountReviewers(requirements []certificate.Requirement) (total int) {
	for _, requirement := range requirements {
		total += int(requirement.Count)
	}
	return total
}

func checkReviewerCount(requirements []certificate.Requirement) error {
	if total := CountReviewers(requirements); total > certificate.MaxReviewerCount {
		return fmt.Errorf("%d reviewers are required, the limit is %d", total, certificate.MaxReviewerCount)
	}
	return nil
}

func parseQuota(text string) (quota quotaRule, err error) {
	match := quotaPattern.FindStringSubmatch(text)
	if match == nil {
		return quota, errors.New(`expected "COUNT per DURATION", optionally followed by "by principal", "by resource", "by parent" or "by resource.ATTRIBUTE"`)
	}
	quota.groupBy = match[3]
	quota.limit, _ = strconv.Atoi(match[1])
	if quota.limit == 0 || quota.limit > maxQuotaLimit {
		return quota, fmt.Errorf("the count must be 1 to %d", maxQuotaLimit)
	}
	quota.seconds, err = parseSeconds(match[2], certificate.MaxValidity)
	return quota, err
}

// findKey returns the key under which the quota of the policy policyID counts request.
func (q *quotaRule) findKey(policyID string, request *Request) (string, error) {
	group, err := q.findGroup(request)
	return policyID + ":" + group, err
}

// findGroup returns the value by which the quota counts request.
func (q *quotaRule) findGroup(request *Request) (string, error) {
	switch q.groupBy {
	case "":
		return "", nil
	case "principal":
		return request.Principal.Name, nil
	case "resource":
		return request.Resource, nil
	case "parent":
		return request.Resource[:max(0, strings.LastIndexByte(request.Resource, resourceSeparator))], nil
	}
	value, _ := request.findResource().Attributes.Get(strings.TrimPrefix(q.groupBy, "resource."))
	if group, ok := value.(string); ok && len(group) <= certificate.MaxResourceSize {
		return group, nil
	}
	return "", fmt.Errorf("@quota needs %s to be a string of at most %d bytes", q.groupBy, certificate.MaxResourceSize)
}
