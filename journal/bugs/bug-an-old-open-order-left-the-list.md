# An unanswered order left *Open orders* after 200 later ones

**Fixed.** I1044. Wrong answer. Found by an outside test.

**How it showed.** `tidewater orders` said that no order was open, to its sender and to the person for whom it still rang.

**Cause.** The list looked only at each group's last 200 orders, open or not.

**Fix.** It looks at all of them, 200 at a time, so that the node goes on in between. Closed ones are not remembered as such, since an answer can change or be taken back.

**Cost.** The list takes as long as the orders are many: 0.7 s for 4,000 in a group of three, in a debug build.

**Test.** `orders/old_open_order_leaves_the_list`.
