# N250: a large enrolment on slow links keeps the fleet group electing

- **Status.** Open. No fix has been tried.
- **Symptom.** Nine nodes whose links carry 580 to 1,650 packets a second are asked to enrol 3,600 homes at once. Leaders change about once a second, mostly the fleet group's, and the enrolment fails. No promise is broken.
- **Likely cause,** from the logs alone. The request is one log entry. Sent to four followers, it fills the leader's link for longer than an election's timeout, and the next leader begins again.
- **To try.** `scripts/replay TestUnevenSchedules/4110022 1`. It was one seed of 30. Smaller orders may mend it, or sending a large entry no faster than it is acknowledged.
