# What the fixes for rival recoveries and new folders left

Found by independent testing of those fixes, at 8936046c. All are open, and no fix has been tried.

| How it shows | Cause | Case |
|---|---|---|
