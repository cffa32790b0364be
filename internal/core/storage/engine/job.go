package engine

// Job paces one piece of background work. Its zero value never rests.
type Job struct {
	// Pace is what Config.NewJob returned.
	Pace  func()
	steps int
}

// restEvery is how many steps a job may take without asking whether it should rest.
const restEvery = 64

// Rest comes after some microseconds of work, and may sleep.
func (j *Job) Rest() {
	if j.Pace != nil {
		j.Pace()
	}
}

// Step is Rest for less work than that, such as one key.
func (j *Job) Step() {
	j.steps++
	if j.steps%restEvery == 0 {
		j.Rest()
	}
}
