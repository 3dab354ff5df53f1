# U404: of two operators' tags, the first was lost

Fixed. A tester of the console opened *Tag…* for one device in two tabs, and added a tag in each. Both were confirmed, and only the second stayed.

The form reads the tags and sends all of them back, with no precondition. The fence does not help: it guards only a sender's own later changes, and the form takes its turn when it is confirmed.

An edit may now carry `tags_were`, and the console sends it. The fleet group's leader compares that with the shard. Two edits could both pass that reading, so the log also refuses the order if another reached that shard's queue after it (`Ordering.AsSeen`).
Orders to add and to remove a tag would have kept both, but a shard cannot refuse an order, and the two together may pass 128 bytes.

The tests are `tagBesideAnotherOperator`, in `TestTheConsoleChangesOnlyWhatWasMeant`, and `TestAnOrderThatRestsOnAReadingIsRefusedIfAnotherCameBetween`.
It cost a field in the API and one in the log. While a large enrolment runs in that shard, tagging in the console may ask you to try again.
