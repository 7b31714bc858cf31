# Scheduling one payment from the command line took 2 s

**Found by** a model that timed the commands.

**Cause.** `kupari pay` asked the node to wait up to 2 s for a final status, which a scheduled payment or a hold does not get in that time.

**Fix.** The first request for such a payment does not wait. A payment that turns out to need an approval still takes 2 s, because the command cannot know that in advance.

**Test.** The scenario `review/scheduling_waits_for_final_status`, also with `--hold`.
