# The call signs 0 and 1 were dropped, and 007 lost its zeros

**Fixed.** I1230. Found by an outside test of the set-up page.

## How it showed

Two Ana Ruiz with the signs 1 and 2 were offered as one person. A Camp column of 1s made a group "Camp". "1" at the poster suggested Inés.

## Cause

Whatever could be a tick was taken for one. Numbers were read without their formats. Names were matched before call signs, and 1 looks like I.

## Fix

A call sign of one character counts unless several people have it. A 1 is a tick only under a heading that may name a group. Whole numbers keep the zeros and letters of their format, in all three kinds of workbook. A call sign that one person has comes first at the poster.

## Cost

A 0 among numbered teams or camps takes a question, since a formula gives that for an empty cell.

## Test

`untidy::tests::zero_and_one_…` and `each_format_keeps_…`, `matching::tests::a_call_sign_…`, and "the call signs 0, 1 and 007 are kept" in `setup.test.js`.
