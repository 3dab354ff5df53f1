# The ledger of sales

What each region has sold is kept as rows, in [`sales`](../internal/core/sales). Scores, availability and pay all read those.
