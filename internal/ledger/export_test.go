package ledger

// NewMachine lets the external tests see at which height a replay starts.
var NewMachine = (*Ledger).newMachine
