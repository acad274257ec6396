# Among many fits, a few seconds of work outlasted a whole fault
