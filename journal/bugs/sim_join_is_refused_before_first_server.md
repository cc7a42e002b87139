# A new cluster refused joins, and a flood let joins in too late

**How it showed.** With analysts that wait neither for a server nor for answers, joins failed with "no server is running", or waited for half of their time and then needed more than the rest (K40, K71).

**Found by** the simulation, once its analysts no longer waited.

**Cause.** A stage looked for servers once. A new cluster has none, and one ping that is 60 ms late makes a server seem down. The queue for places took no notice of how long joins take.

**Fix.** A stage, and a group-by without rows, wait for a node for up to 5 s or half of their timeout. A waiting join is refused once it has less than three times the usual time left,
but not before a quarter of its timeout. Of 300 seeds, two had a late join without any fault before that, and one after it. A broker cannot know how long a join will take, so some will stay late.

**Test.** `a_join_waits_for_a_new_clusters_first_server` in the simulation, and `no_query_is_let_in_with_less_time_than_the_last_ones_took` in `places.rs`.

**Cost.** With no server at all, the error comes 5 s later. In a flood, 429s come sooner.
