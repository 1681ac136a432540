# Two kinds of cgroup limit were ignored

**Found by** a tester (a model), from reading the code. Neither was run under a real cgroup.

**Symptom.** A machine would plan for more memory than `memory.high`, where Linux throttles it, or for more cores than its quota.

**Cause.** Only `memory.max` was read. A version 1 mount was assumed to have the name of its line in `/proc/self/cgroup`, whose controllers may be in another order.

**Fix.** The lower of both memory limits counts, and the controller's own name is also tried.

**Test.** `test_the_limits_of_an_ancestor_cgroup_apply`.
