package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestThirtyOneMembersFormAFullMesh(t *testing.T) {
	c := startCouncil(t, 31, defaultTiming)
	c.checkDelivery(0, 30)
	c.checkDelivery(30, 0)
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	var expected [][]byte
	for index, size := range []int{0, 1, 100, 16<<10 - frameHeaderSize, 16 << 10, maxDirectSize, maxDirectSize + 1, writeChunkSize - 1, 7, writeChunkSize, MaxFrameSize, 3} {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, size))
	}
	for index := range uint32(2000) {
		expected = append(expected, binary.BigEndian.AppendUint32(nil, index))
	}
	if c.nodes[2].Send(1, Blocks, make([]byte, MaxFrameSize+1)) || c.nodes[2].Send(2, Blocks, nil) || c.nodes[2].Send(200, Blocks, nil) {
		t.Error("Send accepted an oversized frame or a destination that is not a peer")
	}
	for _, frame := range expected {
		if !c.nodes[2].Send(1, Consensus, frame) {
			t.Fatalf("Send of %d bytes failed", len(frame))
		}
	}
	require.WaitUntil(t, testTimeout, "all frames arrive", func() bool { return len(c.nodes[1].getFrames(2)) >= len(expected) })
	if !slices.EqualFunc(c.nodes[1].getFrames(2), expected, bytes.Equal) {
		t.Error("the received frames differ from the sent frames")
	}
}

func TestConsensusFramesPrecedeOtherClasses(t *testing.T) {
	queue := sendQueue{ready: wait.NewSignal()}
	large := make([]byte, backgroundBatchSize)
	queue.push(Requests, []byte("request"))
	queue.push(Blocks, large)
	queue.push(Blocks, large)
	queue.push(Consensus, []byte("vote"))
	if !slices.EqualFunc(queue.popBatch(nil), [][]byte{[]byte("vote"), large, []byte("request")}, bytes.Equal) {
		t.Error("the first batch is not the vote, one block and the request")
	}
	if len(queue.ready) != 1 || len(queue.popBatch(nil)) != 1 || queue.sizes != [classCount]int{} {
		t.Error("the second block was not signaled and returned by the second batch")
	}
}

func TestSlowReceiverFillsOnlyItsOwnQueues(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	release := make(chan struct{})
	defer close(release)
	c.nodes[1].onReceive.Store(new(func(certificate.MemberID, []byte) { <-release }))
	disconnectCount := c.nodes[0].getDisconnectCount(1)
	frame := make([]byte, 1<<20)
	require.WaitUntil(t, testTimeout, "the Requests queue is full", func() bool { return !c.nodes[0].Send(1, Requests, frame) })
	if !c.nodes[0].Send(1, Consensus, frame) {
		t.Error("a full Requests queue refused a Consensus frame")
	}
	require.WaitUntil(t, testTimeout, "the Consensus queue is full", func() bool { return !c.nodes[0].Send(1, Consensus, frame) })
	require.WaitUntil(t, testTimeout, "the gap closes the connection", func() bool { return c.nodes[0].getDisconnectCount(1) > disconnectCount })
	c.checkDelivery(0, 2)
}

// The socket fills in the middle of a direct write, and later frames must queue behind its remainder.
func TestSendNeitherBlocksNorReordersWhenTheSocketIsFull(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	release := make(chan struct{})
	var receivedCount atomic.Uint32
	buildFrame := func(index uint32) []byte {
		return bytes.Repeat(binary.BigEndian.AppendUint32(nil, index), 1+int(index)*977%(maxDirectSize/4))
	}
	c.nodes[1].onReceive.Store(new(func(_ certificate.MemberID, frame []byte) {
		<-release
		if index := receivedCount.Add(1) - 1; !bytes.Equal(frame, buildFrame(index)) {
			t.Errorf("frame %d differs from the one sent", index)
		}
	}))
	var sentCount uint32
	for c.nodes[0].Send(1, Requests, buildFrame(sentCount)) {
		sentCount++
	}
	close(release)
	for limit := sentCount + 200; sentCount < limit; runtime.Gosched() { // while the queue drains
		if c.nodes[0].Send(1, Requests, buildFrame(sentCount)) {
			sentCount++
		}
	}
	require.WaitUntil(t, testTimeout, "all frames arrive", func() bool { return receivedCount.Load() == sentCount })
}

func TestDeferredFrameJoinsTheNextWrite(t *testing.T) {
	for _, intervals := range []timing{slowTiming, fastTiming} {
		c := startCouncil(t, 4, intervals)
		c.checkDelivery(0, 1)
		frameCount, writeCount := len(c.nodes[1].getFrames(0)), c.nodes[0].Statistics().WriteCount
		c.nodes[0].SendDeferred(1, []byte("deferred"))
		if intervals == slowTiming { // no keepalive carries it
			c.nodes[0].Send(1, Consensus, []byte("vote"))
			frameCount++
		}
		require.WaitUntil(t, testTimeout, "the frames arrive", func() bool { return len(c.nodes[1].getFrames(0)) == frameCount+1 })
		if count := c.nodes[0].Statistics().WriteCount - writeCount; intervals == slowTiming && count != 1 {
			t.Errorf("two frames took %d writes, expected 1", count)
		}
	}
}

func TestEnqueuedAndSentFramesArriveInOrder(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	c.waitForFullMesh()
	var expected [][]byte
	for index := range 1001 {
		send := c.nodes[0].Enqueue
		if index%3 == 2 {
			send = c.nodes[0].Send
		}
		frame := bytes.Repeat([]byte{byte(index)}, 1+index*977%(maxDirectSize/4))
		for to := range certificate.MemberID(3) {
			if !send(to+1, Consensus, frame) {
				t.Fatalf("frame %d for member %d was dropped", index, to+1)
			}
		}
		expected = append(expected, frame)
	}
	for _, receiver := range c.nodes[1:] {
		require.WaitUntil(t, testTimeout, "all frames arrive in order", func() bool { return slices.EqualFunc(receiver.getFrames(0), expected, bytes.Equal) })
	}
}

func TestEnqueuedFramesShareOneWrite(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	c.checkDelivery(0, 1)
	sender := c.nodes[0].findConnection(1)
	frameCount, writeCount := len(c.nodes[1].getFrames(0)), c.nodes[0].Statistics().WriteCount
	sender.writeMutex.Lock()
	c.nodes[0].Enqueue(1, Consensus, []byte("manifest"))
	c.nodes[0].Enqueue(1, Requests, []byte("batch"))
	sender.writeMutex.Unlock()
	require.WaitUntil(t, testTimeout, "the frames arrive", func() bool { return len(c.nodes[1].getFrames(0)) == frameCount+2 })
	if count := c.nodes[0].Statistics().WriteCount - writeCount; count != 1 {
		t.Errorf("two frames took %d writes, expected 1", count)
	}
}

func TestBufferedOutputIsBounded(t *testing.T) {
	s := new(socket)
	s.StartBuffering(maxOutputSize)
	_, err := s.Write(make([]byte, maxOutputSize))
	require.NoError(t, err)
	if _, err := s.Write([]byte{0}); !errors.Is(err, nonblock.ErrOutputOverflow) {
		t.Errorf("a write beyond maxOutputSize returned %v, expected %v", err, nonblock.ErrOutputOverflow)
	}
}

func TestInboundRateIsLimited(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	var count atomic.Int64
	c.nodes[1].onReceive.Store(new(func(certificate.MemberID, []byte) { count.Add(1) }))
	const frameCount = 10000
	start := time.Now()
	for range frameCount {
		c.nodes[0].Send(1, Consensus, nil)
	}
	require.WaitUntil(t, testTimeout, "all frames arrive", func() bool { return count.Load() == frameCount })
	minimum := time.Second * (frameCount*inboundFrameCost - inboundByteBurst) / inboundByteRate
	if elapsed := time.Since(start); elapsed < minimum {
		t.Errorf("%d frames arrived in %v, expected at least %v", frameCount, elapsed, minimum)
	}
}

// With slowTiming no timeout fires, so only the restarted member's own dial can replace the connections.
func TestRestartReplacesHalfOpenConnections(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	for _, id := range []int{0, 3, 1} {
		c.nodes[id].isBlackholed.Store(true)
		c.nodes[id].stop()
		if !c.nodes[2].isConnected(certificate.MemberID(id)) {
			t.Fatal("the connection is not half-open")
		}
		c.startNode(id)
		c.waitForFullMesh()
		c.checkDelivery(2, certificate.MemberID(id))
	}
}

func TestPartitionIsDetectedAndHeals(t *testing.T) {
	c := startCouncil(t, 4, fastTiming)
	disconnectCount := c.nodes[0].getDisconnectCount(1)
	c.nodes[2].isBlackholed.Store(true)
	require.WaitUntil(t, testTimeout, "both sides disconnect", func() bool { return !c.nodes[0].isConnected(2) && !c.nodes[2].isConnected(0) })
	c.nodes[2].isBlackholed.Store(false)
	c.waitForFullMesh()
	c.checkDelivery(0, 2)
	if c.nodes[0].getDisconnectCount(1) != disconnectCount {
		t.Error("an idle connection was closed in spite of keepalives")
	}
}

func TestMembershipChangeKeepsTheConnectionsOfRemainingMembers(t *testing.T) {
	c := startCouncil(t, 6, fastTiming)
	var before []*connection
	for id := range certificate.MemberID(4) {
		before = append(before, c.nodes[id].findConnection((id+1)%4))
	}
	// Members 0 to 3 rotate their keys, member 4 gets another machine, and member 5 is removed.
	for id := range 5 {
		oldKey := c.keys[id]
		c.members[id].TransportKey, c.keys[id] = generateKey()
		if id < 4 {
			if err := c.nodes[id].SetKeys([]ed25519.PrivateKey{oldKey, c.keys[id]}); err != nil {
				t.Fatal(err)
			}
		}
	}
	replaced, removed := c.nodes[4], c.nodes[5]
	c.members, c.nodes = c.members[:5], c.nodes[:5]
	c.nodes[4] = nil
	c.publishMembership()
	require.WaitUntil(t, testTimeout, "retired keys are disconnected", func() bool {
		return !slices.ContainsFunc(c.nodes[:4], func(node *testNode) bool {
			return replaced.isConnected(node.config.Self) || removed.isConnected(node.config.Self)
		})
	})
	c.startNode(4)
	c.waitForFullMesh()
	for id := range certificate.MemberID(4) {
		if c.nodes[id].findConnection((id+1)%4) != before[id] {
			t.Errorf("the key rotation replaced the connection from member %d", id)
		}
		c.checkDelivery(id, 4)
	}

	c.keys = c.keys[:5]
	c.addMember()
	c.publishMembership()
	removed.stop()
	c.startNode(5)
	c.waitForFullMesh()
}

func TestMemberThatMissedItsOwnRotationIsReachable(t *testing.T) {
	c := startCouncil(t, 4, fastTiming)
	oldMembership, oldKey := c.buildMembership(), c.keys[3]
	c.nodes[3].stop()
	c.members[3].TransportKey, c.keys[3] = generateKey()
	c.publishMembership()
	lagging := c.startNodeWith(3, oldMembership, oldKey, c.keys[3])
	require.WaitUntil(t, testTimeout, "a frame reaches the lagging member", func() bool {
		c.nodes[0].Send(3, Consensus, []byte("seal"))
		return len(lagging.getFrames(0)) > 0
	})
	// Its proof of the key in its old membership must not retire the connection.
	established := c.nodes[0].findConnection(3)
	time.Sleep(2 * fastTiming.tick * time.Duration(fastTiming.retiredTickLimit))
	if c.nodes[0].findConnection(3) != established {
		t.Error("the connection to the lagging member was closed")
	}
}

func TestKeyRotatedDuringADialIsUsedInItsHandshake(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	oldMembership, oldKey := c.buildMembership(), c.keys[3]
	isDialing, canDial := wait.NewSignal(), make(chan struct{})
	c.nodes[0].onDial.Store(new(func(id certificate.MemberID) {
		if id == 3 {
			isDialing.Notify()
			<-canDial
		}
	}))
	c.nodes[3].stop()
	<-isDialing
	c.members[3].TransportKey, c.keys[3] = generateKey()
	c.publishMembership()
	c.startNodeWith(3, oldMembership, oldKey, c.keys[3])
	close(canDial)
	require.WaitUntil(t, testTimeout, "the lagging member is connected", func() bool { return c.nodes[0].isConnected(3) })
	if key := c.nodes[0].findConnection(3).acceptedKey; key != c.members[3].TransportKey {
		t.Errorf("the handshake authenticated key %s, expected %s", key, c.members[3].TransportKey)
	}
}

func TestStreamToARemovedMemberIsOneWayAndPinned(t *testing.T) {
	c := startCouncil(t, 5, slowTiming)
	removed := c.members[4]
	c.members = c.members[:4]
	c.publishMembership()
	c.nodes[4].HandleStream(func(_ context.Context, from certificate.MemberID, stream net.Conn) {
		_, _ = stream.Write([]byte{byte(from)})
		_, _ = io.Copy(io.Discard, stream)
	})
	stream := require.Value(c.nodes[3].OpenRemovedMemberStream(t.Context(), removed))
	defer stream.Close()
	var sender [1]byte
	require.Value(io.ReadFull(stream, sender[:]))
	require.Equal(t, "sender", sender[0], 3)
	if _, err := c.nodes[4].OpenStream(t.Context(), 3); err == nil {
		t.Error("the removed member opened a stream, expected an error")
	}
	removed.TransportKey, _ = generateKey()
	if _, err := c.nodes[3].OpenRemovedMemberStream(t.Context(), removed); !IsKeyRefusal(err) {
		t.Errorf("with another TransportKey the error is %v, expected a key refusal", err)
	}
}

func TestReplacedMemberServesStreamsToItsSuccessor(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	replaced, replacedNode := c.members[3], c.nodes[3]
	replacedAddress, _ := c.addresses.Load(replaced.ID)
	replacedNode.HandleStream(func(_ context.Context, from certificate.MemberID, stream net.Conn) {
		_, _ = stream.Write([]byte{byte(from)})
		_, _ = io.Copy(io.Discard, stream)
	})
	c.members[3].TransportKey, c.keys[3] = generateKey()
	c.publishMembership()
	successor := c.startNode(3)
	c.addresses.Store(replaced.ID, replacedAddress)
	stream := require.Value(successor.OpenRemovedMemberStream(t.Context(), replaced))
	defer stream.Close()
	var sender [1]byte
	require.Value(io.ReadFull(stream, sender[:]))
	require.Equal(t, "sender", sender[0], 3)
	if _, err := successor.OpenStream(t.Context(), 3); err == nil {
		t.Error("a member opened a stream to its own ID, expected an error")
	}
}

// The removed machine knows only the membership that removed it.
func TestRemovedMemberServesAMemberThatHasRotatedSince(t *testing.T) {
	const generationCount = 3
	c := startCouncil(t, 4, slowTiming)
	removed := c.members[3]
	c.nodes[3].HandleStream(func(_ context.Context, from certificate.MemberID, stream net.Conn) {
		_, _ = stream.Write([]byte{byte(from)})
		_, _ = io.Copy(io.Discard, stream)
	})
	c.nodes[1].stop()
	keys := []ed25519.PrivateKey{c.keys[1]}
	for len(keys) < generationCount {
		c.members[1].TransportKey, c.keys[1] = generateKey()
		keys = append(keys, c.keys[1])
	}
	rotated := c.startNodeWith(1, c.buildMembership(), keys...)
	isServed := func() bool {
		stream := require.Value(rotated.OpenRemovedMemberStream(t.Context(), removed))
		defer stream.Close()
		_, err := io.ReadFull(stream, make([]byte, 1))
		return err == nil
	}
	require.Equal(t, "served with the current key", isServed(), false)
	for attemptCount := 2; !isServed(); attemptCount++ {
		if attemptCount == generationCount {
			t.Fatalf("%d streams were refused, expected one with the key that the removed machine knows", attemptCount)
		}
	}
	require.Equal(t, "served again", isServed(), true)
}

func TestStreamsAreAuthenticatedAndBounded(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	c.nodes[1].HandleStream(func(_ context.Context, from certificate.MemberID, stream net.Conn) {
		_, _ = stream.Write([]byte{byte(from)})
		_, _ = io.Copy(io.Discard, stream)
	})
	openStream := func() (net.Conn, error) {
		stream, err := c.nodes[3].OpenStream(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = stream.Close() })
		var sender [1]byte
		if _, err = io.ReadFull(stream, sender[:]); err == nil && sender[0] != 3 {
			t.Errorf("the handler got sender %d, expected 3", sender[0])
		}
		return stream, err
	}
	var last net.Conn
	for range maxInboundStreams {
		var err error
		if last, err = openStream(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := openStream(); err == nil {
		t.Errorf("more than %d streams were served", maxInboundStreams)
	}
	_ = last.Close()
	require.WaitUntil(t, testTimeout, "a closed stream frees its slot", func() bool { _, err := openStream(); return err == nil })
}

// BenchmarkRoundTrip has one frame in flight, so every frame pays for its own system calls and wake-ups.
func BenchmarkRoundTrip(b *testing.B) {
	c := startCouncil(b, 4, slowTiming)
	for _, node := range c.nodes {
		for p := range node.iteratePeers {
			p.limiter.SetLimit(1 << 50)
		}
	}
	replies := make(chan struct{})
	c.nodes[1].onReceive.Store(new(func(from certificate.MemberID, frame []byte) { c.nodes[1].Send(from, Consensus, frame) }))
	c.nodes[0].onReceive.Store(new(func(certificate.MemberID, []byte) { replies <- struct{}{} }))
	frame := make([]byte, 128)
	b.ReportAllocs()
	for b.Loop() {
		c.nodes[0].Send(1, Consensus, frame)
		<-replies
	}
}
