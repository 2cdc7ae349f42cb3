# The feed for ATAK refused TLS 1.2

**Fixed.** I231. Hang. A lead of an outside test of outside formats.

The feed shared the settings of the phones' server, which has only TLS 1.3, so an older reader never connected. It now takes both, and still demands the package's certificate. Phones and gates keep to 1.3.

**Cost.** Under 1.2 a listener sees the certificates, which name only the feed's address.

Test: the case `atak/feed_refuses_tls_12`.
