package query

import (
	"google.golang.org/protobuf/proto"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// AnswerQueryFrame is the queryframe.Handler for GetCouncil with omit_header. An empty answer
// asks the client to make the call, which can also carry transitions and errors.
func (s *Service) AnswerQueryFrame(query []byte, send func(answer []byte)) {
	send(s.encodeFrameAnswer(query))
}

func (s *Service) encodeFrameAnswer(query []byte) []byte {
	if !s.StoreUsers.TryRLock() { // the server has stopped
		return nil
	}
	defer s.StoreUsers.RUnlock()
	request := new(bulwarkv1.GetCouncilRequest)
	// The connection has not paid for the encoding of transitions.
	if proto.Unmarshal(query, request) != nil || request.GetMembershipSequence() < s.Council().Membership().Sequence() {
		return nil
	}
	request.OmitHeader = true
	response := s.describeCouncil(request)
	if len(response.GetTransitions()) > 0 { // the membership has changed meanwhile
		return nil
	}
	answer, _ := proto.Marshal(response) // numbers always have an encoding
	return answer
}
