package member

import (
	"fmt"
	"net"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

type listeners struct{ peer, api, metrics net.Listener }

// openListeners runs before anything is written, so a port in use changes nothing.
func openListeners(options *Options, config *memberdir.Config) (*listeners, error) {
	opened := new(listeners)
	for _, endpoint := range []struct {
		name, address string
		listen        func(string) (net.Listener, error)
		listener      *net.Listener
	}{
		{"peer_listen", config.PeerListen, options.Listen, &opened.peer},
		{"api_listen", config.APIListen, options.Listen, &opened.api},
		{"metrics_listen", config.MetricsListen, listenTCP, &opened.metrics},
	} {
		listener, err := endpoint.listen(endpoint.address)
		if err != nil {
			opened.close()
			return nil, fmt.Errorf("member %d cannot open %s %s: %w", config.ID, endpoint.name, endpoint.address, err)
		}
		*endpoint.listener = listener
	}
	return opened, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.api, l.metrics} {
		if listener != nil {
			_ = listener.Close() // its server may have closed it already
		}
	}
}
