# Dead zones: forwarding, carrying and waiting

A fifth of a generated district has no usable relay. At cdafe74d, 0 of 20 SOS and 0 of 40 orders left such a place even with a teammate on the rim, and 0 of 20 texts passed between two handhelds that were never on together.
`docs/internals/custody.md` describes the design.
