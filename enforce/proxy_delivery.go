package enforce

import (
	"bytes"
	"errors"
	"io"
	"time"
)

const sendQueuePollInterval = 20 * time.Millisecond

// checkDelivery reports whether the delivery of the request has ended: with the server's acknowledgement, or with an error.
func (e *upstreamExchange) checkDelivery() (hasEnded bool, _ error) {
	select {
	case <-e.written:
	default:
		return false, nil
	}
	if e.writeErr != nil {
		return true, e.writeErr
	}
	size, err := getSendQueueSize(e.socket)
	return size == 0 || err != nil, err
}

// watchDelivery counts each change of the send queue as progress, and returns the error of checkDelivery.
// Closing the socket ends the delivery.
func (e *upstreamExchange) watchDelivery() error {
	for written, previousSize := e.written, 0; ; {
		if size, err := getSendQueueSize(e.socket); err == nil && size != previousSize {
			previousSize = size
			e.resetTimers()
		}
		if hasEnded, err := e.checkDelivery(); hasEnded {
			return err
		}
		select {
		case <-written:
			written = nil
		case <-time.After(sendQueuePollInterval):
		}
	}
}

// waitForDelivery returns the error of checkDelivery, or nil once canceled is closed.
func (e *upstreamExchange) waitForDelivery(canceled <-chan struct{}) error {
	if hasEnded, err := e.checkDelivery(); hasEnded {
		return err
	}
	select {
	case <-canceled:
		return nil
	case <-e.delivered:
		return e.deliveryErr
	}
}

// bufferEarlyResponse reads ahead in body while the request is being delivered, so that a failed delivery can
// still decide the status. It does not just wait, because a server may read more only after it has written.
func (e *upstreamExchange) bufferEarlyResponse(body io.Reader) (io.Reader, error) {
	if hasEnded, err := e.checkDelivery(); hasEnded {
		return body, err
	}
	early := &earlyBody{buffered: make(chan struct{})}
	e.group.Go(func() {
		defer close(early.buffered)
		early.reader, early.err = e.readAhead(body)
	})
	if err := e.waitForDelivery(early.buffered); err != nil {
		return nil, err
	}
	select {
	case <-early.buffered:
		return early.reader, early.err
	default:
		return early, nil
	}
}

// readAhead returns a reader for all of body.
func (e *upstreamExchange) readAhead(body io.Reader) (io.Reader, error) {
	var buffer bytes.Buffer
	for chunk := make([]byte, bytes.MinRead); buffer.Len() < maxEarlyResponseSize; {
		if hasEnded, err := e.checkDelivery(); hasEnded {
			return io.MultiReader(&buffer, body), err
		}
		size, err := body.Read(chunk)
		if buffer.Write(chunk[:size]); errors.Is(err, io.EOF) {
			return &buffer, nil
		} else if err != nil {
			return nil, err
		}
	}
	return io.MultiReader(&buffer, body), nil
}

// earlyBody is the result of a readAhead that may still be blocked.
type earlyBody struct {
	// buffered is closed once reader and err are set.
	buffered chan struct{}
	reader   io.Reader
	err      error
}

func (b *earlyBody) Read(data []byte) (int, error) {
	if <-b.buffered; b.err != nil {
		return 0, b.err
	}
	return b.reader.Read(data)
}

// successBody withholds the end of a response until the request has been delivered, and fails if that does.
type successBody struct {
	io.Reader
	exchange *upstreamExchange
}

func (b successBody) Read(data []byte) (int, error) {
	size, err := b.Reader.Read(data)
	if errors.Is(err, io.EOF) {
		if err := b.exchange.waitForDelivery(nil); err != nil {
			return 0, err
		}
	}
	return size, err
}
