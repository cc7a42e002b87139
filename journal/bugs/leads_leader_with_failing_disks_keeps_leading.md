# Leader with failing disks keeps leading

**How it showed.** With etcd, a leading coordinator that alone cannot write to deep storage keeps leading, so changes fail although a standby is
sound.

**Found by** the independent search for bugs at 92073b48.

**Cause.** each change needs a note in deep storage (crates/storage/src/identity/confirmations.rs), and a leader that cannot write it does
not step down.

**Fix.** A leader that can note a change neither in deep storage nor in its own folder resigns, if it hears a standby: it welcomes nobody for 5 s, so
the nodes vote for another. The pause between resignations doubles from 15 s to 4 minutes, since the others may have the same trouble.

**Test.** The script of this name, and `a_leader_that_never_can_work_resigns_ever_less_often`.

**Cost.** The change that meets the fault still gets `outcome_unknown`.
