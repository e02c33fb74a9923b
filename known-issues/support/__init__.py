"""What the tests of known issues share."""
