# V8: the checker added old responses to a region's new limit

Fixed. A review of the checks that had been loosened since the first release found it. Promise 5 allows a region the greater of its new limit and its old responses. Since 4646fa56 the checker allowed their sum, and a forgery had been enlarged from 3 homes to 53 so that it still failed.

It is the greater again, and the forgery with 3 homes is back in `changesInADip`. As in the first release, the responses count at their recent peak, since a home that is restored may still hold its plan.
The review had tried their sum at each moment: that fails a sound run, in which a region turns to batteries alone while its loads come back.
