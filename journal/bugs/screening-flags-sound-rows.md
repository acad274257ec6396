# A screening flagged sound weeks, and missed a fault beside a second monitor

**Found by.** Independent testing of an analyst's work, and of the journal's suspicions.

**How it showed.** Under the right model, one clean network in four had weeks flagged. A faulty month got up to 128 sound days flagged. A fault beside a second monitor was missed.

**Cause.** A stretch's variance was one median for all sensors, which is noisy, and far off for a sensor with a close neighbour. No fault was ever withdrawn, so the shadow of a real one stayed. A sensor was told by its site.

**Fix.** The variance is from the model, by a smoother over the sensor and its seven nearest neighbours, scaled to the exact diagonal (`screening/stretches.rs`). The data only raise it, and only by what is beyond chance. Each round judges the known faults again. Two labels that measure side by side are two sensors.

**Test.** `numbers/a_screening_flags_weeks_of_a_sound_sensor`, `numbers/a_faulty_month_gets_the_sound_months_beside_it_flagged`, `numbers/a_screening_misses_a_fault_beside_a_second_monitor`, and the study `screening` of the [calibration](../runs/calibration.md).

Cost: up to 32 rounds, for 16. The state between rounds has other fields, but only the build that wrote it reads it: after an upgrade a screening begins again.
