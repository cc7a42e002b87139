# Confirming a retention also removed a topic with unread events

**How it showed.** The update went through without a question, and ten events were never read.

**Found by** the search for bugs at 665e1bf.

**Cause.** One flag confirmed everything, and the command sent it whenever the retention was shorter.

**Fix.** `confirm` stands for leaving events unread only if the update has nothing else to confirm. Otherwise that takes
`leave_unread`, which the command sends only with `--yes`, after naming the topics.

**Test.** The script of this name.

**Cost.** A new parameter. A broker of an earlier release refuses it.
