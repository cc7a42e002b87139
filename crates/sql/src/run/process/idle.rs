//! The workers that wait for a job.

/// Workers cache plans, whose literals may be values that have since been erased. So none is kept beyond its era.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Era(u64);

pub struct IdleWorkers<W> {
    workers: Vec<W>,
    era: Era,
}

impl<W> Default for IdleWorkers<W> {
    fn default() -> Self {
        Self { workers: Vec::new(), era: Era::default() }
    }
}

impl<W> IdleWorkers<W> {
    /// To be read before a worker is taken or started.
    pub fn era(&self) -> Era {
        self.era
    }

    pub fn iter(&self) -> impl Iterator<Item = &W> {
        self.workers.iter()
    }

    /// The one that has waited for the shortest time.
    pub fn pop(&mut self) -> Option<W> {
        self.workers.pop()
    }

    /// Gives the worker back if the era in which it began its job has ended.
    pub fn keep(&mut self, worker: W, began: Era) -> Option<W> {
        if began != self.era {
            return Some(worker);
        }
        self.workers.push(worker);
        None
    }

    /// Returns the workers that were idle.
    pub fn end_era(&mut self) -> Vec<W> {
        self.era.0 += 1;
        std::mem::take(&mut self.workers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_is_busy_when_its_era_ends_is_not_kept() {
        let mut idle = IdleWorkers::default();
        let first = idle.era();
        assert_eq!(idle.keep("idle", first), None);
        assert_eq!(idle.end_era(), ["idle"]);
        assert_eq!(idle.keep("busy", first), Some("busy"));
        assert_eq!(idle.keep("new", idle.era()), None);
        assert_eq!((idle.pop(), idle.pop()), (Some("new"), None));
    }
}
