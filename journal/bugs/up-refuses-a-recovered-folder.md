# `cholla up` refused a folder that was recovered with five voters

**How it showed.** A lead from independent testing. Only `node-0` of five remained, and was recovered. `cholla up --nodes 5` refused it, and 555d46dc also erased its key.

**Cause.** A first log with any voter beyond the three seeds was taken for a failed start's, to be founded again under a new key.

**Fix.** Its voters may be any of the local nodes. The key had already been made to survive a refusal.

**Tests.** `lost-data/cholla_up_erases_the_key_of_a_recovered_folder.py`.
