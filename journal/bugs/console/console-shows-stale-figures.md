# The console showed stale or wrong figures as current

A model that used the console as a treasurer found these.

| How it showed | Cause | Fix |
|---|---|---|
| A paid payment stayed "queued" | A refresh was dropped while a button had the pointer or focus | The list is greyed and marked |
| "Up to day" missed later statements, and never recovered from an error | The day became a statement number once | Each refresh converts it |
| A list was stale for 148 s | The pause was ten times the last request's duration | The backoff is at most 5 s |
| No notice of a rollback | A refused cursor skipped to the end of the feed | The refusal itself adds the notice |
| "The balance is back at" named the alert's level | Wrong field | It names the available balance |
| Waiting payments disappeared | An empty later page hid the card | An empty page returns to the previous one |
| A sum without details vanished | Search results, which have no sums, replaced the list | Sums stay, less the details that arrive |
| A settled payment stayed "paid" | Its event came after its statement's | A search follows new events, at most every 5 s |
| Digits were cut off | Fixed widths | Balances wrap |
| A dead node was "leader"; "waiting on nothing"; "No statements yet" | Missing cases | Each has its own text |

## Cost

An open overview makes five small searches every 5 s while payments arrive. A slow search is repeated after 7 s at most.

## Tests

`lists.test.js` and `rollback.test.js` in `console/test`. The sum's events and the large amounts are substituted in the browser.
