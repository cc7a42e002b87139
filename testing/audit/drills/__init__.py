"""`--drills`: each kind of fault in turn, on a healthy cluster under a light load.

A storm shows that answers stay right whatever happens. A drill also shows what one known fault may cost: which queries may fail,
how soon ingestion resumes, and how soon the cluster is whole again. `schedule` runs the drills, and `rules` judges them.
"""
