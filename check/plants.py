"""Proof that the checks can fail: each plant falsifies one answer of a real record, and must be caught."""

import copy

from exactness import offsets_of, version_of
from judge import Judge
from model import FOREVER
from record import to_ms, to_text

STREAMED = "p0"


class Plants:
    def __init__(self, judge):
        self.kinds, self.exactness, self.model = judge.kinds, judge.exactness, judge.exactness.model
        self.last = next(a for a in self.kinds["answer"] if a.get("final") and a["query"]["shape"] == "rows")

    def outcomes(self):
        """Yields each plant's description, and whether the check that it is meant for caught it."""
        # To save time, the only other answers are the witnesses, which fix the changes.
        entries = [entry for kind, entries in self.kinds.items() if "answer" not in kind for entry in entries]
        entries += [answer for answer in self.kinds["answer"] if answer.get("witness") in self.exactness.committed]
        for plant, check in (
            (self.lost_event, "once"), (self.duplicate, "once"), (self.vanished_late_event, "once"),
            (self.mixed_versions, "once version"), (self.lost_replacement, "version"), (self.backwards, "forwards"),
            (self.silent_partial, "once"), (self.overstated_partial, "partial"), (self.refusal, "available"),
            (self.deleted_file, "recovery"),
        ):  # fmt: skip
            answer = plant() | {"line": "planted"}
            judge = Judge(entries + [answer])
            failures = [text for name in check.split() for text in judge.failures[name]]
            yield plant.__name__.replace("_", " "), any(text.startswith("line planted") for text in failures)

    def honest(self, shape="sources", at=None):
        """The right answer over all time, at the version of the answer `at`, given at the end of the run."""
        answer = copy.deepcopy(self.last | {"reply": self.last["reply"] | {"rows": []}, "final": False})
        answer["query"], answer["reply"]["as_of"] = {"shape": shape}, (at or self.last)["reply"]["as_of"]
        applied = {change for change, (_, by) in self.exactness.committed.items() if by <= version_of(answer)}
        self.model.move_to(offsets_of(answer), applied)
        answer["reply"]["rows"] = self.exactness.expected(answer)
        return answer

    def miscounted(self, choose, times):
        answer = self.honest()
        row = next(row for row in self.model.between(*FOREVER) if row.src == STREAMED and not row.against and choose(row))
        group = next(group for group in answer["reply"]["rows"] if group[0] == STREAMED)
        group[1:] = group[1] + times, group[2] + times * row.fields["w"]
        return answer

    def lost_event(self):
        return self.miscounted(lambda row: row.time > to_ms(self.kinds["begin"][0]["wall"]), -1)

    def duplicate(self):
        return self.miscounted(lambda row: True, 1)

    def vanished_late_event(self):
        return self.miscounted(lambda row: row.time < to_ms(self.kinds["begin"][0]["wall"]) - 600_000, -1)

    def across_a_replacement(self):
        """An answer just after a replacement that both hid and added rows; its new rows; and the version before."""
        for change in self.kinds["change"]:
            effect = self.model.effects.get(change["id"], [])
            if change["what"] == "replace" and change["outcome"] == "done" and "rows" in change:
                answer = self.honest(at=next(a for a in self.exactness.native if a.get("witness") == change["id"]))
                if any(reasons == row.against == 1 for row, reasons in effect):
                    new = [group for group in answer["reply"]["rows"] if group[0] == change["id"]]
                    self.model.move_to(offsets_of(answer), self.model.applied - {change["id"]})
                    return answer, new, self.exactness.expected(answer)

    def mixed_versions(self):
        answer, new, before = self.across_a_replacement()
        answer["reply"]["rows"] = before + new
        return answer

    def lost_replacement(self):
        answer, _, before = self.across_a_replacement()
        answer["reply"]["rows"] = before
        return answer

    def backwards(self):
        """Right in itself, but older than answers that came before it."""
        return self.honest(at=self.exactness.native[0])

    def without_old_rows(self):
        answer = self.honest("total")
        gap = [{"from": to_text(0), "to": self.kinds["begin"][0]["wall"]}]
        answer["request"]["allow_partial"], answer["reply"]["missing"] = True, gap
        answer["reply"]["rows"] = self.exactness.expected(answer)
        return answer

    def silent_partial(self):
        answer = self.without_old_rows()
        answer["reply"]["missing"] = []
        return answer

    def overstated_partial(self):
        """It still counts rows of the interval that it names as missing."""
        answer = self.without_old_rows()
        answer["reply"] |= {"complete": False, "rows": self.honest("total")["reply"]["rows"]}
        return answer

    def refusal(self):
        return self.honest() | {"code": 503, "reply": {"code": "unavailable"}}

    def deleted_file(self):
        """Real: what the cluster answered once files that it needed had been deleted, as if it were a last answer."""
        return next(answer for answer in self.kinds["answer"] if answer.get("sabotaged")) | {"final": True}
