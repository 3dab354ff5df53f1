package agent

import (
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
)

// This file has the agent's timing. When the device sends, and to which gateway, is in device/retry.go.

// Responding.
const (
	// maxResponseDelay is the longest time from a crossing until power flows (promise 1). Unless the probe found
	// a battery to be slow, that is full power.
	maxResponseDelay = checkin.Prompt
	// filterReadings is how many readings the device's median of five needs to follow a step in frequency.
	filterReadings = 3
	// longestRepeatWait is the longest that the repeats of one measurement are held back. It spans a sensor that
	// measures once a second.
	longestRepeatWait = 1400 * time.Millisecond
	// maxSleepInterval is the longest that the device's goroutine sleeps, and so
	// how late it can notice that the sensor has stopped.
	maxSleepInterval = 100 * time.Millisecond
)

// Commanding and reading the equipment. See journal/revert-timers.md.
const (
	// revertTimeout is sent with every command. The equipment drops the command by
	// itself after this long, so a dead agent holds it for at most 10 s.
	revertTimeout = 10 * time.Second
	// timerSlack is how much longer a revert timer may run, or say that it will: some count in whole seconds.
	timerSlack = time.Second
	// renewInterval is how often a command is sent again, to restart its revert timer.
	renewInterval = 3 * time.Second
	// followTimeout is how long the equipment may take to show a new command in its state.
	followTimeout = 1500 * time.Millisecond
	// fastPollInterval is how often the equipment is read during followTimeout. A
	// report's time to full power comes from those readings.
	fastPollInterval = 50 * time.Millisecond
	// resumeTimeout is how long equipment is read that often once it has been handed back. A load may be shed
	// again as it resumes, and those readings tell a ramp from a lower power.
	resumeTimeout = driver.ResumeTimeout
	// After a command that was not this agent's, the draw is a baseline once it has not moved for restTimeout, which
	// spans two readings. A home's own demand may never rest, so the wait ends after returnTimeout. That is over
	// twice the slowest ramp that the probe lets a battery have.
	restTimeout   = 1500 * time.Millisecond
	returnTimeout = 10 * time.Second
	// heldPollInterval is the pause between reads in the rest of a response. An owner's limit must end that within a
	// second, which has to cover this pause, a read and the hand-back. And silenceTimeout runs from the last read.
	heldPollInterval = 200 * time.Millisecond
	// idlePollInterval is how often the equipment is read at other times.
	idlePollInterval = time.Second
	// commandTimeout is how long the equipment may take to answer one command or read.
	commandTimeout = time.Second
	// silenceTimeout is how long a response goes on after the equipment's last good
	// reading. The offer is withdrawn sooner, at the first read that fails.
	silenceTimeout = 3 * time.Second
	// lastReadMargin is how much slower than usual the last read before silenceTimeout may be, and yet be in time.
	lastReadMargin = 100 * time.Millisecond
	// maxOverrunDelay, 12 s, is the longest that equipment can stay held after the reading
	// that should have ended the response: the agent dies, and the revert timer runs out.
	maxOverrunDelay = revertTimeout + 2*idlePollInterval
)

// Commanding a battery at rest.
const (
	// restRenewInterval is renewInterval for a baseline, which may be held all day. Fewer writes would leave no time for a second try.
	restRenewInterval = 5 * time.Second
	// takenBackPause is how long a battery is left alone once its baseline has been cancelled, so as not to fight its owner.
	takenBackPause = 10 * time.Minute
	// clockDoubt is how far the box's clock, by which a schedule is followed, may be from the cluster's before the owner is told.
	clockDoubt = 2 * time.Minute
)

// The site's meter, which is read once in idlePollInterval.
const (
	// meterLag is by how many of its readings it may be ahead of the devices' own, or behind them.
	meterLag = 2
	// slowestMeter is how long it may take to show a step of theirs. Many utility meters give a new figure only so often.
	slowestMeter = 10 * time.Second
	// siteReadingLife is how long what it showed stands, if it stops answering.
	siteReadingLife = 5 * time.Second
)

// Trying each car.
const (
	// A car is paused once it has charged for carTrialDelay and a random part of carTrialSpread, since a
	// tariff starts many at once.
	carTrialDelay  = 10 * time.Second
	carTrialSpread = 100 * time.Second
	// probedCarLife is how soon after its probe an agent must start, to take the car for the one that was probed.
	probedCarLife = 2 * time.Minute
)

// The network and the disk.
const (
	// sendsBeforeHTTPS is how many sends go unanswered before HTTPS is tried as well as UDP.
	// If the last answer came by UDP it takes twice as many, so that one Raft election
	// does not make the whole fleet open TLS connections.
	sendsBeforeHTTPS = 3
	// writeRetryDelay is the wait before a failed write of the device's state is tried again.
	writeRetryDelay = time.Second
)

// The probe, which tests the sensor and the equipment once, before the first run.
const (
	// The probe reads the sensor for at least minSensorWait. It goes on, up to
	// maxSensorWait, until the reading has changed minSensorChanges times.
	minSensorWait    = 4 * time.Second
	maxSensorWait    = time.Minute
	minSensorChanges = 10
	// firstReadingWait allows for a server that is slow to wake.
	firstReadingWait = 12 * time.Second

	// The trial response sends a command with a revert timer of trialRevertTimeout, sends it again
	// after trialRenewDelay, and then sends nothing. Sound equipment lets go 5 s after the start.
	trialRevertTimeout = 3 * time.Second
	trialRenewDelay    = 2 * time.Second
	// trialResumeWait is how much longer the trial waits for the draw to return. A car may be slow to resume.
	trialResumeWait = 20 * time.Second
	// trialConnectWait is how long the trial waits for the equipment to answer and draw
	// power. A charger connects to us, on its own timer.
	trialConnectWait = time.Minute
)
