"""From the moment of an upgrade from 0.4.0, the same Parquet UUID is stored differently in a table's `json` column, without a note.

0.4.0 infers such a column for a map, and stores Base64. So the hourly load makes two ids of each, and a filter or an erasure finds only one.
Promise: UP3 (docs/guides/upgrading.md): until the finish, events are read as by the old release. LD2: loads are shaped as events are.
Cause: `Column::read` and `Column::as_names` in crates/decode/src/arrow.rs give a UUID its dashes whatever the table's `Decoding`.
Right: until the finish, the value is spelled as by 0.4.0.
"""
import datetime
import uuid

import pyarrow as pa
from _connect_kit import SMALL, parquet
from _upgrade import V0_4, OldCluster
from harness import need, promised, run


def main():
    with OldCluster(V0_4, *SMALL) as c:
        ids = pa.MapArray.from_arrays([0, 1], pa.array(["buyer"]), pa.array([uuid.UUID(int=2**127 + 5).bytes], pa.uuid()))
        file = c.file("hour.parquet", parquet(__time=[datetime.datetime(2026, 1, 1)], ids=ids))

        def buyers():
            c.cli("load", "t", file)
            return c.rows("SELECT JSON_VALUE(ids, '$.buyer'), COUNT(*) FROM t GROUP BY 1")

        [[buyer, _]] = buyers()
        need(buyer and buyers() == [[buyer, 2]], "0.4.0 does not load the file alike twice")
        c.upgrade(finish=False)
        got = buyers()
        promised(got == [[buyer, 3]], f"before the finish, three loads of one file have the buyers {got}")


run(main)
