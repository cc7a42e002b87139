# Leader with failing disks keeps leading

**How it showed.** With etcd, a leading coordinator that alone cannot write to deep storage keeps leading, so changes fail although a standby is
sound.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: each change needs a note in deep storage (crates/storage/src/identity/confirmations.rs), and a leader that cannot write it does
not step down.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
