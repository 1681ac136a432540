# Where the main job's time goes

## The question for real machines

On 32 cores a fifth of the reference sweep keeps every core busy, so that run shows only the cost of a shot. It cannot show what
happens when a sweep has more cores than configurations: how long the searches, the audits and the last batches leave machines idle,
and how much work is done twice. The smallest cluster that shows it has about as many workers as the sweep has families and audits
of them, so the run uses 125 workers of 8 cores, on which the shots alone need about a minute.
