# The console gives false reasons, statuses and figures

**Found by** a model that tested the console. **Cost.** None.

| How it showed | Cause | Fix |
|---|---|---|
| In an outage, an overspend with "Refuse" was promised to be paid. | The texts ignored the funds policy. | The status and the banner say that it needs funds. |
| An expired token was called revoked. | The node has one answer for both. | The text names both. |
| The daily limit was called a wrong "amount or payee". | One text replaced the node's details. | It names the limit and what is left. |
| A firm that joined after the sign-in was "no other member". | The names were loaded once. | An unknown name loads them again. |
| A day's entries contradicted their closing balance. | The heading came from the list. | Both come from one response. |
| A firm that had left saw "6 of 5 members connected". | The status counted the member itself. | It counts only the committee. |
| A period's file name misstated whether it is complete. | The browser compared clocks. | It follows the node's `Content-Disposition`. |
| A hold's review said "Pay" and "final". | It had the texts of a payment. | It says "Reserve", and when the hold expires. |
| A cancellation without a quorum still showed `queued`. | The dialog showed the status from before it. | It says that the action may have taken effect. |
| A dismissed payment above the token's limit "may have been paid". | Every refusal of a dismissal was taken as doubt. | A limit that also refuses a delayed request ends it. |
| "Paid (UTC)" could be after the settlement. | It is when the member recorded the payment. | The column is "Recorded (UTC)". |
| A closed member looked the same up or down, members stayed "online" while the own node hung, and an approver was "read-only". | Missing cases. | Each has its own text. |

**Tests.** `answers.test.js`, and the hold in `controls.test.js`.
