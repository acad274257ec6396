# Random effects, and leaving out whole sites

## The problem

In `spacetime`, nothing lasts at a station. On `pm10_germany`, 95% intervals for the annual means of held-out stations covered 21 of 69.
