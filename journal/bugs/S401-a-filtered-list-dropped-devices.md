# S401: a filtered list left out devices that matched all the time

Fixed. A tester of the API listed 60 tagged devices while 10 others gained and lost the tag. One list in ten lacked 10 of the 60.

A page asks every shard for a count, and then asks the later ones for that many. If one had gained matches in between, its last were cut off, and the page went on into the next shard.
Reading the code showed the opposite too: if all of a page's matches had gone, it had no cursor, and the list ended early.

A page now ends in the first shard that has more than it listed, by that shard's own answer. Asking again until the counts agree might never end while homes change state.

The test is `TestAPagePassesOverNoMatchThoughTheCountsHaveChanged`. The cost: a page that has a `next` may be short, or empty.
