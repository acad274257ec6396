# Stations over time

Times are core-seconds from single runs on a busy machine, with the `quick` profile.

## The problem

On `pm10_germany`, `spacetime` with effects took 113 to fit, and filled gaps to 4.78 µg/m³. A study in NumPy had found that a separable field, a static field, and each site's level and drift reach 4.08.
That covariance is no function of a distance, so neither method could factor it.
