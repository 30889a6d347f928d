package cli

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// auditProgress is a progress bar on standard error, if that is a terminal.
type auditProgress struct {
	container *mpb.Progress
	bar       *mpb.Bar
}

func newAuditProgress(command *cobra.Command) *auditProgress {
	output, isFile := command.ErrOrStderr().(*os.File)
	if !isFile || !term.IsTerminal(int(output.Fd())) {
		return nil
	}
	container := mpb.New(mpb.WithOutput(output), mpb.WithWidth(40))
	return &auditProgress{container, container.AddBar(0,
		mpb.PrependDecorators(decor.CountersNoUnit("%d / %d entries")),
		mpb.AppendDecorators(decor.Percentage(), decor.Name(", "), decor.AverageETA(decor.ET_STYLE_GO), decor.Name(" left")))}
}

func (p *auditProgress) update(doneCount, totalCount uint64) {
	if p != nil {
		p.bar.SetTotal(int64(totalCount), false)
		p.bar.SetCurrent(int64(doneCount))
	}
}

func (p *auditProgress) close() {
	if p != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}
