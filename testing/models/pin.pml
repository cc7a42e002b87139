/* How a broker pins a version without the catalog's sequence (crates/broker/src/pin, crates/catalog/src/witnesses.rs).
 *
 * The claim: a query answers from a version that has every version which was exposed before it arrived. A broker exposes a
 * version by answering from it. A leader does so by acting on its commit: it acknowledges a write, a revoked grant or a lease,
 * tells an ingester that events are saved, or deletes the files that the commit has removed.
 *
 * A version names a quorum, or none. Without one, a poll asks everybody. With one it asks a majority, and nobody exposes the
 * version before a majority has it, or every broker. While the quorum changes, a version also names the next.
 *
 * There is no clock. Any step may be put off for ever, which covers pauses, cuts and a sequence without a quorum.
 * A restart forgets everything, which covers old and empty disks.
 * -DBREAK=N takes rule N away, and `check-pin` expects the claim to fail then.
 *
 * -DPART=0 has nodes that join and are forgotten. -DPART=1 has all four from the start, and any two quorums.
 * -DPART=2 has both kinds of change, but only one quorum. In parts 1 and 2, broker 2 may at first be of the release before.
 */
#define NODES 4          /* 0 and 1 are coordinators */
#define BROKERS 12       /* 2 and 3, as a set */
#define NONE 0           /* as a quorum */
#define STAYS 16         /* as the next quorum */
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MOST(some, all) (2 * COUNT((some) & (all)) > COUNT(all))
#define NOBODY_POLLS(v) ((witnesses[v] & BROKERS) == 0)
#define IS_KNOWN(n, v) (NOBODY_POLLS(v) || HAS(witnesses[v], n))

byte head;
byte registered[COMMITS + 1], witnesses[COMMITS + 1], quorum[COMMITS + 1], next[COMMITS + 1];   /* sets of nodes, by version */
byte newest[NODES];
byte has_read_head;                                     /* the nodes that have done so since they started */
bit is_old;                                             /* broker 2 knows nothing of quorums */
byte exposed;

/* One query is followed step by step. Others only spread versions. `exposed` stands still once it has arrived. */
byte poller, answered, guess;

/* A node that has restarted may have said before that it had any version. */
#define HOLDS(n, v) ((newest[n] >= (v) || !HAS(has_read_head, n)) << (n))
#define HOLDERS(v) (HOLDS(0, v) | HOLDS(1, v) | HOLDS(2, v) | HOLDS(3, v))
/* Rule 13: a version is held by a majority of its quorum. Rule 14: or else by every broker that polls, and not just some. */
#define IS_HELD(v) (quorum[v] == NONE || IS_MOST(HOLDERS(v), quorum[v]) || BREAK == 13 && HOLDERS(v) & quorum[v] || \
                    (witnesses[v] & BROKERS & ~HOLDERS(v)) == 0 || BREAK == 14 && witnesses[v] & BROKERS & HOLDERS(v))

inline any(n, from, to) { n = from; do :: n < to -> n++ :: break od }
/* The majorities {0, 2} and {1, 3} of the two large ones do not meet, and the small one leaves out every broker. */
inline any_quorum(q) { if :: q = NONE :: q = 1 :: PART == 1 -> q = 7 :: PART == 1 -> q = 11 fi }
inline expose(v) { exposed = (poller == 0 && v > exposed -> v : exposed) }
inline restart(n) {
  newest[n] = 0;
  has_read_head = has_read_head & ~(1 << n)
}

/* Coordinator n appends to the sequence. A claim registers it, so every commit here does. */
inline commit(n, m) {
  registered[head + 1] = registered[head] | 1 << n;
  witnesses[head + 1] = witnesses[head];
  quorum[head + 1] = quorum[head];
  next[head + 1] = next[head];
  if
  :: skip                                               /* a change to data or rights */
  :: PART != 1 && !HAS(registered[head], m) ->
       registered[head + 1] = registered[head + 1] | 1 << m;
       /* Rule 1: a node becomes a witness only in a later commit than the one that registers it. */
       if :: BREAK == 1 && HAS(witnesses[head], n) -> witnesses[head + 1] = witnesses[head] | 1 << m :: else fi
     /* Rule 2: first, some witness m must have a version that registers it. */
  :: PART != 1 && HAS(registered[head], n) && (BREAK == 2 || NOBODY_POLLS(head) || HAS(witnesses[head], m) && newest[m] == head) ->
       witnesses[head + 1] = registered[head]
     /* Rule 3: an operator forgets only a node that has stopped. It stays in its quorum, as a member that does not answer. */
  :: PART != 1 && m != n && (poller == 0 || poller != m || BREAK == 3) && HAS(registered[head], m) ->
       registered[head + 1] = registered[head + 1] & ~(1 << m);
       witnesses[head + 1] = witnesses[head] & ~(1 << m);
       if :: BREAK != 3 -> restart(m) :: else fi
     /* Rule 15: no quorum is named while a node of the release before runs. */
  :: PART != 0 && (!is_old || BREAK == 15) ->
       any_quorum(next[head + 1]);
       /* Rule 16: a quorum is announced as the next before it takes over. */
       if :: BREAK == 16 -> quorum[head + 1] = next[head + 1]; next[head + 1] = STAYS :: else fi
     /* Rule 17: it takes over only once a version m with the announcement may be exposed. */
  :: next[head] != STAYS && m <= head && m + 1 >= head && next[m] == next[head] && quorum[m] == quorum[head] &&
     (BREAK == 17 || IS_KNOWN(n, head) && IS_HELD(m)) ->
       quorum[head + 1] = next[head]; next[head + 1] = STAYS
  fi;
  head++;
  if
  :: skip                                               /* the sequence's reply is lost */
  :: newest[n] = head;
       /* Rule 4: a leader that is no witness acknowledges nothing. Rule 18: nor does any before the version is held. */
       if :: (BREAK == 4 || IS_KNOWN(n, head - 1)) && quorum[head - 1] == NONE && quorum[head] == NONE || BREAK == 18 && IS_KNOWN(n, head) -> expose(head)
          :: else
       fi
  fi
}

/* Rule 5: a poll asks the coordinators too. Rule 6: it asks the nodes of the newest version that it has heard of. */
#define SEEN (BREAK == 6 -> 0 : newest[poller])
#define TO_ASK (registered[SEEN] & (BREAK == 5 -> BROKERS : 15) & ~answered)
/* Rule 7: without a quorum, it needs every answer. Rule 19: with one, it needs those of a majority. */
#define HAS_HEARD(q) (q == NONE -> TO_ASK == 0 || BREAK == 7 && (TO_ASK & (TO_ASK - 1)) == 0 : \
                      IS_MOST(answered, q) || BREAK == 19 && answered & q)
/* Rule 20: it needs those of the next quorum too. Rule 21: and still those of the present one. */
#define IS_DONE ((BREAK == 21 && next[SEEN] != STAYS || HAS_HEARD(quorum[SEEN])) && \
                 (BREAK == 20 || next[SEEN] == STAYS || HAS_HEARD(next[SEEN])))

active proctype cluster() {
  byte n, m;
  atomic {
    registered[0] = (PART == 1 -> 15 : 5); witnesses[0] = registered[0]; has_read_head = registered[0];
    next[0] = STAYS;
    if :: PART != 0 -> any_quorum(quorum[0]) :: PART != 0 -> is_old = 1 :: else fi
  }
  do
  :: atomic {
       any(n, 0, NODES - 1);
       if
       :: poller == 0 || poller != n -> restart(n); is_old = is_old && n != 2
       :: newest[n] = head; has_read_head = has_read_head | 1 << n                  /* read */
       :: PART != 0 && HAS(has_read_head, n) && newest[n] + 1 < head -> newest[n]++ /* a commit is passed on */
       :: n < 2 && head < COMMITS && HAS(has_read_head, n) && newest[n] == head -> any(m, 0, NODES - 1); commit(n, m)
          /* Rule 8: a node that is no witness exposes nothing. Rule 22: no broker answers from a version before it is held. */
       :: (n >= 2 || PART != 0) && (BREAK == 8 || IS_KNOWN(n, newest[n])) &&
          (IS_HELD(newest[n]) || n == 2 && is_old || n >= 2 && BREAK == 22) -> expose(newest[n])
          /* Rule 9: a broker that has restarted does not poll before it has read the head. The query begins to read at once. */
       :: n >= 2 && poller == 0 && (BREAK == 9 || HAS(has_read_head, n)) ->
            poller = n; answered = 1 << n; guess = (BREAK == 23 -> newest[n] : 0)
          /* Rule 10: nor does any node answer a poll before that. */
       :: poller != 0 && HAS(TO_ASK, n) && (BREAK == 10 || HAS(has_read_head, n)) ->
            answered = answered | 1 << n;
            newest[poller] = (newest[n] > newest[poller] -> newest[n] : newest[poller])
          /* Rule 11: only a witness may rely on its poll. */
       :: poller == n && n >= 2 && IS_DONE && (BREAK == 11 || HAS(witnesses[newest[n]], n)) ->
            /* Rule 23: what the query has read counts only if its version is still the newest. If not, it reads again. */
            assert((BREAK == 23 -> guess : newest[n]) >= exposed);
            /* 12 and 24 are no rules. They show that the model is not vacuous: a new broker can pin a version that is not the head,
             * and a poll can end after a change of the quorum although it has not asked everybody. */
            assert(BREAK != 12 || n == 2 || newest[n] == head);
            assert(BREAK != 24 || TO_ASK == 0 || quorum[newest[n]] == quorum[0] || exposed < newest[n])
       fi;
       n = 0; m = 0
     }
  od
}
