package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// newOperationsCommand returns the command that lists the leases or the freezes, as kind says.
func newOperationsCommand(kind certificate.EffectKind) *cobra.Command {
	var flags sessionFlags
	pluralName := kind.String() + "s"
	command := &cobra.Command{
		Use:   pluralName + " [RESOURCE]",
		Short: "List the " + pluralName + " in force",
		Long: "List the " + pluralName + ` in force, or those on RESOURCE, its ancestors and its descendants.
The list is not certified: it is the answer on which a quorum of members agrees.`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.wrapRun(func(s *session, arguments []string) error {
			operations, err := s.listOperations(kind, strings.TrimSuffix(strings.Join(arguments, ""), "/"))
			if err != nil {
				return s.explainError(err)
			}
			return printResult(s.command, map[string]any{pluralName: operations}, func(output io.Writer) { printOperations(output, operations) })
		}),
	}
	flags.addTo(command)
	return command
}

// listOperations returns those that concern resource, or all if it is empty.
func (s *session) listOperations(kind certificate.EffectKind, resource string) ([]client.ActiveOperation, error) {
	list := s.client.ListLeases
	if kind == certificate.EffectFreeze {
		list = s.client.ListFreezes
	}
	ctx, cancel := s.newListingContext()
	defer cancel()
	root, _, _ := strings.Cut(resource, "/")
	listed, err := list(ctx, s.signer, root)
	if err != nil {
		return nil, err
	}
	isInLineage := map[string]bool{}
	for name := range policy.ResourceLineage(resource) {
		isInLineage[name] = true
	}
	operations := []client.ActiveOperation{}
	for _, operation := range listed {
		if resource == "" || isInLineage[operation.Resource] || strings.HasPrefix(operation.Resource, resource+"/") {
			operations = append(operations, operation)
		}
	}
	return operations, s.addFreezeHolders(operations)
}

// addFreezeHolders names who started each freeze, if the signer may read that approval. The state does not record it.
func (s *session) addFreezeHolders(operations []client.ActiveOperation) error {
	holdersByIndex := map[uint64]string{0: ""}
	for i := range operations {
		operation := &operations[i]
		if operation.Holder != "" {
			continue
		}
		if _, isKnown := holdersByIndex[operation.StartIndex]; !isKnown {
			holder, err := s.fetchRequester(operation.StartIndex)
			if err != nil {
				return err
			}
			holdersByIndex[operation.StartIndex] = holder
		}
		operation.Holder = holdersByIndex[operation.StartIndex]
	}
	return nil
}

// fetchRequester returns the principal of the request at index, or "" if the council refuses to show it.
func (s *session) fetchRequester(index uint64) (string, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	result, err := s.client.Prove(ctx, s.signer, index)
	if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrNotFound) || err == nil && result.Entry.Request == nil {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return result.Entry.Request.Principal, nil
}

func printOperations(output io.Writer, operations []client.ActiveOperation) {
	rows := newTable(output)
	rows.addRow("RESOURCE", "HOLDER", "SINCE INDEX", "UNTIL")
	for _, operation := range operations {
		start := "-"
		if operation.StartIndex != 0 {
			start = fmt.Sprint(operation.StartIndex)
		}
		rows.addRow(operation.Resource, cmp.Or(operation.Holder, "-"), start, formatTime(operation.ExpiresAt))
	}
	rows.flush()
}
