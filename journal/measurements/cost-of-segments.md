# What the copies at successors cost at full size

**Question.** Every saved batch now goes to [three successors](../decisions/segments-at-successors.md), and a sole writer copies its queue. Does the main job still have a p99 under 500 ms, and what does a machine pay?
One machine cannot tell, because 750 nodes saturate it.
