# Sound voters advised moving their own folders away

**How it showed.** A lead from independent testing. A cluster had refused a recovery and worked on. Whenever it later had no leader, each voter said to recover from its folder or to move that away, and not which voter it waited for.
Moving the folders away would have lost saved results.

**Cause.** One message served the recovered node, a survivor that returns after work has gone on, and any node that had ever refused a recovery. It hid every other reason for an outage.

**Fix.** A node that refuses a recovery which has taken no work cannot know whether its own cluster will return. So it gives the usual reason for the outage, and adds that its folder must be kept, and recovered if the other voters are gone for good. That is right in both cases.
The recovered node adds that its own folder is the one to move away, if the other node takes work again.

**Test.** `lost-data/sound_voters_advise_moving_their_own_folders_away`.

Cost: none.
