"""Exact matching on each shot's own weights, which heralds and the other basis set.

1. Four sweeps of belief propagation find the likely edges of the other basis. With observables in
   both bases, each basis informs the other.
2. Each edge that shares a fault with a likely edge becomes lighter, by at most a factor of e^5 in
   odds.
3. A herald that fired gives each edge that it announces its probability under that herald.
4. The blossom algorithm of `matching` runs on these weights.

Up to distance 8 and 131,072 faults, a shot with two or three faults gets its likeliest error
instead. In a shot with more faults, two of them can rarely defeat a code of distance 5. The bound
of step 2 ends that at very low noise. Given a herald, the two bases count as independent, which is
exact for erasure.
"""
