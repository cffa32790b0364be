package mutants

// passMutants each break a rule of the pollers that serve busy connections of HTTP.
var passMutants = func() []mutant {
	const passes, poller = "../node/api/http_passes.go", "../node/api/lean/poller.go"
	return []mutant{
		{
			"passes: judge a request by its poller's token",
			[]edit{{passes, "auth.HashOf(token) == h.token", `token != ""`}},
			catcher{"internal/node/api", "TestAPollerAnswersAsNetHTTPDoes"},
		},
		{
			"passes: answer a read whose token was revoked while it waited",
			[]edit{{passes, "h.turn.Waited(), true", "h.turn.Waited(), false"}},
			catcher{"internal/node/api", "TestAPollerServesNoRevokedToken"},
		},
		{
			"passes: start a write just after a freeze",
			[]edit{{passes, "thawing := h.server.thaw.Recent()", "thawing := false"}},
			catcher{"internal/node/api", "TestAPollerStartsNoWriteJustAfterAFreeze"},
		},
		{
			"passes: take a further request for a part of the body",
			[]edit{{poller, "isPlain && size == len(arrived):", "isPlain && size <= len(arrived):"}},
			catcher{"internal/node/api", "TestAPollerAnswersAsNetHTTPDoes"},
		},
		{
			"passes: drop what the kernel has no room for",
			[]edit{{"../node/api/conn/polled.go", "append(c.unsent, p[n:]...)", "append(c.unsent, p[n+1:]...)"}},
			catcher{"internal/node/api", "TestACallerWhoTakesNoAnswersHoldsUpNoOtherOfItsPoller"},
		},
	}
}()
