# A new sole writer could show a change that one disk held

A model found it by reading the code. A leader learned in its first step whether it was a sole writer, and assumed until then that it was not.
A feed read with a cursor can be answered earlier, so it could show a failure that the loss of one disk would undo unnoticed.

A new leader now assumes that it is a sole writer. Cost: such an answer waits for the first step.

Test: `answer_is_held_until_the_leader_knows_that_it_is_no_sole_writer`.
