# A postponed swapped or purified request started far too late

**Found by** a tester (a model). A Bell pair over three slow hops made the qubits in use wait 0.32 s: 1,531 errors in 100,000 shots,
against 233 with an equally slow direct link.

**Cause.** The schedule took such a pair's time for the slowest hop's mean times 2^rounds. That omits the maximum over hops, expiry,
failed rounds and protocol times: 0.2 s instead of 0.77 s. It did little harm until requests were postponed by it.

**Fix.** `measure_routes` runs the engine on each distinct route alone, with fixed seeds. Routes are told apart by their QPUs and
not by their links' values, so that configurations that differ in fidelity still share timelines. The case now has 275 errors.

**Test.** `test_postponed_swapped_or_purified_pair_rarely_delays_its_use`.

**Cost.** Engine 5. On 69 random codes with repeaters or purification, faults from waiting fell by 1% in geometric mean, and changed
by -17% to +21%. Planning took 6% more CPU time, on a busy machine.
