# `direct` took a stranger's name

**Fixed.** P5. Leak. Found by an outside test of the clients.

`tidewater direct Medic` opened a conversation with a stranger who had sent a request under that name. `lookup::person` looks in requests too, which `block` needs.

**Fix.** For `direct`, someone who is only in a request has to be given by ID.

**Test.** `seating::a_strangers_name_opens_no_private_conversation`.
