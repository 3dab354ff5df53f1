# Another controller's command put a battery out of service

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A command with a timer of a minute, in a response, was cancelled. The agent then offered nothing until it was restarted.
- **Cause.** Any timer but ours was taken for equipment whose timer does not work, which is final.
- **Fix.** Once the equipment has shown our timer in a response, another timer is another's command. It is left alone, and costs only that response. A command with no timer at all is still released, since it may be ours (promise 7).
- **Tests.** `agent.TestAnotherControllerInAResponseIsLeftAloneAndCostsOnlyThatResponse`, which failed before.
- **Run again.** In the review's case the battery is armed the next day, and delivers.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
