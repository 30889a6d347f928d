package wait

import "context"

type progressKey struct{}

// WithProgressTimeout returns a context that ends when a context from newTimeout does, with the same
// cause. Each ReportProgress replaces that context with a new one, and so restarts the timeout.
func WithProgressTimeout(parent context.Context, newTimeout func() (context.Context, context.CancelFunc)) (context.Context, context.CancelFunc) {
	progress := NewSignal()
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, progressKey{}, progress))
	go func() {
		for ctx.Err() == nil {
			timeoutCtx, cancelTimeout := newTimeout()
			select {
			case <-progress:
			case <-timeoutCtx.Done():
				cancel(context.Cause(timeoutCtx))
			case <-ctx.Done():
			}
			cancelTimeout()
		}
	}()
	return ctx, func() { cancel(nil) }
}

// ReportProgress restarts the timeout of ctx, if ctx derives from WithProgressTimeout. It never blocks.
func ReportProgress(ctx context.Context) {
	if progress, ok := ctx.Value(progressKey{}).(Signal); ok {
		progress.Notify()
	}
}
