/*
 * Sealing by shard (journal/sealing-by-shard.md): segments and the live tail together have each of the table's rows once.
 *
 * Two partitions have two events each, the first at an early time and the second at a late one. Sets of rows are bit masks, and
 * one shard has all rows. A holder's files may be committed very late or twice, and it may have lacked a slice. Ingesters hand
 * off whenever they like, as under memory pressure. One replacement, with no rows of its own, hides the late time below its fence.
 * A deletion is one that finishes as soon as it has begun. ticks.pml covers how a holder gets its slices.
 *
 * BREAK drops one rule:
 *  1 a handoff ends the border                       6 a seal ends at the offsets of its last tick
 *  2 a border has only whole ticks after it          7 its files have as many rows as the slices
 *  3 and the tails have no other rows                8 no tombstone reaches its rows
 *  4 a border whose ticks are forgotten is none      9 no open replacement must spare only some of them
 *  5 a seal starts at the border                    10 a tail that a tombstone reaches is not read from slices
 *                                                   11 a fence spares the files whose first tick it spares
 */
#ifndef BREAK
#define BREAK 0
#endif

#define LATE 10
#define NONE 9
#define EVENT(p, offset) (1 << (2 * (p) + (offset)))
#define OF(p) (3 << (2 * (p)))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* What the table should have. */
byte rows;

/* The catalog. Ticks are remembered from `first` to `next`. Seals of ingesters have offsets, and those of shards have none. */
byte saved, tails, with_offsets, before_tombstone, spared;
byte tick_rows[5], first, next, border = NONE;
byte fence;
bool is_open, has_tombstone;

/* The files that a holder has written, and the ticks that it was asked for. */
byte files, files_from = NONE, files_until;

hidden byte i, set, answer;

#define HAS_BORDER (border != NONE && (first <= border || BREAK == 4))
#define HIDDEN (has_tombstone -> fence & LATE : 0)
#define NEXT_OF(p) ((saved & EVENT(p, 0)) -> EVENT(p, 1) : EVENT(p, 0))
#define OLDEST_OF(p) ((tails & EVENT(p, 0)) -> EVENT(p, 0) : EVENT(p, 1))

inline rows_of_ticks(from, until) {
	set = 0;
	for (i : 0 .. 3) { set = set | (first <= i && from <= i && i < until -> tick_rows[i] : 0) }
}

inline tick() {
	tick_rows[next] = set; next++;
	rows = rows | set; tails = tails | set; saved = saved | set
}

inline hand_off(p) {
	with_offsets = with_offsets | OLDEST_OF(p);
	tails = tails & ~with_offsets;
	border = (BREAK == 1 -> border : NONE)
}

inline look_for_border() {
	i = next; set = 0;
	do
	:: i > first && ((tick_rows[i - 1] & tails) == tick_rows[i - 1] || BREAK == 2) -> i--; set = set | tick_rows[i]
	:: else -> break
	od;
	border = (COUNT(set) == COUNT(tails) || BREAK == 3 -> i : border)
}

inline commit_seal() {
	rows_of_ticks(files_from, files_until);
	if
	:: (HAS_BORDER && (files_from == border || BREAK == 5) && border <= files_until
		&& (COUNT(files) == COUNT(set) || BREAK == 7)
		&& (!(tails & HIDDEN) || BREAK == 8)
		&& (!is_open || !(set & LATE & ~fence) || !(set & fence) || BREAK == 9)) ->
		assert(!(files & (with_offsets | before_tombstone | spared)));
		if
		:: has_tombstone || (is_open && !(tick_rows[files_from] & fence) && BREAK != 11) -> spared = spared | files
		:: else -> before_tombstone = before_tombstone | files
		fi;
		rows_of_ticks(files_until, next);
		tails = (BREAK == 6 -> 0 : tails & set);
		border = files_until
	:: else
	fi
}

/* A tombstone hides a file without offsets whole or not at all. */
inline ask() {
	answer = (with_offsets & ~HIDDEN) | (before_tombstone & ~(has_tombstone -> LATE : 0)) | spared;
	if
	:: HAS_BORDER && (!(tails & HIDDEN) || BREAK == 10) -> rows_of_ticks(border, next)
	:: else -> set = tails & ~HIDDEN
	fi;
	assert(!(answer & set) && (answer | set) == rows)
}

active proctype cluster() {
end:	do
	:: d_step { (saved & OF(0)) != OF(0) -> set = NEXT_OF(0); tick() }
	:: d_step { (saved & OF(1)) != OF(1) -> set = NEXT_OF(1); tick() }
	:: d_step { (saved & OF(0)) != OF(0) && (saved & OF(1)) != OF(1) -> set = NEXT_OF(0) | NEXT_OF(1); tick() }
	/* By their age, for a tick without slices, or for a new sharding. */
	:: d_step { first < next -> first++ }
	:: d_step { tails & OF(0) -> hand_off(0) }
	:: d_step { tails & OF(1) -> hand_off(1) }
	:: d_step { look_for_border(); skip }
	/* A holder writes the ticks, and then may turn out to have lacked the last. */
	:: d_step { HAS_BORDER -> files_from = border; files_until = next; rows_of_ticks(border, next); files = set }
	:: d_step { files_from < files_until -> files = files & ~tick_rows[files_until - 1] }
	:: d_step { files_from != NONE -> commit_seal(); skip }
	:: d_step { !is_open && !has_tombstone -> is_open = true; fence = saved }
	:: d_step { is_open -> is_open = false; has_tombstone = true; rows = rows & ~HIDDEN }
	:: d_step { ask() }
	od
}
