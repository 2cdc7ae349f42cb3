# A guess made an illness a group, and a chef a lead

**Fixed.** I1233. Found by an outside test of the set-up page.

## How it showed

With no Team column, "Medical conditions" made the groups HIV and Asthma. "Chef" and "Police officer" were leads. Teams that were titles made no group.

## Cause

Any column with few values was taken for teams, and any word of rank for a lead.

## Fix

The guess from a column's cells is deleted. "Group" heads teams only by itself. A rank marks a lead only beside a word for a team, and an assistant is none. The page asks whether titles are teams.

## Cost

Under a heading that it does not know, the user has to choose the column of teams. The page says so.

## Test

`untidy::tests::no_guess_makes_…` and `titles_between_…`, and "no guess makes an illness a group" in `setup.test.js`.
