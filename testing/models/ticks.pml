/*
 * Ticks and live shards (journal/ticks.md): a range of ticks that a holder answers for has exactly the rows that the catalog means.
 *
 * Two partitions have two events each, the first at an early time and the second at a late one. A load brings one more late
 * row. Sets of rows are bit masks. Requests and pushes may be lost, repeated or very late, and the holder may start again empty.
 * One tenant owns all rows, and a slice that was cut by another sharding has none of them. Seals and handoffs are left out,
 * since no rule here looks at them, and pin.pml covers how a query gets its version.
 *
 * BREAK drops one rule:
 *  1 a tick commits whole or not at all            7 a forgotten tick's time leaves the live time
 *  2 a checkpoint commits only at `saved`          8 so does the time of a load
 *  3 slices that are cut again get a new id        9 and the ticks' time that a deletion reaches
 *  4 a slice counts only once it is listed        10 a window is not refreshed across a load or a deletion
 *  5 a holder declines if it lacks a slice        11 nor across a forgotten tick
 *  6 a tick without slices ends all earlier ones  12 slices of another sharding are no slices
 */
#ifndef BREAK
#define BREAK 0
#endif

#define REQUESTS 3
#define EARLY 5
#define LATE 26
#define LOADED 16
#define ALL 31
#define EVENT(p, offset) (1 << (2 * (p) + (offset)))
#define TIME_OF(rows) ((((rows) & EARLY) -> EARLY : 0) | (((rows) & LATE) -> LATE : 0))
#define NO_SLICES 2

/* What ingesters have sent. A request's position is its tick's id, and `from` is 2 for a partition that sits it out. */
typedef Request { byte from[2]; byte rows; byte sharding; byte id };
Request sent[REQUESTS];
byte requests;

/* The catalog. Ticks are remembered from `first` to `next`. */
byte saved[2], rows, doubled;
byte tick_id[4], tick_rows[4], first, next;
byte sharding, elsewhere;
bool has_loaded, has_deleted;

/* The holder: the slices that it has by id. */
byte slice[REQUESTS];
bool has_slice[REQUESTS];

/* A broker's cached window: its rows, the next tick at its version, and whether the catalog has noted a gap or a revision since. */
byte window, window_next;
bool window_lacks_ticks, window_is_revised;

hidden byte i, p, accepted, added, answer, twice;
hidden byte is_whole;

inline forget_first() {
	elsewhere = elsewhere | (BREAK == 7 -> 0 : TIME_OF(tick_rows[first]));
	window_lacks_ticks = window_lacks_ticks || (first >= window_next && BREAK != 11);
	first++
}

inline forget_all() {
	do
	:: first < next -> forget_first()
	:: else -> break
	od
}

#define FITS(r, p) (sent[r].from[p] == saved[p] || BREAK == 2)
#define HAS(r, p) (sent[r].from[p] < 2)

inline commit(r) {
	accepted = 0; added = 0; is_whole = true;
	for (p : 0 .. 1) {
		if
		:: HAS(r, p) && FITS(r, p) -> accepted = accepted | (1 << p); added = added | EVENT(p, sent[r].from[p])
		:: HAS(r, p) && !FITS(r, p) -> is_whole = false
		:: else
		fi
	}
	if
	:: accepted && (is_whole || BREAK == 1) && next < 4 ->
		assert(!(doubled & added));
		doubled = doubled | added;
		rows = rows | added;
		for (p : 0 .. 1) { saved[p] = ((accepted & (1 << p)) -> sent[r].from[p] + 1 : saved[p]) }
		if
		:: sent[r].sharding == sharding || (BREAK == 12 && sent[r].sharding != NO_SLICES) ->
			tick_id[next] = sent[r].id; tick_rows[next] = added; next++
		:: else ->
			if
			:: BREAK != 6 -> tick_rows[next] = added; next++; forget_all()
			:: else
			fi
		fi
	:: else
	fi
}

inline send(first_partition, second_partition) {
	sent[requests].from[0] = (first_partition -> saved[0] : 2);
	sent[requests].from[1] = (second_partition -> saved[1] : 2);
	sent[requests].rows = (first_partition -> EVENT(0, saved[0]) : 0) | (second_partition -> EVENT(1, saved[1]) : 0);
	sent[requests].id = (BREAK == 3 && requests > 0 -> requests - 1 : requests);
	if
	:: sent[requests].sharding = sharding
	:: sent[requests].sharding = NO_SLICES
	fi;
	requests++
}

/* A query that has the rows `base` asks the holder for the ticks from `piece_from` on, within `piece_time`. */
inline ask(base, piece_from, piece_time) {
	answer = base; twice = 0; is_whole = true;
	for (i : piece_from .. next - 1) {
		if
		:: has_slice[tick_id[i]] ->
			twice = twice | (answer & slice[tick_id[i]] & piece_time);
			answer = answer | (slice[tick_id[i]] & piece_time)
		:: else -> is_whole = is_whole && BREAK == 5
		fi
	}
	for (i : 0 .. REQUESTS - 1) { answer = answer | (BREAK == 4 && has_slice[i] -> slice[i] & piece_time : 0) }
	assert(!is_whole || (answer == (rows & piece_time) && !twice))
}

active proctype cluster() {
	byte r;
end:	do
	:: atomic { requests < REQUESTS && saved[0] < 2 -> send(true, false) }
	:: atomic { requests < REQUESTS && saved[1] < 2 -> send(false, true) }
	:: atomic { requests < REQUESTS && saved[0] < 2 && saved[1] < 2 -> send(true, true) }
	:: atomic { requests > 0 ->
		if :: r = 0 :: requests > 1 -> r = 1 :: requests > 2 -> r = 2 fi;
		if
		:: d_step { commit(r); skip }
		:: sent[r].sharding != NO_SLICES ->
			has_slice[sent[r].id] = true;
			slice[sent[r].id] = (sent[r].sharding == sharding -> sent[r].rows : 0)
		fi;
		r = 0 }
	/* The coordinator and clients. */
	:: d_step { first < next -> forget_first() }
	:: d_step { sharding == 0 ->
		sharding = 1; forget_all();
		for (i : 0 .. REQUESTS - 1) { slice[i] = 0 }
		skip }
	:: d_step { !has_loaded ->
		has_loaded = true; rows = rows | LOADED;
		elsewhere = elsewhere | (BREAK == 8 -> 0 : LATE);
		window_is_revised = BREAK != 10 }
	:: d_step { !has_deleted ->
		has_deleted = true; rows = rows & ~EARLY;
		for (i : first .. next - 1) { elsewhere = elsewhere | (BREAK == 9 -> 0 : TIME_OF(tick_rows[i]) & EARLY) }
		window_is_revised = BREAK != 10 }
	/* The holder. */
	:: d_step { for (i : 0 .. REQUESTS - 1) { has_slice[i] = false; slice[i] = 0 }; skip }
	/* The broker: it fills its window in any way, refreshes it by version, or asks by time. */
	:: d_step { window = rows; window_next = next; window_lacks_ticks = false; window_is_revised = false }
	:: d_step { !window_lacks_ticks && !window_is_revised ->
		p = (window_next > first -> window_next : first); ask(window, p, ALL) }
	:: d_step { elsewhere != ALL -> ask(0, first, (ALL & ~elsewhere)) }
	od
}
