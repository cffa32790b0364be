package mutants

func init() {
	mutants = append(mutants,
		oneEdit("consumers: deliver a page that has no room",
			"../node/api/follower.go", "if more.Bytes <= 0 {", "if true {",
			catcher{"internal/node/api", "TestAPageThatDoesNotFitIsMadeOnceMoreWhenThereIsRoom"}),
		oneEdit("reports: go on reporting a page that is lost",
			"frontdoor/router/underway.go", "return !arrived() &&", "return (!arrived() || true) &&",
			roomStory("TestALargePageThatIsLostIsAskedForAgain")),
	)
}
