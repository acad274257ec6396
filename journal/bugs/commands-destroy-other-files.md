# Commands destroy files that they were not told to

**How it showed.** A review of the code found that `--out /dev/stdout >> all.csv` erased that file, that `predict --out` could replace its own input or another of its results, and that a private file became readable to all.
Independent testing of the operator's tools found that `restore --dir` and `up --dir` erased the key and the token of a cluster that was run by hand from that folder, even when the backup was then refused.

**Cause.** A destination followed `/dev/stdout` to the file behind it, and knew nothing of the command's other files. A local cluster took any `secret` in its folder for its own.

**Fix.** A descriptor is added to. A command refuses to write a file that it reads or already writes, and a replaced file keeps its mode, and its owner where the system allows. A link to a file that is still to come stays a link. A former key and token get other names, and get their own back if the command fails.

**Tests.** `lost-data/out_to_stdout_erases_what_the_file_held` and `lost-data/a_restore_for_cholla_up_erases_another_clusters_key_and_token`.
