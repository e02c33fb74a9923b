"""Where things are. The runner sets the variables."""

import os

SUPPORT = os.path.dirname(os.path.abspath(__file__))
GUESTS = os.path.join(os.path.dirname(SUPPORT), "guests")
REPOSITORY = os.path.dirname(os.path.dirname(SUPPORT))

BIN = os.environ["KNOWN_ISSUES_BIN"]
# This test's own directory, which is deleted when it ends.
WORK = os.environ["KNOWN_ISSUES_WORK"]
# Guests that have been built, for all the tests of one run.
BUILT = os.environ["KNOWN_ISSUES_BUILT"]
