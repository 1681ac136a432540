# The baseline commit

`baseline` is e55736609dba3b089e21bde5f98d046461be1d52, the first commit that was seen to do the main job from
start to finish. It decodes with PyMatching on the pruned graph, and `auto` is the best of the fixed
strategies.

The check was `qpunet run` on the reference circuit (X basis, 64 QPUs, one per process, T2 = 60 s,
other values default) with 65,536 shots, on a 32-core machine that was busy with other work: 61 errors,
26,406 ebits and 10.9 s a shot, in 71 s including cluster start-up.
