# A faulty mountain station gets the sound ones flagged (open)

**How it shows.** Found by independent testing of screenings. Three of 20 stations are on mountains, the height is in the mean, and one of the three reads 200 too high.
In one such network of 25, all 60 rows of the two sound ones are flagged with it. Without that station, or without its fault, none is.

**Likely cause,** not traced. The lowlands predict the mountains poorly, so all three shifts may pass together, and `taking_back` in `screening/together.rs` then keeps them. No fix has been tried.

**Test.** `tests/bugs/numbers/a_faulty_mountain_station_gets_the_sound_ones_flagged.py`, which is expected to fail.
