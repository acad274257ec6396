# Folders of format 23 erased a table, though the voters had declared a break

**Found** by the independent testing of the operator's tools. Two of three folders were emptied and put back from copies that format 23 had written. The third node had missed a later upload, and led. When the table's older loan ended, every copy was erased.

**Cause.** A note of format 23 names no inode, so it was left to the leader's word alone. That leader was no copy. The [break](../decisions/guarantors-for-copied-folders.md) that the other two declared for their copied ledgers counted only against later notes.

**Fix.** Such a note is held against the latest break too. A node that is no suspect first hears half the voters, of which one must be among any majority that went back.

The same testing pointed out that a voter which was still starting passed for one of an earlier release amid an upgrade, so that the leader vouched for it. It is now asked for its format. No case shows that window of milliseconds.

**Cost.** One round of questions at a folder's first start after format 23. A break that was declared in vain also sets aside the files of nodes that are upgraded in the next ten minutes.

**Test.** `lost-data/cleared_folders_of_format_23_erase_a_table_though_the_voters_declare_a_break`.
