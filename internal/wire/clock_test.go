package wire

import (
	"reflect"
	"testing"
)

func TestClockReplyCarriesItsDiscontinuity(t *testing.T) {
	reply := ClockReply{RequestedAt: 1, SteadyTime: 2, CouncilTime: 3, HasDiscontinuity: true}
	frame := Encode(&reply)
	if decoded, err := Decode(frame); err != nil || !reflect.DeepEqual(decoded, &reply) {
		t.Errorf("decoded %+v with the error %v, expected %+v", decoded, err, reply)
	}
	frame[len(frame)-1] = 0
	if _, err := Decode(frame); err == nil {
		t.Error("a reply with the marker 0 was decoded, expected an error")
	}
}
