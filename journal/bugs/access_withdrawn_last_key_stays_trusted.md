# A withdrawn key stayed trusted if no usable key replaced it

**How it showed.** After an issuer had moved to PS256, new tokens that were signed with its old key were accepted for good.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A set without a usable key was an error, and renewal took every error for an outage.

**Fix.** `keys::usable` gives whatever a set has, even nothing. Only `baton user trust` demands a usable key. A set without any key still counts as an
outage, since a working issuer signs with some key.

**Test.** The script of this name.

**Cost.** Not measured.
