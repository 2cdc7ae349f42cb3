# The log lacked an SOS, or its corrected position

**Fixed.** I1139. Wrong answer. Found by an outside test.

## How it showed

A relief who joined during a call had "is responding" and "closes it" in its ICS 309, but no call. And every log had only the first position, even after the caller had typed another.

## Cause

A joiner gets only a copy, and copies were silent. Only the serial 0 had a position for people to read.

## Fix

A copy has a line, with the position and the caller. So has each position that is typed, or has no accuracy and differs from the last. It costs all members a line or two for each join during a call.

## Test

In `sos_callers`: `a_joiner_has_a_line_with_the_call_and_its_place` and `each_typed_position_has_a_line_and_of_the_devices_only_the_first`. The case `sos/joiners_log_lacks_the_call`.
