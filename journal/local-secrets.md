# The identity file and the API's token

Nothing here was settled by a measurement. These are the options that were weighed, and why each lost.

## The identity

A wiped node keeps only its identity file, and a stolen device must be able to give away nothing. So the file holds 32
bytes, and the database's key is derived from them. One lock then covers everything, and a backup is one line that
fits on paper. A separate passphrase for the database would have left the identity, which can ask peers for the whole
history, lying beside it.

The lock is Argon2id at RFC 9106's setting for small machines (64 MiB, three passes), then ChaCha20-Poly1305. The cost is
fixed by the format's version and not written in the file, so a damaged file can't demand gigabytes. An unlocked file
costs no hashing, which matters when a thousand nodes start at once.

Two slips were closed after thinking through what a tired person does:

- Any 32 bytes are an identity, so a mistyped backup would have made a stranger without a word. The plain form has a
  check value, and the locked form has its tag.
- The first version created a missing identity whatever else was in the folder. The new one could not open the store,
  and then stood in the way of `identity restore`, which never overwrites. Now a folder with a store and no identity is an error.

## The token

- *A cookie* is sent by the browser for any page, and to every port of the host. A header is not, so there is no
  cross-site request to defend against. The link carries the token in its fragment, which no request includes.
- *Deriving the token from the identity* would survive a wipe, but could never be revoked. It is a file.
- *A list of allowed host names* would need configuring behind every tunnel. DNS rebinding needs a name that the attacker
  controls, so the rule is simpler: `Host` is an IP address or `localhost`.
- A killed node leaves `api.json` behind, and anyone may take its port. So the command line sends the token only while
  the folder's lock is held. Other clients that read the file don't have that check.
