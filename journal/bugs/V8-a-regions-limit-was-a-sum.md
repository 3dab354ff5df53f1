# V8: the checker added old responses to a region's new limit

Fixed. A review of the checks that had been loosened since the first release found it. Promise 5 allows a region the greater of its new limit and its old responses. Since 4646fa56 the checker allowed their sum, and a forgery had been enlarged from 3 homes to 53 so that it still failed.

It is the greater again, and the forgery with 3 homes is back in `changesInADip`. As in the first release, the responses count at their recent peak, since a home that is restored may still hold its plan.
The review had tried their sum at each moment: that fails a sound run, in which a region turns to batteries alone while its loads come back.

The sum had hidden a fault of the planner. With the rule back, the three droop cases of `TestABlockBeginsInALongDip` failed: a region had up to 157 kW in force, where its limit was 133 kW.
Its share had shrunk in a shallow dip. The plans of the responding batteries were cut, which frees nothing, and the loads at deeper steps kept theirs, to cover the share. A deeper dip would have got both.
Such a load now gives its step up, and a home that is responding takes the share. The cost is that less is reported until that home's next check-in.

Attacked: shares were cut by a fifth to a half in shallow dips, some of which deepened. The plans in force kept to the limit, where eight runs of eight had passed it before.
But far less was reported meanwhile ([C630](C630-a-shrunk-droop-share-is-reported-short.md)), and valid plans could pass the line ([C631](C631-a-responding-home-was-raised-over-the-line.md)).
The peak also allowed a small share more than the sum had, once most loads were back. The checker now applies both bounds.
