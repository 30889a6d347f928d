package wire

import (
	"reflect"
	"testing"
)

func TestClockReplyCarriesItsFlags(t *testing.T) {
	for _, reply := range []ClockReply{{HasDiscontinuity: true}, {HasUnloggedStep: true}, {HasDiscontinuity: true, HasUnloggedStep: true}} {
		reply.RequestedAt, reply.SteadyTime, reply.CouncilTime = 1, 2, 3
		frame := Encode(&reply)
		if decoded, err := Decode(frame); err != nil || !reflect.DeepEqual(decoded, &reply) {
			t.Errorf("decoded %+v with the error %v, expected %+v", decoded, err, reply)
		}
		for _, flags := range []byte{0, 4} {
			frame[len(frame)-1] = flags
			if _, err := Decode(frame); err == nil {
				t.Errorf("a reply with the flags %d was decoded, expected an error", flags)
			}
		}
	}
}
