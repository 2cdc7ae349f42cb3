# The command line read positions that the app refused

**Fixed.** Wrong answer. Found by an outside test of fixes.

It took whatever Rust reads as a number. So `Lat 0012.5 Lon 00030.2`, which is a receiver's degrees and minutes, was read as degrees, and `9E1` as 90.

Both readers now have one rule for what programs print: `.5`, or an exponent with a sign, with a comma or semicolon between the angles. The cost is that other such forms, which 0.2.0 took, are refused.

Tests: `web/tests/positions.json`, to which both are held.
