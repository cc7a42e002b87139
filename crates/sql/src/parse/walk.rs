//! The only two walks of sqlparser's syntax tree in this crate.
//!
//! sqlparser compiles its whole walk anew for each type of visitor, which takes over ten seconds each time. So every visitor
//! goes behind a trait object here, and clippy.toml forbids the direct calls. See journal/build-time.md.

#![expect(clippy::disallowed_methods)]

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, ObjectName, OrderBy, OrderByExpr, Query, Select, Statement, TableFactor, ValueWithSpan,
    Visit, VisitMut, Visitor, VisitorMut,
};
use std::ops::ControlFlow;

pub fn visit<V: Visitor>(tree: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeper = KeepsBreak { visitor, outcome: ControlFlow::Continue(()) };
    let _ = tree.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut keeper));
    keeper.outcome
}

pub fn visit_mut<V: VisitorMut>(tree: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeper = KeepsBreak { visitor, outcome: ControlFlow::Continue(()) };
    let _ = tree.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut keeper));
    keeper.outcome
}

/// Visits each expression before its operands.
pub fn visit_expressions<B>(tree: &impl Visit, each: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    visit(tree, &mut Expressions(each))
}

/// Visits each expression after its operands.
pub fn visit_expressions_mut<B>(
    tree: &mut impl VisitMut,
    each: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit_mut(tree, &mut Expressions(each))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// Takes the value with which a visitor ends the walk out of the walk's type.
struct KeepsBreak<'a, V, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

struct Erased<'a, V: ?Sized>(&'a mut V);

macro_rules! forward_all {
    ($visitor:ident, $($borrow:tt)+) => {
        forward!($visitor:
            pre_visit_query post_visit_query => $($borrow)+ Query,
            pre_visit_select post_visit_select => $($borrow)+ Select,
            pre_visit_relation post_visit_relation => $($borrow)+ ObjectName,
            pre_visit_table_factor post_visit_table_factor => $($borrow)+ TableFactor,
            pre_visit_expr post_visit_expr => $($borrow)+ Expr,
            pre_visit_statement post_visit_statement => $($borrow)+ Statement,
            pre_visit_value post_visit_value => $($borrow)+ ValueWithSpan,
            pre_visit_ident post_visit_ident => $($borrow)+ Ident,
            pre_visit_order_by post_visit_order_by => $($borrow)+ OrderBy,
            pre_visit_order_by_expr post_visit_order_by_expr => $($borrow)+ OrderByExpr,
            pre_visit_group_by post_visit_group_by => $($borrow)+ GroupByExpr
        );
    };
}

macro_rules! forward {
    ($visitor:ident: $($($method:ident)+ => $node:ty),+) => {
        impl<V: $visitor> $visitor for KeepsBreak<'_, V, V::Break> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.visitor.$method(node).map_break(|value| self.outcome = ControlFlow::Break(value))
            })+)+
        }

        #[deny(clippy::missing_trait_methods)]
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$method(node)
            })+)+
        }
    };
}

forward_all!(Visitor, &);
forward_all!(VisitorMut, &mut);
