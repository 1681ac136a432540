# Purification on an unused link diverted routes

**Found.** By a tester, a model. Two rounds on a link that no pair used sent a pair over four hops instead of two.

**Cause.** A repeater needed twice the slots of its most demanding link, and an end the slots of that link.

**Fix.** The route search runs over a QPU and the rounds of the hop that reached it, so each QPU is charged for the hops
that the route uses.

**Test.** `test_repeater_is_charged_only_the_purification_of_its_own_hops`.

**Cost.** A search has up to one state for each QPU and number of rounds.
