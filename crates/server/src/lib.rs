//! The server: holds files, answers for them and runs jobs.
