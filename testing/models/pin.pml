/* How a broker pins a version without the catalog's sequence (crates/broker/src/pin, crates/catalog/src/witnesses.rs).
 *
 * The claim: a query pins every version that was exposed before it arrived. A broker exposes a version by answering from it.
 * A leader does so by acting on its commit: it acknowledges a write, a revoked grant or a lease, tells an ingester that
 * events are saved, or starts the grace period of the files that the commit has removed.
 *
 * There is no clock. Any step may be put off for ever, which covers pauses, cuts and a sequence without a quorum.
 * -DBREAK=N takes rule N away, and `check` expects the claim to fail then.
 */
#define NODES 4          /* 0 and 1 are coordinators. At first, only 0 and the broker 2 are registered. */
#define BROKERS 12       /* 2 and 3, as a set */
#define HAS(set, n) (((set) >> (n)) & 1)
#define NOBODY_POLLS(v) ((witnesses[v] & BROKERS) == 0)
#define MAY_EXPOSE(n, v) (NOBODY_POLLS(v) || HAS(witnesses[v], n))

byte head;
byte registered[COMMITS + 1], witnesses[COMMITS + 1];   /* sets of nodes, by version */
byte newest[NODES];
byte has_read_head = 5;                                 /* the nodes that have done so since they started */
byte exposed;

/* One poll is followed step by step. Others only spread versions, which a read does too. `exposed` stands still once it has begun. */
byte poller, answered;

inline any(n, from, to) { n = from; do :: n < to -> n++ :: break od }
inline expose(v) { exposed = (poller == 0 && v > exposed -> v : exposed) }
inline restart(n) {
  newest[n] = 0;
  has_read_head = has_read_head & ~(1 << n)
}

/* Coordinator n appends to the sequence. A claim registers it, so every commit here does. */
inline commit(n, m) {
  registered[head + 1] = registered[head] | 1 << n;
  witnesses[head + 1] = witnesses[head];
  if
  :: skip                                               /* a change to data or rights */
  :: !HAS(registered[head], m) ->
       registered[head + 1] = registered[head + 1] | 1 << m;
       /* Rule 1: a node becomes a witness only in a later commit than the one that registers it. */
       if :: BREAK == 1 && HAS(witnesses[head], n) -> witnesses[head + 1] = witnesses[head] | 1 << m :: else fi
     /* Rule 2: first, some witness m must have a version that registers it. */
  :: HAS(registered[head], n) && (BREAK == 2 || NOBODY_POLLS(head) || HAS(witnesses[head], m) && newest[m] == head) ->
       witnesses[head + 1] = registered[head]
     /* Rule 3: an operator forgets only a node that has stopped. */
  :: m != n && (poller == 0 || poller != m || BREAK == 3) && HAS(registered[head], m) ->
       registered[head + 1] = registered[head + 1] & ~(1 << m);
       witnesses[head + 1] = witnesses[head] & ~(1 << m);
       if :: BREAK != 3 -> restart(m) :: else fi
  fi;
  head++;
  if
  :: skip                                               /* the sequence's reply is lost */
  :: newest[n] = head;
       /* Rule 4: a leader that is no witness acknowledges nothing. */
       if :: BREAK == 4 || MAY_EXPOSE(n, head - 1) -> expose(head) :: else fi
  fi
}

/* Rule 5: a poll asks the coordinators too. Rule 6: it asks the nodes of the newest version that it has heard of. */
#define TO_ASK (registered[(BREAK == 6 -> 0 : newest[poller])] & (BREAK == 5 -> BROKERS : 15) & ~answered)
/* Rule 7: it needs every answer. */
#define IS_DONE (TO_ASK == 0 || BREAK == 7 && (TO_ASK & (TO_ASK - 1)) == 0)

active proctype cluster() {
  byte n, m;
  registered[0] = 5; witnesses[0] = 5;
  do
  :: atomic {
       any(n, 0, NODES - 1);
       if
       :: poller == 0 || poller != n -> restart(n)
       :: newest[n] = head; has_read_head = has_read_head | 1 << n                  /* read */
       :: n < 2 && head < COMMITS && HAS(has_read_head, n) && newest[n] == head -> any(m, 0, NODES - 1); commit(n, m)
          /* Rule 8: a broker that is no witness answers no query. */
       :: n >= 2 && (BREAK == 8 || MAY_EXPOSE(n, newest[n])) -> expose(newest[n])
          /* Rule 9: a broker that has restarted does not poll before it has read the head. */
       :: n >= 2 && poller == 0 && (BREAK == 9 || HAS(has_read_head, n)) -> poller = n; answered = 1 << n
          /* Rule 10: nor does any node answer a poll before that. */
       :: poller != 0 && HAS(TO_ASK, n) && (BREAK == 10 || HAS(has_read_head, n)) ->
            answered = answered | 1 << n;
            newest[poller] = (newest[n] > newest[poller] -> newest[n] : newest[poller])
          /* Rule 11: only a witness may rely on its poll. */
       :: poller == n && n >= 2 && IS_DONE && (BREAK == 11 || HAS(witnesses[newest[n]], n)) ->
            assert(newest[n] >= exposed);
            /* 12 is no rule. It shows that a new broker can pin a version that is not the head, so the model is not vacuous. */
            assert(BREAK != 12 || n == 2 || newest[n] == head)
       fi;
       n = 0; m = 0
     }
  od
}
