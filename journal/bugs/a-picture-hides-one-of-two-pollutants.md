# A picture hides one of two pollutants

**Found** by the independent testing of the clients.

**How it showed.** `--map` drew one pollutant over the other.

**Cause.** The pollutant was not among the layers.

**Fix.** It is, so that is refused.

**Cost.** None.

**Test.** `tests/bugs/clients/a_picture_hides_one_of_two_pollutants.py`.
