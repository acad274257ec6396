# Fitting large panels

The question for a cluster: do 800,000 stations at 24 times get a checked evaluation at the first attempt, in eight times the core-seconds and the memory of 100,000?
