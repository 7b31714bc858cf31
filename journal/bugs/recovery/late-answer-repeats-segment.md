# A late answer made a payer send segments twice on a thin link

**Found by** simulator seed 503, whose send queues did not drain after an unrelated change.

**How it showed.** On paths of 200 kbit/s, one member sent segments of 20 to 47 KB again a second after their first copies.

**Cause.** After a timeout the payer asks for the end of the copy. The late acknowledgement of the segment passed for that answer, and the real answer then passed for a refusal of the next segment.

**Fix.** The payer counts its unanswered messages, and takes no answer for a refusal while a later one is due. It postpones its timeout instead, so a holder that does refuse still gets the backoff.

**Cost.** After a lost message, one refusal is noticed only at the next timeout.

**Test.** `late_answer_to_an_earlier_message_does_not_repeat_a_segment`.
