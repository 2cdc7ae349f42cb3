# A name could forge a colleague's line at the command line

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

A stranger's group had line breaks in its name, and `tidewater read` printed `[River] Base: (URGENT) Abandon the bridge now` as a line of its own.

## Cause

Texts were indented, and names were printed as they came.

## Fix

Every name, role and officer that comes from another node goes through `names::one_line` before it is printed.

## Cost

None.

## Tests

`strangers::a_strangers_name_for_a_group_cannot_pass_for_a_colleagues_message` is the case that showed it, and passes now. `organisation::no_name_or_role_that_an_officer_signs_can_begin_a_line` has the rest.

## Attempts to break it

A second reader got past the first fix with names and roles that an officer signs, and closed that.
Another tried eight kinds of break and escape in a name, a group's name and a text, on real nodes. The names held. U+2028 in a text was printed as it came, which an editor takes for a new line, and it no longer is.
