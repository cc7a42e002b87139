# A restored and trimmed Kafka lost events unseen

**How it showed.** It had been refilled, and cut at exactly the saved offset (K4).

**Found by** the list of known bugs at 92073b48.

**Cause.** No record was left to compare.

**Fix.** A committed offset is [the witness](known_kafka_rewritten_between_landmarks.md).

**Test.** The script of this name.

**Cost.** See there.
