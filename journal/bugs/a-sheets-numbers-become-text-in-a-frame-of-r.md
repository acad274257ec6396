# A sheet's numbers become text in a frame of R

**Found** by trying inputs like those of the cases that independent testing had found.

**How it showed.** With one word in its column, `cholla_read` left a stored 23.125 as text. A model with `decimal comma` then read 23125.

**Cause.** Cells that are left open lose their type on the way to the client and back.

**Fix.** Such a number is spelt `23.1250`, which has one reading.

**Test.** `tests/bugs/clients/a_sheets_numbers_become_text_in_a_frame_of_r.py`.
