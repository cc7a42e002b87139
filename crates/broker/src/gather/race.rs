//! Decides whose answer counts when a group of pieces has been asked for twice. This is what keeps a retry from counting a
//! row twice (promise 1), and a failure from passing for an answer (promise 5).
//!
//! The *first attempt* is one request to one node. If that node fails or is slow, a *second attempt* asks other nodes for
//! the same pieces. A [`Race`] ends with exactly one [`Winner`], so the rows of the other attempt are never used.
//!
//! ```text
//!            hedge is due            second lacks pieces, or fails
//! FirstOnly ─────────────► Both ───────────────────────────────────► SecondFellShort
//!     │ first fails          │ first fails
//!     └───────► SecondOnly ◄─┘
//! ```
//!
//! Nothing here does I/O or reads a clock. `round.rs` sends the requests, and reports each [`Event`].

use baton_types::QueryError;
use baton_wire::CallError;

/// What a second attempt gives if it does not fail.
pub(super) trait Coverage {
    /// Whether every piece was answered, so that no time is missing.
    fn is_complete(&self) -> bool;
}

/// `F` is the reply to the first attempt, and `S` the result of the second.
pub(super) enum Event<F, S> {
    FirstEnded(Result<F, CallError>),
    SecondEnded(Result<S, QueryError>),
    /// The first attempt is so slow that a second is worth its cost.
    HedgeIsDue,
    /// The first node has been silent for so long that it is given up.
    FirstIsSilent,
}

/// Which events can happen next. The driver waits for no others.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Awaited {
    pub first: bool,
    pub second: bool,
    pub hedge: bool,
    pub silence: bool,
}

/// What the driver must do after an event.
pub(super) enum Step<F, S> {
    Wait(Race<S>),
    /// Start the second attempt, and go on with this race. The text says what was wrong with the first node, and is given
    /// to the client if the second attempt finds no source either.
    StartSecond(Race<S>, String),
    Finish(Winner<F, S>),
}

/// The one outcome that counts.
#[derive(Debug, PartialEq)]
pub(super) enum Winner<F, S> {
    First(F),
    /// The second attempt's result, which may lack pieces. If `first_fell_behind`, the first node is alive but could
    /// not keep up, so later queries avoid it.
    Second {
        result: S,
        first_fell_behind: bool,
    },
    Failure(QueryError),
}

/// Which attempts are running. See the diagram at the top of this module.
pub(super) enum Race<S> {
    FirstOnly {
        /// Whether the pieces are few and have other holders, so that others may be asked if the first node is overloaded.
        /// Repeating heavy work would only spread an overload.
        is_cheap_to_repeat: bool,
    },
    Both,
    SecondOnly {
        /// Set if the first node was too busy. It has the pieces, so they must not be reported as missing.
        refusal: Option<QueryError>,
    },
    /// The second attempt has ended without a complete answer. Its result counts only if the first attempt gives nothing.
    SecondFellShort {
        second: Result<S, QueryError>,
    },
}

impl<S: Coverage> Race<S> {
    pub fn awaited(&self) -> Awaited {
        let nothing = Awaited::default();
        match self {
            Self::FirstOnly { .. } => Awaited { first: true, hedge: true, ..nothing },
            Self::Both => Awaited { first: true, second: true, ..nothing },
            Self::SecondOnly { .. } => Awaited { second: true, ..nothing },
            Self::SecondFellShort { .. } => Awaited { first: true, silence: true, ..nothing },
        }
    }

    /// Advances the race by one event, which must be one of those that are [awaited](Self::awaited).
    pub fn step<F>(self, event: Event<F, S>) -> Step<F, S> {
        use {CallError::Query, Event::*, QueryError::*, Race::*};
        let fail = |error| Step::Finish(Winner::Failure(error));
        let use_second = |second: Result<S, QueryError>, first_fell_behind| {
            second.map_or_else(fail, |result| Step::Finish(Winner::Second { result, first_fell_behind }))
        };
        match (self, event) {
            // A reply accounts for every piece, so it ends the race whenever it comes.
            (FirstOnly { .. } | Both | SecondFellShort { .. }, FirstEnded(Ok(reply))) => {
                Step::Finish(Winner::First(reply))
            }

            (FirstOnly { .. }, HedgeIsDue) => Step::StartSecond(Both, "it does not answer".into()),
            (FirstOnly { is_cheap_to_repeat: true }, FirstEnded(Err(Query(Overloaded(why))))) => {
                Step::StartSecond(SecondOnly { refusal: Some(Overloaded(why.clone())) }, why)
            }
            (Both, FirstEnded(Err(Query(refusal @ Overloaded(_))))) => {
                Step::Wait(SecondOnly { refusal: Some(refusal) })
            }
            // Either the query is at fault and every node would say the same, or there is nobody else to ask.
            (FirstOnly { .. } | Both | SecondFellShort { .. }, FirstEnded(Err(Query(error)))) => fail(error),
            (FirstOnly { .. }, FirstEnded(Err(error))) => {
                Step::StartSecond(SecondOnly { refusal: None }, error.to_string())
            }

            (Both, FirstEnded(Err(_))) => Step::Wait(SecondOnly { refusal: None }),
            (Both, SecondEnded(Ok(second))) if second.is_complete() => use_second(Ok(second), true),
            // The scan must be made in another way, such as in partitions, which need not wait for the first node.
            (Both, SecondEnded(Err(error @ TooLarge(_)))) => fail(error),
            (Both, SecondEnded(second)) => Step::Wait(SecondFellShort { second }),

            (SecondOnly { refusal: Some(refusal) }, SecondEnded(Ok(second))) if !second.is_complete() => fail(refusal),
            (SecondOnly { refusal }, SecondEnded(second)) => use_second(second, refusal.is_some()),

            (SecondFellShort { second }, FirstEnded(Err(_)) | FirstIsSilent) => use_second(second, false),

            _ => unreachable!("the event was not awaited"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Second {
        Complete,
        LacksPieces,
    }

    impl Coverage for Second {
        fn is_complete(&self) -> bool {
            *self == Self::Complete
        }
    }

    /// The events, in a form that can be copied and compared.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Happens {
        FirstReplies,
        FirstIsUnreachable,
        FirstFails,
        FirstIsOverloaded,
        FirstFindsQueryInvalid,
        SecondGives(Second),
        SecondIsOverloaded,
        SecondIsTooLarge,
        HedgeIsDue,
        FirstIsSilent,
    }
    use {Happens::*, Second::*};

    const ALL: [Happens; 11] = [
        FirstReplies,
        FirstIsUnreachable,
        FirstFails,
        FirstIsOverloaded,
        FirstFindsQueryInvalid,
        SecondGives(Complete),
        SecondGives(LacksPieces),
        SecondIsOverloaded,
        SecondIsTooLarge,
        HedgeIsDue,
        FirstIsSilent,
    ];

    fn overloaded() -> QueryError {
        QueryError::Overloaded("busy".into())
    }

    fn event(happens: Happens) -> Event<(), Second> {
        match happens {
            FirstReplies => Event::FirstEnded(Ok(())),
            FirstIsUnreachable => Event::FirstEnded(Err(CallError::Unreachable("reset".into()))),
            FirstFails => Event::FirstEnded(Err(CallError::Failed("disk".into()))),
            FirstIsOverloaded => Event::FirstEnded(Err(overloaded().into())),
            FirstFindsQueryInvalid => Event::FirstEnded(Err(QueryError::Invalid("bad".into()).into())),
            SecondGives(second) => Event::SecondEnded(Ok(second)),
            SecondIsOverloaded => Event::SecondEnded(Err(overloaded())),
            SecondIsTooLarge => Event::SecondEnded(Err(QueryError::TooLarge("groups".into()))),
            HedgeIsDue => Event::HedgeIsDue,
            FirstIsSilent => Event::FirstIsSilent,
        }
    }

    fn is_awaited(race: &Race<Second>, happens: Happens) -> bool {
        let awaited = race.awaited();
        match event(happens) {
            Event::FirstEnded(_) => awaited.first,
            Event::SecondEnded(_) => awaited.second,
            Event::HedgeIsDue => awaited.hedge,
            Event::FirstIsSilent => awaited.silence,
        }
    }

    /// Plays a script. Gives the last step, and the second attempts that were started.
    fn play(is_cheap_to_repeat: bool, script: &[Happens]) -> (Step<(), Second>, Vec<String>) {
        let mut step = Step::Wait(Race::FirstOnly { is_cheap_to_repeat });
        let mut retries = Vec::new();
        for &happens in script {
            let Step::Wait(race) = step else { panic!("{script:?} goes on after the race has ended") };
            assert!(is_awaited(&race, happens), "{happens:?} cannot happen in {script:?}");
            step = match race.step(event(happens)) {
                Step::StartSecond(race, retry) => {
                    retries.push(retry);
                    Step::Wait(race)
                }
                other => other,
            };
        }
        (step, retries)
    }

    fn winner(script: &[Happens]) -> Winner<(), Second> {
        let (Step::Finish(winner), _) = play(true, script) else { panic!("{script:?} does not end the race") };
        winner
    }

    fn second(result: Second, first_fell_behind: bool) -> Winner<(), Second> {
        Winner::Second { result, first_fell_behind }
    }

    #[test]
    fn whichever_attempt_has_all_pieces_first_wins() {
        assert_eq!(winner(&[FirstReplies]), Winner::First(()));
        assert_eq!(winner(&[HedgeIsDue, FirstReplies]), Winner::First(()));
        assert_eq!(winner(&[HedgeIsDue, SecondGives(Complete)]), second(Complete, true));
        assert_eq!(winner(&[FirstFails, SecondGives(Complete)]), second(Complete, false));
    }

    #[test]
    fn a_slow_node_is_waited_for_if_it_alone_has_some_pieces() {
        assert_eq!(winner(&[HedgeIsDue, SecondGives(LacksPieces), FirstReplies]), Winner::First(()));
        assert_eq!(winner(&[HedgeIsDue, SecondIsOverloaded, FirstReplies]), Winner::First(()));
        assert_eq!(winner(&[HedgeIsDue, SecondGives(LacksPieces), FirstIsSilent]), second(LacksPieces, false));
    }

    #[test]
    fn an_overload_is_passed_on_only_if_that_is_cheap() {
        assert_eq!(winner(&[FirstIsOverloaded, SecondGives(Complete)]), second(Complete, true));
        let (step, retries) = play(false, &[FirstIsOverloaded]);
        assert!(matches!(step, Step::Finish(Winner::Failure(QueryError::Overloaded(_)))) && retries.is_empty());
    }

    #[test]
    fn a_scan_that_is_too_large_does_not_wait_for_the_first_node() {
        assert!(matches!(winner(&[HedgeIsDue, SecondIsTooLarge]), Winner::Failure(QueryError::TooLarge(_))));
    }

    /// Follows every order in which events can happen, to its end.
    #[test]
    fn every_race_ends_soon_and_keeps_the_promises() {
        for is_cheap_to_repeat in [false, true] {
            let mut scripts = vec![Vec::new()];
            while let Some(script) = scripts.pop() {
                let (step, retries) = play(is_cheap_to_repeat, &script);
                assert!(script.len() <= 3 && retries.len() <= 1, "{script:?}");
                let has = |happens| script.contains(&happens);
                match step {
                    Step::Wait(race) => {
                        assert!(!has(FirstReplies) && !has(SecondGives(Complete)), "{script:?} has an answer");
                        assert!(!race.awaited().second || retries.len() == 1, "{script:?} awaits what never began");
                        let next = ALL.into_iter().filter(|it| is_awaited(&race, *it));
                        scripts.extend(next.map(|happens| [&script[..], &[happens]].concat()));
                    }
                    // Time is named as missing only once the first node is known not to give it, and never if it merely refused.
                    Step::Finish(Winner::Second { result: LacksPieces, .. }) => {
                        assert!(has(FirstFails) || has(FirstIsUnreachable) || has(FirstIsSilent), "{script:?}");
                    }
                    Step::Finish(Winner::Failure(_)) => {
                        assert!(!has(FirstReplies) && !has(SecondGives(Complete)), "{script:?} had an answer");
                    }
                    Step::Finish(_) => {}
                    Step::StartSecond(..) => unreachable!("play takes that step itself"),
                }
            }
        }
    }
}
